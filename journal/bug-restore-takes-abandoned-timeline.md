# `restore --lsn` took a present LSN from an abandoned timeline

**Found by** a model tester of the operator's tools.

**Symptom.** After a restore of volume snapshots, an LSN that the new timeline did not have yet was restored from the old one, with exit code 0.

**Cause.** `find_timeline()` took any timeline whose range has the number.

**Fix.** A timeline that begins after a loss records the last position that the present log knows to be archived. Later positions of earlier
timelines need `--timeline`, and the error names it. Comparing the old end with the new base would not do: the log can pass the old end
before the new timeline begins.

**Cost.** That position is recorded once for each MiB of log, so some LSNs just before the loss need the option too. Until the new timeline
has begun, some seconds after the start, the archive does not know of the loss.

**Test.** `test_earlier_directories_begin_a_timeline_beside_the_abandoned_one` in `tests/faults/test_archive_faults.py`.
