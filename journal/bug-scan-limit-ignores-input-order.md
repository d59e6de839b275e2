# A correlated LIMIT ignored the order of its input

**Found by** a model tester of the clients.

**Effect.** `(SELECT price FROM sorted_view WHERE lane = id LIMIT 1)` returned an arbitrary row on the scan endpoint. So did a `LIMIT`
over a lateral function.

**Cause.** The translator knew that DuckDB loses that order, but refused only the aggregates and window functions that depend on it.

**Fix.** `LIMIT`, `OFFSET` and `DISTINCT ON` over such rows run on the row executor too, which is slower. A join without `LATERAL`
stays on DuckDB, because its order depends on PostgreSQL's plan.

**Test.** `ROW_EXECUTOR_QUERIES` in `tests/cluster/test_scan_shapes.py`.
