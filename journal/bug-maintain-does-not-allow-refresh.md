# MAINTAIN did not allow REFRESH

**Found** by a model tester, and listed as open since. The privilege could be granted, but `REFRESH MATERIALIZED VIEW`
gave `42501`.

**Cause.** The statement required ownership, like other DDL.

**Fix.** It accepts ownership or `MAINTAIN`. The view's functions run as its owner, so that alone would let a maintainer
supply a function through its `search_path` and run it as the owner. PostgreSQL 17 sets the path to `pg_catalog,
pg_temp` for every refresh. SideDB does so only without ownership, so that views which rely on their owner's path keep
working.

**Cost.** None.

**Test.** `tests/sql/test_maintain_privilege.py`, which also runs on PostgreSQL.
