# Nothing expired in a full archive

**Found by** a model tester of backups.

**Symptom.** The backup stayed `failing` with "No space left on device", even after the retention was shortened.

**Cause.** Expiry waited for a head, and a head was written only after the next log object.

**Fix.** The head is written also when the log object has failed. Three relatives were found in the code: expiry now also runs after a failed
checkpoint, deletes first if not even the head fits, and shortens earlier timelines while a new one is still copying its base.

**Cost.** While the head does not fit, `verify` names the expired objects as missing. A volume without room for any checkpoint after the
first stays full, since the alternative is to delete the only backup.

**Test.** `test_full_volume_expires_its_objects` in `tests/faults/test_archive_faults.py`.

**Still open.** `test_volume_without_room_for_a_checkpoint_expires_its_log` is expected to fail. A padding object that the archiver deletes for
a checkpoint was considered and not built. It frees nothing if the log has only new rows, and replaced rows of older layers go only after a full layer, which needs the table's size.
