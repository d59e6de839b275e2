# `restore --time` stopped at a clock that had been ahead

**Found by** a model tester of backups.

**Symptom.** A standby whose clock was an hour ahead was the primary for 3 s. A restore to any time of the next hour exited with 0, and
returned the state from before that switchover.

**Cause.** The replay stops at the first record that is later than the time, and each checkpoint inherited the greatest time.

**Fix.** The head lists the steps back of more than a second. A time inside one is refused, and the error names the LSN at which the clock
passed it each time. A checkpoint's time is capped by the present, so that a clock far ahead no longer stops expiry.

**A failed attempt.** The first version saw only records with an effect. The primary marks a step with an empty record, so the step seemed
to end at the next commit, and the times before that commit still gave the old state. The archiver now gets empty records too.

**Rejected.** Choosing the pass that is not a jump at a change of the primary. An idle primary shows times without writing a record, so such
a jump can hide a time that the user has really read.

**Cost.** Those times need `--lsn`. Steps that 405b6710 archived have [a fix of their own](bug-restore-time-in-released-archive.md).

**Test.** `test_time_that_the_clock_has_repeated_is_refused` in `tests/faults/test_archive_faults.py`.
