# A stopped backup got a log object that no head covered

**Found by** CI, where `test_damage_to_any_object_is_named` failed now and then. A model tester of the excused failures found the cause.

**Symptom.** A log object appeared after `backup stop` had exited with 0. The test damages each file of the archive and expects `verify` to
name it, but nothing needs that object. It failed whenever the upload came before the test killed the cluster.

**Cause.** `archive_chunk()` uploaded the chunk, which had the record of the stop, and only then read the catalog and left without a head.

**Fix.** It reads the catalog before the upload, so a chunk and its head are written together or not at all.

**Cost.** None: the same requests in another order.

**Test.** `test_stopped_backup_gets_no_further_object` in `tests/faults/test_archive_faults.py`.
