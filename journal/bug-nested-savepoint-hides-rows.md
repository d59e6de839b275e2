# A rollback through nested savepoints hid committed rows

Found by a model tester of transactions. A transaction rewrote a table, rewrote it again under a savepoint, failed under
an inner savepoint, rolled back both and committed. The primary then showed no row, and an `INSERT` overwrote one.

**Cause.** The inner rollback discarded the state of every new map that its catalog lacked, including the first rewrite,
which the outer rollback restored. The commit registered an empty state for it.

**Fix.** A rollback discards only the maps whose ids were assigned after its savepoint.

**Tests.** `tests/sql/schema/type_changes.sql`, and `test_nested_savepoints_and_pipelines_match_postgres`, which
compares random DDL on a small and a large table with PostgreSQL.
