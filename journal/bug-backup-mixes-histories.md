# A restore mixed two histories after an accepted loss

**Found by** a model tester of backups.

**Symptom.** The log's majority and the archiver were lost between the uploads of a log object and of its head. After `accept-data-loss` the
timeline went on. A restore exited with 0, had the lost rows, and lacked commits from after the recovery.

**Cause.** The archiver confirmed only the head against the log. The object beyond it stayed, and the replay preferred it as the longest.

**Fix.** The head lists which claim has written which range of the log, and readers ignore every other object; see
[the design](backup-fencing.md), also for why terms in the objects were not enough.

**Cost.** New names of log objects. An archive in which 405b6710 has already mixed two histories is not repaired.

**Test.** `test_log_object_beyond_the_head_is_ignored_after_an_accepted_loss` in `tests/faults/test_archive_faults.py`.
