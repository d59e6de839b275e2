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

**Test.** The ordered inputs in `DUCKDB_QUERIES`, and the tests of `LIMIT` in `tests/cluster/test_scan_spilling.py`.

## Statements that release 0.2.0 answered still failed

**Found by** a model tester of analytic SQL, and by a model that compared both builds.

| Effect | Fix |
| --- | --- |
| 53200 beside `EXISTS (SELECT 1 FROM sorted_view WHERE ... LIMIT 1)` | Constant rows need no order |
| 53200 beside any other correlated `LIMIT` over sorted rows | The rows are numbered before their join with the outer values |
| 53200 for a `LIMIT` over `LATERAL (SELECT unnest(...))` | The function's ordinality is the position. It is evaluated twice |
| A `LIMIT` over a lateral function sorted all rows twice if `WHERE` had a subquery | One sort, above the filter, which keeps only the first rows |
| A subquery in the select list made a `LIMIT` read its whole input, such as an endless series | The `LIMIT` is applied before the subquery |
| A recursive `UNION` without a condition never ended below a sort | It counts as unbounded, and stays on the row executor |

**Rejected.** Moving a recursion with a join to DuckDB once its `LIMIT` is below the sort: with a selective filter, a cyclic one then never
ended. Running every statement without a grouping on the row executor: a filter that matches few rows would take 100 times as long.

**Left.** A `LIMIT` over a lateral function still computes all its rows: 270 million took 2.3 s, against 0.3 s for the wrong rows of 0.2.0.
The next section has the remaining regressions.

A model tester of these fixes showed that the first two read all rows of an endless recursion, so they no longer apply to a subquery that may read one. As in 0.2.0,
a correlated `LIMIT` with only an inequality compares all pairs of rows. It stays on DuckDB, because a lookup of ranges in `VALUES` beside a large
grouping would otherwise fail.

**Test.** Also `test_limit_stops_a_recursion` and the test after it in `tests/cluster/test_scan_shapes.py`.

## A LIMIT near a recursion still kept groupings from spilling

**Found by** model testers of the previous fixes.

| Cause | Fix |
| --- | --- |
| DuckDB's `LIMIT` finishes only at the first row beyond it, which a selective filter over an endless recursion never passes | Over a recursion, it finishes with its last row |
| Beside a recursion, every `WITH` query counted as reading it | Each records whether it does |
| The rows of `LATERAL (VALUES ...)` had no position | After a grouping or a sort, they are numbered |

**Undone.** Two more shapes were moved to DuckDB: a recursion with a sorted start, on one thread, and a small outermost `LIMIT` with a subquery in
its select list. None of 216 statements, most of them from earlier model testers, became worse. A further model tester then found
[wrong rows below an `IN` list](bug-scan-in-list-reorders-rows.md), errors of unneeded rows, and a walk by primary key that took 100 times as long,
because DuckDB scans the table in each iteration. Both shapes are back on the row executor.

**Rejected.** Starting again on DuckDB after the row executor's 53200: over a cyclic recursion, the statement would fill the disk instead of failing.
Moving every recursive series with a subquery in `WHERE` to the row executor: a short calendar that is compared with a large table would become much slower.

**Left.** Release 0.2.0 ran these shapes, whose tests are expected to fail. A recursion with a sorted start, or one that may have no end below a subquery
or a correlated `LIMIT`, keeps a grouping from spilling. A subquery in `WHERE` reads all rows of a recursive series with a condition.
A `LIMIT` over a lateral function is still slower than in that release.

**Test.** `test_limit_stops_a_recursion`, `test_correlated_limit_beside_a_recursion_lets_a_grouping_spill` and
`test_limit_over_lateral_values_lets_a_grouping_spill`.
