# A former archiver set the head of a stopped backup back

**Found by** a model tester of backups.

**Symptom.** The controller was paused during the upload of a head, a loader took over, and `backup stop` succeeded. The resumed upload then
replaced the final head. A restore exited with 0 and lacked the last commits.

**Cause.** All archivers overwrote one object without a condition.

**Fix.** A head's name has its epoch, and readers take the greatest; see [the design](backup-fencing.md). `backup stop` counts only a head of
the present archiver, and waits until that archiver has ended its writes. An archiver confirms its epoch between writing a head and deleting
what that head has expired.

**Cost.** New names, which 405b6710 cannot read. Its own archives are read as epoch zero. Each read of a head needs a listing.

**Test.** `test_delayed_head_of_a_former_archiver_is_ignored` in `tests/faults/test_archive_faults.py`.
