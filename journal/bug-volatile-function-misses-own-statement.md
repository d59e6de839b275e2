# A volatile function missed the writes of its statement

**Found** by a model tester of SQL. `INSERT ... SELECT get_next_number()` gave every row the same number, and a function in `WHERE` let too many rows be updated or
deleted.

**Cause.** The whole input was computed before the first write, so that scans would not find the written rows.

**Fix.** The view hides those rows, and a statement with a volatile routine reads and writes row by row.

**Cost.** Such a statement no longer prefetches for later rows, so its cache misses are sequential.

**Test.** The comparison with PostgreSQL in `tests/sql/test_routine_visibility.py`.
