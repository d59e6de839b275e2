# ON CONFLICT DO NOTHING failed beside an index that was being dropped

Found by a model tester of the SQL fixes. While `DROP INDEX CONCURRENTLY` waited, a duplicate gave `23505`. The same
happened during an online `CREATE UNIQUE INDEX`.

**Cause.** A pending unique index rejects duplicates, but was never an arbiter.

**Fix.** Without a conflict target it is one, as in PostgreSQL, until it is abandoned.

**Tests.** `test_concurrent_drop_ends_beside_overlapping_transactions` and
`test_canceled_unique_index_accepts_duplicates_while_schema_is_locked`.
