# LOCK took the snapshot of a REPEATABLE READ scan

**Found by** a model tester.

**Effect.** The first query after `LOCK` missed the commits between the two. PostgreSQL shows them.

**Cause.** `LOCK` resolved its names through the function that also fixes the transaction's position.

**Fix.** It resolves them at a position of its own.

**Cost.** A table that is dropped or truncated between `LOCK` and the first query is seen that way. No lock of a scan can delay the
primary.

**Test.** `test_repeatable_read_scan_takes_its_snapshot_after_lock` in `tests/sql/test_unsupported_features.py`.
