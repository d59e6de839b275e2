# After a restore of volume snapshots, the backup stayed on the abandoned history

**Found by** a model tester of the operator's tools.

**Symptom.** Nothing was archived again. `backup start` and `backup stop` exited with 0 at once, and a restore had the abandoned rows.

**Cause.** The head had a later term than the restored log, so the log nodes waited for that position instead of denying it. The commands
compared only LSNs, and the abandoned head had a greater one.

**Fix.** A head with an unknown claim, or beyond the log's committed term or LSN, ends the timeline. The commands do not report such a head,
and `start` and `stop` wait for a head of the present archiver.

**Cost.** Two more reads of the log for each status.

**Test.** `test_earlier_directories_begin_a_timeline_beside_the_abandoned_one` in `tests/faults/test_archive_faults.py`.
