# The retry after a failover dropped a permanent table

**Found** by a model tester of the core. A transaction dropped a temporary table that hid a permanent one. After `40001`, its
retry updated and dropped the permanent table.

**Cause.** The primary looked for temporary objects in the catalog with the open transaction's changes, so an uncommitted `DROP`
made the session restorable.

**Fix.** A session that has had a temporary object stays unrestorable until it has none outside a transaction.

**Cost.** Such a session loses its connection, as it did one statement earlier.

**Test.** `test_a_lost_block_never_commits_and_leaves_no_state`.
