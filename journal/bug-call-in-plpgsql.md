# CALL in PL/pgSQL failed for output parameters, and set FOUND

**Found** by a model tester of SQL. A call with an `OUT` or `INOUT` parameter gave `42601`.

**Cause.** `CALL` ran as a query without `INTO`.

**Fix.** The result is assigned to the variables that were passed for those parameters, and `FOUND` stays.

**Cost.** None.

**Test.** The procedure `divide` in `tests/sql/routine_calls.sql`.
