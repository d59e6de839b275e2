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

**Left.** Batches in flight and planning are outside the common limit. Exchange outputs and the row executor's table copies make
queries spill, but fail none. Three sessions of large, partly distributed groupings on 8 threads still took a worker
with a `memory_bytes` of 512 MiB to a peak of 1,301 MiB. Aggregates that collect their inputs do not spill.

**Test.** `tests/cluster/test_scan_memory_budget.py`, and `test_sort_with_a_large_offset_spills`.
