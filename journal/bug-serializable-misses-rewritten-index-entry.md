# A serializable transaction missed a row that entered its index range (open)

**Found** once by the history checker, in `test_maintenance_during_faults_changes_no_answer` on 03ffa788, 0.8 s after a kill of the primary. The validator is unchanged since 405b6710.

**What happened.** A serializable transaction searched an index for category 47. A `READ COMMITTED` transaction then set row 366 to that category and committed. The first one committed
17 ms later, where it should have got `40001`. A load had given that row category 47 about 22 s before, and three later loads had changed it, so the index may have had a stale entry.

**Probable cause, not confirmed.** `compare_stored_range` reads the range again at the snapshot and at the latest position, and accepts equal entries. If the transaction had met the stale entry,
it would have recorded the row's key, and that check would have failed. But a sweep removes stale entries, so two reads at one position may differ. If the search saw no entry, and the validation
saw the stale one at the snapshot, then the entry of the `UPDATE` looks unchanged.

**Next.** Reproduce it with replicas whose sweeps differ. Then treat each write of an index entry after the snapshot as a conflict, whatever the entry was before.

**Test.** None.
