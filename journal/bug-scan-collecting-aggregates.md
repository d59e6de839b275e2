# Collecting aggregates and wide sorts did not spill

**Found by** a model tester of the clients; the sorts by a model while it tested the fix.

**Effect.** `string_agg`, `array_agg` and percentiles failed with 53200 once their inputs exceeded `memory_bytes`. So did a sort of
200,000 rows of 1 KB in 128 MiB.

| Cause | Fix |
| --- | --- |
| DuckDB cannot evict the states of `list()` and `string_agg()` | After 53200 before the first row, the query starts again. Its groupings sort their rows by the hash of the keys, and aggregate a few groups at a time (`sorted_aggregation.cc`) |
| A percentile or `mode()` listed all values of its group | In that second plan, window functions number the values |
| Each thread of a spilled sort pinned 122,880 rows | It pins at most a quarter of its share of the memory |

**Cost.** Such a query runs twice, the second time on one worker. One group's list must still fit in memory.

**Test.** The last tests of `tests/cluster/test_scan_spilling.py`.
