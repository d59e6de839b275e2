# A large `UPDATE` locked up to 100,000 rows before it was offloaded

**Found** by a model tester of large statements. While an `UPDATE` of a whole table waited for row 90,000, an update of row 5 waited behind it, and the
holder of row 90,000 got `40P01` for row 6. The manual says that a large write locks no row.

**Cause.** The primary learns that a statement is large only by running it. That attempt locked each row as it found it, and released the locks only at the row budget.

**Fix.** An `UPDATE` or `DELETE` reads all of its rows before it locks the first. It already buffered them in batches of 64 to prefetch them for their locks, so
`TargetBufferNode` takes the place of that node. The budget is thus decided before any lock, and a large statement no longer pulls 100,000 rows into the cache.

A model tester of the fix made an `UPDATE` of 99 rows of 10 KB fail with `53200`: its join repeated each of them 400 times, and the buffer counted every repetition. The
repetitions cannot be dropped before the lock, because a recheck may accept only a later one. So a buffer of over a sixteenth of `memory_bytes`, at least half of whose
rows are repetitions, is locked and emptied early (`test_update_whose_join_repeats_wide_targets_fits_in_memory`). Such a statement can still hold locks before its offload.

**Rejected.** Counting the rows in a second, lock-free run at the first wait or after 1,024 locks: it evaluates a volatile condition twice, and still holds the first locks.

**Cost.** A statement within the budget has a second buffer of its rows while it locks them. Each row counts once against `memory_bytes`. Statements that select one row
by its key do not have the node. An error in the condition of a later row now precedes the wait for an earlier one.

**Test.** `test_waiting_large_update_holds_no_row_lock`, also with a volatile condition and a join.
