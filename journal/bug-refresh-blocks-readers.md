# A refresh blocked the readers of its view while its query ran

**Found** by a model, when it compared the lock modes of all DDL with the manual, which says that the old rows stay readable until the query has ended.

**Cause.** The statement asked for `TableLockMode::kExclusive`, which is an alias of `ACCESS EXCLUSIVE`. SQL's `EXCLUSIVE` is `kWriteExclusive`.

**Fix.** With `CONCURRENTLY` it takes that mode, and raises it when it replaces the rows.

The first fix did so for every refresh. A model tester then found that the wait for readers holds the schema lock, so a reader that ran any DDL deadlocked with it. A plain
refresh therefore takes `ACCESS EXCLUSIVE` at once, as in PostgreSQL, and the manual now says so. The deadlock remains for `CONCURRENTLY`, where PostgreSQL waits for no reader.

**Test.** `test_materialized_view_is_readable_while_its_refresh_runs`, and `test_waiting_refresh_lets_its_reader_run_ddl`, which also run on PostgreSQL.
`test_concurrent_refresh_waits_for_no_reader` is expected to fail.
