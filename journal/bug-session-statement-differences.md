# Session statements differed from PostgreSQL

**Found** by model testers of clients and of scans. JDBC failed a prepared `SELECT *` for ever after `ADD COLUMN`. `SET
TIME ZONE INTERVAL '5' HOUR` stayed in UTC. `SCROLL` cursors and arguments of `EXECUTE` turned a `regclass` into a
number. Casts of floats to text ignored `extra_float_digits`. A cursor could delete rows, and `DISCARD ALL` ran beside
other statements.

**Cause.** JDBC recognizes an outdated statement by the error's routine field. The interval's fields were ignored.
Buffered rows passed through the binary format. Casts received only the time zone. Two checks were missing.

**Fix.** The error has that field, fields apply, rows are buffered as values, and casts take all text options and are
not folded.

**Test.** `tests/sql/sessions/session_commands.sql`, `tests/sql/operand_types.sql` and
`test_changed_result_error_names_the_routine_that_jdbc_recognizes`.

A later model tester saw the number again for `pg_typeof` in a `SCROLL` cursor on DuckDB. Such a cursor now runs on the row executor.
