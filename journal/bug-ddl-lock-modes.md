# DDL on triggers and metadata blocked readers

**Found** by a model tester of the manual. `ALTER TABLE ... DISABLE TRIGGER`, which a load needs, waited for `pg_dump`, and the application's reads queued behind it.

**Cause.** These statements had the default lock mode of DDL, `ACCESS EXCLUSIVE`.

**Fix.** They take PostgreSQL's modes: `SHARE ROW EXCLUSIVE` for `CREATE`, `ENABLE` and `DISABLE TRIGGER`, and `SHARE UPDATE EXCLUSIVE` for `SET STATISTICS` and
`ALTER INDEX ... RENAME`. `COMMENT ON TRIGGER` takes the mode of other comments. A reader that writes later takes a new lock first, and checks its plan after that.

**Tests.** `test_change_of_metadata_does_not_block_writers`, and two schedules in `test_session_schedules.py`, which also run on PostgreSQL.
