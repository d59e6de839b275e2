# A table lock in a STABLE function moved its caller's snapshot

**Found** by a model tester of SQL. If the function waited for a lock, the calling query went on at a new snapshot and saw half of a transfer.

**Cause.** `Session::lock_table()` takes a new snapshot whenever it misses the fast path. That was safe while all of a query's locks preceded its reads.

**Fix.** It keeps the snapshot inside a view.

**Cost.** None.

**Test.** `test_table_lock_in_a_stable_function_keeps_the_snapshot`.
