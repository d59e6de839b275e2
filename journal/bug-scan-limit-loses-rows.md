# A scan lost the rows of a subquery with LIMIT

**Found by** a model that read DuckDB's pipeline executor while it checked that library's later fixes.

**Effect.** `SELECT k, count(*) FROM (SELECT * FROM t LIMIT 5000) s GROUP BY k` returned no rows. A filter or a join above
the `LIMIT` of a join or a grouping lost rows too.

**Cause.** When a streaming `LIMIT` has its rows, DuckDB 1.4.3 ends the pipeline without flushing the later operators. Its
filters and joins hold back small chunks, and our partial aggregate holds back its groups.

**Fix.** A wrapper of `PipelineExecutor::Execute` treats a finished operator as the end of the source, and flushes the later
operators.

**Rejected.** Turning off the caching of chunks above a `LIMIT` would not cover the partial aggregate.

**Also.** `Executor::CancelTasks` destroyed a recursive query's pipelines before it waited for their tasks, which a later
DuckDB release corrects. A wrapper now waits first. About 1,000 timeouts did not show a crash before, so that change has no
test of its own.

**Test.** Four queries in `tests/cluster/test_scan_shapes.py`, each of which failed before.
