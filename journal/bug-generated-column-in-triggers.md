# Triggers treated generated columns differently

**Found** by a model tester of SQL. A trigger on `UPDATE OF` a generated column never fired. Another tester found that a `BEFORE UPDATE` trigger saw the old value in
`NEW`, where PostgreSQL has NULL.

**Cause.** Only the columns of `SET` counted as updated, and the other cells were copied from the old row.

**Fix.** A generated column counts as updated with one of its inputs, or always if the table has a `BEFORE UPDATE` row trigger. It is NULL until those triggers have run.

**Cost.** None.

**Test.** The table `charges` in `tests/sql/routine_calls.sql`.
