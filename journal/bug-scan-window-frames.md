# Window frames of scans had negative sizes, or missed infinite peers

**Found by** a model tester of the clients.

**Effect.** `count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING)` was -1. A `RANGE` frame with offsets
missed some peers of a row whose key is `infinity`.

**Cause.** DuckDB does not empty a frame that starts after its end, and the translator refused only those with an offset 0.
An offset leaves an infinite key unchanged, and DuckDB searches for such a bound only on one side of the current row.

**Fix.** Every frame with swapped offsets runs on the row executor. The offset of an infinite key is NULL, for which DuckDB
takes the peers.

**Test.** Four queries in `tests/cluster/test_scan_shapes.py`. A one-time comparison of 784 frames with PostgreSQL had 74
differences before, and none after.
