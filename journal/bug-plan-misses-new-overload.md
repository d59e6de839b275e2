# A cached plan missed a new overload

**Found** by a model tester of SQL. After `CREATE FUNCTION lower(varchar)`, a repeated query kept calling the built-in function.

**Cause.** `Plan::is_valid_for()` looked for newer types and functions only if the plan already used one.

**Fix.** Every plan records the catalog's newest type or function.

**Cost.** Creating a type or function makes every cached plan of the database be built again.

**Test.** The overloads at the end of `tests/sql/routines.sql`.
