# A volatile function in `SET` or `RETURNING` prevented a restart

Found by a model tester of routines. It was a regression of [statement views](routine-visibility.md), and in no release.

**Symptom.** Under `READ COMMITTED`, `UPDATE ... SET v = f(v) WHERE v IN (SELECT ... FOR SHARE)` failed with `40001` after a lock wait at its second row.

**Cause.** A statement with any volatile routine locked and wrote one row at a time. The call for the first row ended its ability to restart.

**Fix.** A statement that may need a restart locks all rows first, unless a clause before `SET` and `RETURNING` calls a volatile routine. The tester proposed to do so only
if the statement is not repeatable, but that is known only after its subqueries are planned. A row that a function writes after its lock still gives `27000`.

**Cost.** Such a statement buffers its rows, as it did before views.

**Tests.** `test_update_with_a_volatile_assignment_continues_after_a_lock_wait` in `tests/sql/test_constraints_with_routines.py`.
`test_restartable_statement_fails_at_a_row_that_its_function_has_written` guards the `27000`.
