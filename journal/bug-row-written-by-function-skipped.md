# A row that a function had written was silently skipped

**Found** by a model tester of SQL. `UPDATE`, `DELETE` and `FOR UPDATE` skipped a row that a function or trigger had written, even if an `EXCEPTION` block had rolled
that back. `MERGE` gave `21000`.

**Cause.** Writes of routines were recorded as the statement's own, and the record survived a rollback. The same record held the locked, newest row as the original one,
so a query also saw half of a later commit: 600 balances summed to 60,050 instead of 60,000.

**Fix.** A view reads committed rows at its snapshot, knows which statement wrote a key first, and ignores a write that has been undone. A routine's write gives `27000`,
as in PostgreSQL.

**Cost.** That error, where the row was skipped.

**Test.** The comparison with PostgreSQL, and `test_write_of_a_function_does_not_show_a_later_commit_to_the_scan`, in `tests/sql/test_routine_visibility.py`.
