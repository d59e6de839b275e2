# A correlated aggregate under IN was NULL in scans

**Found by** a model tester of the clients.

**Effect.** `(SELECT max(x) NOT IN (SELECT ...) FROM b WHERE b.k = a.k)` was NULL for outer rows without a match, where an
empty list makes it true.

**Cause.** DuckDB omits the total of such a row if it takes the target for NULL, and does not examine subqueries for that.

**Fix.** Such a total runs on the row executor if its select list has a subquery.

**Test.** A query in `tests/cluster/test_scan_shapes.py`.
