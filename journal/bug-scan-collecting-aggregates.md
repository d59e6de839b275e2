# Collecting aggregates and wide sorts did not spill

**Found by** a model tester of the clients; the windows by a model tester of analytic SQL; the sorts by a model while it tested the fix.

**Effect.** `string_agg`, `array_agg` and percentiles failed with 53200 once their inputs exceeded `memory_bytes`. So did a sort of
200,000 rows of 1 KB in 128 MiB.

| Cause | Fix |
| --- | --- |
| DuckDB cannot evict the states of `list()` and `string_agg()` | After 53200 before the first row, the query starts again. Its groupings sort their rows by the hash of the keys, and aggregate a few groups at a time (`sorted_aggregation.cc`) |
| A percentile or `mode()` listed all values of its group | In that second plan, window functions number the values |
| Each thread of a spilled sort pinned 122,880 rows | It pins at most a quarter of its share of the memory |
| A window with `PARTITION BY` has up to 256 sorts, and each was small enough to stay pinned | They unpin their rows if the buffers are a quarter full, or the estimate is as large |
| A sort could not begin to spill once one of its threads had finished | It can, and the earlier runs are converted |

**Cost.** Such a query runs twice, the second time on one worker. One group's list must still fit in memory. A large window that
would have fit copies its rows once more.

**Left.** A sort of rows of many kilobytes, such as long results of `string_agg`, can still fail, because DuckDB works on 2,048 rows
at a time. `test_sort_of_very_wide_rows_spills` is expected to fail. Of 14 sorts and windows with rows of 1 to 24 KB, release 0.2.0
failed the three that still fail, and three more.

**Test.** The last tests of `tests/cluster/test_scan_spilling.py`.
