# Some aggregates had wrong results on scans

**Found by** a model tester of the clients.

| Effect | Cause |
| --- | --- |
| `mode()` never returned NaN | DuckDB counts each NaN as another value |
| A subquery's aggregate reduced the outer query to one row, or gave XX000 | Its translation named only outer columns: the inner one was in a dropped `ORDER BY` or beside a NULL, or it was the `first()` of an outer group key |
| `ROLLUP (a / $1, a / $2)` had one key if the values were equal | Parameters become constants before the keys are compared |

**Fix.** The primary's function computes `mode()` of floats from DuckDB's sorted list. The other queries run on the row executor, which is
slower and does not spill. Grouping sets move there only for an execution whose parameter values merge keys.

**Test.** `DUCKDB_QUERIES`, `ROW_EXECUTOR_QUERIES` and `test_equal_parameter_values_do_not_merge_grouping_keys` in `tests/cluster/test_scan_shapes.py`.

A later model tester found that `percentile_disc(NULL)` of text gave XX000, because DuckDB gives `list[NULL]` no type. The translator now
writes a typed NULL.
