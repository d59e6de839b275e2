# `pg_dump` exited with 0, and its output did not restore

**Found by** a model tester of clients.

**How it showed.** The dump created a function before the table of its row type, and a view before the primary key in its `GROUP BY`. A table whose default called
that function was lost with its rows.

**Cause.** `pg_depend` had rows only towards types and functions, and none from a row type to its relation.

**Fix.** One function now turns every used OID into a row, including row types and the `regtype` and `regnamespace` literals of views. A view depends on a primary key
if it does not bind without it, which is also how `DROP CONSTRAINT` decides.

**Tests.** `tests/cluster/test_dump_dependencies.py` restores into both servers. Each module of `tests/sql` that uses the shared cluster now ends with a dump of its schema,
which PostgreSQL must restore.
