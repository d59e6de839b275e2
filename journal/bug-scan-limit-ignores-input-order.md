# A correlated LIMIT ignored the order of its input

**Found by** a model tester of the clients.

**Effect.** `(SELECT price FROM sorted_view WHERE lane = id LIMIT 1)` returned an arbitrary row on the scan endpoint. So did a `LIMIT`
over a lateral function.

**Cause.** The translator knew that DuckDB loses that order, but refused only the aggregates and window functions that depend on it.

**Fix.** `LIMIT`, `OFFSET` and `DISTINCT ON` over such rows run on the row executor too, which is slower. A join without `LATERAL`
stays on DuckDB, because its order depends on PostgreSQL's plan.

**Test.** `ROW_EXECUTOR_QUERIES` in `tests/cluster/test_scan_shapes.py`.

## The fix kept large groupings from spilling

**Found by** two model testers of that fix. No release had this bug.

**Effect.** A `LIMIT` that a reporting tool appends to a union of totals, to `unnest` or to a recursive series moved the whole
statement to the row executor, where a large grouping failed with 53200.

**Fix.** Such a statement is translated again with `RowOrderMode::kRestored`, which sorts unions by branch and row number, and lateral
joins by the positions of both sides. A set-returning select list runs on one thread instead. A statement that reads at most one
table, and neither groups nor sorts, stays on the row executor, which stops at the last needed row.

**Cost.** Those sorts compute all rows, whatever the `LIMIT`. A further model tester showed that they then never ended over a cyclic
recursion, and raised the errors of unneeded rows. So a recursion with a join stays on the row executor if it would need a sort, and
that executor confirms a data error.

**Left.** DuckDB has no usable position for a sorted view in a correlated subquery, a lateral subquery with a set-returning select
list, or a recursive query with a sorted start. Returning other rows than PostgreSQL would be worse than 53200.

**Test.** The ordered inputs in `DUCKDB_QUERIES`, and the two tests of `LIMIT` in `tests/cluster/test_scan_spilling.py`.
