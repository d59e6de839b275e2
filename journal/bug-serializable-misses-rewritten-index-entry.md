# A serializable transaction missed a row that entered its index range

**Found** once by the history checker, in `test_maintenance_during_faults_changes_no_answer` on 03ffa788, 0.8 s after a kill of the primary.

**What happened.** A serializable transaction searched an index for category 47. A `READ COMMITTED` transaction then set row 366 to that category and committed. The first one committed
17 ms later, where it should have got `40001`. A load had given that row category 47 about 22 s before, and three later loads had changed it.

**Cause.** `compare_stored_range` reads the range again at the snapshot and at the latest position, and accepted equal entries. It relied on the transaction having met each stale entry, and so having recorded
its row's key. But each replica [sweeps](index-sweep.md) by itself, at a position of its own, so two reads of an index at one position can differ in their stale entries. The search read a replica without the entry. The
validation read one that still had it at the snapshot, so the entry of the `UPDATE` looked unchanged.

The test arranges exactly that with two page servers, and the old code committed in every run, also if a load instead of an `UPDATE` moves the row. The original run kept no record of which replica answered, so that it had this cause
is an inference from its history.

**Fix.** For an entry that exists at both positions, and whose row the transaction has not read, the validation compares the row. If that has changed and the entry was written after the snapshot, the commit fails.

Failing for every entry that was written after the snapshot would have been simpler. But a refresh writes the entries of all its rows, changed or not, and would then fail every serializable transaction that had searched the index.

**Cost.** Only a validation that already reads the range again pays: one row lookup for each entry that the transaction's search covered without reading its row.

**Elsewhere.** No other code assumes that two reads at one position have the same entries. Scans, unique checks and foreign keys verify each entry against its row. `lock_parent` repeats its search until two lists of keys agree,
so a difference costs one more round. The range cache may keep a swept entry, which is only stale. Two replicas that differ can still give a needless `40001`.

**Test.** `test_serializable_search_conflicts_with_a_rewritten_entry_that_one_replica_has_swept` in `tests/cluster/test_index_sweep.py`.
