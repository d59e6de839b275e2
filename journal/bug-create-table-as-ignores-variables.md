# CREATE TABLE AS in a function did not see variables

**Found** by a model tester of functions and triggers. A variable gave `42703`. One with the name of a column silently meant the column.

**Cause.** Utility statements were bound without the variables.

**Fix.** The query is bound with their values as constants.

**Cost.** A query that uses a variable is not offloaded.

**Test.** `copy_jobs` in `tests/sql/routine_calls.sql`.
