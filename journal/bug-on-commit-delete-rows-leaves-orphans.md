# ON COMMIT DELETE ROWS left orphans

**Found** by a model tester of SQL. The commit emptied a temporary table that another one referenced.

**Cause.** `run_commit_actions()` did not look at the referencing tables.

**Fix.** As in PostgreSQL, the commit fails with `0A000` unless they are emptied too.

**Cost.** That refusal.

**Test.** The end of `tests/sql/temporary_tables.sql`.
