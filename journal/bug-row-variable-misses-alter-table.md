# A row variable missed an ALTER TABLE

**Found** by a model tester of functions and triggers. A function that waited behind `DROP COLUMN` assigned the new row by position to the old columns of its `%ROWTYPE`
variable, and stored another column's value. So did a `SETOF` result, and a block that ran the `ALTER` itself.

**Cause.** The columns were read from the catalog once, without a lock.

**Fix.** Whenever the catalog has changed, variables get the current columns before a statement is bound and before an assignment, and keep their values by column id. A
result is mapped in the same way to the columns of the bound call. A value whose column has changed its type is `42804`. A lock on the row type's table was rejected: it
does not stop the function's own DDL, and two callers of a function that truncates the table would deadlock.

**Cost.** One comparison of pointers for each statement and assignment.

**Test.** `test_row_types_follow_a_change_that_the_function_waits_for`, and the table `altered_ledger` in `tests/sql/routine_calls.sql`.
