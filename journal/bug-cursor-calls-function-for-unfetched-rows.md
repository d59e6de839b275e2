# A cursor called a function for rows that were never fetched

**Found** by a model tester of SQL. A cursor or `FOR` loop over `SELECT claim_job(id) FROM jobs` claimed all 1,000 jobs although two were fetched. `EXECUTE ... INTO`
claimed one, where PostgreSQL claims all.

**Cause.** A cursor's view could not be left for a write, so plans with routines were buffered.

**Fix.** Views now nest, and such a cursor is suspended like any other. A loop whose query calls a volatile routine runs its body from the query's row consumer. A
dynamic query runs to its end.

**Cost.** Such a loop keeps its tables in use, so its body cannot alter them, as in PostgreSQL.

**Test.** The table `jobs` in `tests/sql/routine_calls.sql`.
