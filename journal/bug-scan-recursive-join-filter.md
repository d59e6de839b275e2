# A join in a recursive query lost matches

**Found by** a model tester of analytic SQL.

**Effect.** A recursive query that joins a grouped, distinct or sorted subquery had NULL for some matches, in about half of its runs.

**Cause.** A hash join passes the range of its keys to the scans of its other side. A scan below a grouping does not wait for the
join, so it could start with the range of the previous iteration.

**Fix.** Joins in a recursive query pass no range.

**Cost.** Each iteration scans its tables without that range.

**Test.** The recursive left join in `DUCKDB_QUERIES` of `tests/cluster/test_scan_shapes.py`.
