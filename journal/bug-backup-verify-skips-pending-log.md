# `backup verify` skipped the log after a pending image

**Found by** a model tester of the excused failures.

**Symptom.** While a load's rows were not copied yet, `verify` exited with 0 over a damaged log object. The restorable position later passed
that object, and the restore was refused.

**Cause.** The verification ended at the head's last restorable position, which trails the archived log while an image is pending.

**Fix.** It also reads the log from there to the head's `log_end`, checks that it has no gap, and reads every finished layer after the last
checkpoint. That includes a full layer which the next checkpoint will adopt without reading its blocks.

**Cost.** One more listing of the layers, and the reads of those objects.

**Test.** `test_verify_reads_the_log_after_a_pending_image` in `tests/faults/test_archive_faults.py`.
