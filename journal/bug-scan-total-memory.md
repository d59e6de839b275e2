# A scan worker used three times its memory_bytes

**Found by** model testers of resource limits and of the clients.

**Effect.** Cursors, sorts and long values together took three times `memory_bytes`. A pivot of 365 `FILTER` aggregates took
2.4 GiB. A query that could not spill made small queries of other sessions fail with 53200, and so did a sort with a large `OFFSET`.

| Cause | Fix |
| --- | --- |
| Session memory, the buffer manager and vectors had separate limits | They also share `memory_bytes` plus 256 MiB. Blocks are evicted first, and then the largest holder fails. A timer does the same when only sessions grow |
| For each `FILTER`, each thread has a chunk of all aggregates' arguments | Beyond 32, a `FILTER` becomes a `CASE` |
| Allocations below 256 KiB had no limit | Each query has one |
| In a full buffer manager, the next allocation failed, whichever query made it | A query of less than half the largest one's size may overdraw by 128 MiB |
| The heap of `ORDER BY ... LIMIT ... OFFSET` cannot spill | A sort replaces it if it may not fit |

**Cost.** Above the default `memory_bytes`, long values get 256 MiB beyond it instead of as much again, and a running query can end
a larger idle session.

**Later,** three sessions of large distributed groupings on 8 threads took a worker with a `memory_bytes` of 512 MiB to 1,524 MiB. A
temporary trace showed that DuckDB's blocks stayed within their limit, and that 800 MiB were in the worker's own heap.

| Cause | Fix |
| --- | --- |
| Each of 96 pool threads kept its free heap pages | A thread releases them after a job of 2 ms or more |
| Each group's `sum` or `avg` of unconstrained numerics had a heap block that could not spill | The value is within the state |
| Batches in flight, plans and partly used pages counted nowhere | Queries spill to make room for all resident memory except the chunk cache, down to half of `memory_bytes` |

The same run then peaked at 916 and 1,007 MiB on its two workers. In 12 minutes and 72,000 small distributed queries, a worker with
256 MiB went from 356 to 526 MiB before the first fix, and from 336 to 398 MiB after it, with a highest sample of 457.

**Left.** That peak is 30 MiB above the documented allowance: the resident size is sampled every 100 ms, and planning cannot spill. It takes
minutes of load to reach, so it has no test. In a later run of 192,000 small distributed queries in 18 minutes, two workers with 256 MiB
stayed between 300 and 352 MiB after their first minutes. Large groupings did [leak](bug-scan-string-extremes-leak.md).
After the leaks were fixed, similar groupings peaked at 836 to 903 MiB in four runs of up to 100 s. With `max` of strings, which is outside
the budget and has a test of its own, they reached 1,175 MiB in four minutes.

**Test.** `tests/cluster/test_scan_memory_budget.py`, `test_sort_with_a_large_offset_spills`, `PageReleasingPoolTest` and `QueryResourcesTest`.
