# A correlated volatile query ran once for equal outer values

**Found** by a model tester of values. 100 rows got one UUID.

**Cause.** Materialized rows and subquery results were kept while the outer values stayed the same, and a `WITH` query
did not pass its volatility on.

**Fix.** Such rows also depend on a slot that counts the executions of their query block or join. The opposite mistake
is fixed too: `(a, b) = (SELECT ...)` ran its uncorrelated subquery again for each operand.

**Test.** `tests/sql/repeated_evaluation.sql`.
