# Writers without the archive's volume wrote below its mount point

**Found by** a model tester of backups, in two forms. Two clusters claiming one archive was a lead from the code.

**Symptom.** One loader lacked the mount, or the volume was unmounted for 6 s. The state stayed `on` and `restorable_lsn` advanced, but the
restore failed with "is missing".

**Cause.** A write created any missing directory, and nobody checked that the store was the archive.

**Fix.** Only `backup start` creates the object `cluster`, with a conditional write. Every other writer reads it before and after each write,
and before it takes a missing object for damage. The error is retryable, so another loader gets the task. For a loader that has mounted a
copy, the archiver checks that it sees the blocks and the checkpoint itself. Before each head it reads the stored one, and begins a timeline
if the volume was set back.

**Cost.** Two reads of a small object for each write, and a listing and two reads every 2 s. A deleted archive is no longer created again
without an operator.

**A weak test.** The first test of the unmount also passed without the fix. It unmounted right after the start, when the first expiry can
fail and so end the fault before any write. It now waits for a later head first.

**Tests.** `test_archiver_waits_for_an_unmounted_volume`, `test_loader_with_another_volume_writes_no_layer` and
`test_volume_that_is_set_back_gets_a_new_timeline` in `tests/faults/test_archive_faults.py`; `OneOfSeveralClustersClaimsTheArchive`.
