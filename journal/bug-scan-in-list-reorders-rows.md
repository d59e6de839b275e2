# A long IN list reordered the rows below a LIMIT

**Found by** a model tester of the fixes to scans.

**Effect.** `SELECT n FROM generate_series(1, 9000) n WHERE n / 50 IN (1, 50, 51, 53, 57) LIMIT 2` did not return 50 and 51. A recursive
query and `array_agg` without `ORDER BY` had the same fault, and a `LIMIT` did not stop a cyclic recursion.

**Cause.** DuckDB turns five or more constants into a join. After a join it assumes no order, so its filters hold back chunks of fewer than
64 rows, which larger ones overtake.

**Fix.** No operator holds chunks back in a pipeline with a `LIMIT` or a streaming row number.

A second model tester showed that this missed a large sort below the list, which several threads then read at once. The planner
now treats such a join as keeping the order of a sort.

**Cost.** Selective joins in such a pipeline pass on smaller chunks, and one thread reads the sort. That was not measured.

**Test.** The `IN` lists over series and recursions in `DUCKDB_QUERIES` of `tests/cluster/test_scan_shapes.py`, and
`test_long_in_list_keeps_the_order_of_a_large_sort`.
