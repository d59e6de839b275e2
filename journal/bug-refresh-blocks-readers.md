# A refresh blocked the readers of its view while its query ran

**Found** by a model, when it compared the lock modes of all DDL with the manual, which says that the old rows stay readable until the query has ended.

**Cause.** The statement asked for `TableLockMode::kExclusive`, which is an alias of `ACCESS EXCLUSIVE`. SQL's `EXCLUSIVE` is `kWriteExclusive`.

**Fix.** It takes that mode, and raises it when it replaces the rows, as it was written to.

**Test.** `test_materialized_view_is_readable_while_its_refresh_runs`, which also runs on PostgreSQL.
