# Several large DISTINCT aggregates failed instead of spilling

**Found by** a model tester of the scan fixes.

**Effect.** Four `count(DISTINCT ...)` over 1.5 million rows fail with 53200 at 128 MiB per thread, and three at 64 MiB.
Each succeeds alone. The last release fails too.

**Cause.** The partitions of one spilling hash table may pin half of `memory_bytes`, and each `DISTINCT` aggregate and each
grouping set has its own table.

**Fix.** If an operator has several tables, the adapter decides when they spill. It unpins the large ones whenever all of a thread's
exceed a quarter of its memory. Their rows stay in few partitions until the input ends, and are then partitioned one table at a
time. Fewer final partitions would have lowered the size of the largest grouping.

**Cost.** Such aggregates begin to spill earlier, and copy their spilled rows once more.

**Test.** `test_several_large_distinct_aggregates_spill` in `tests/cluster/test_scan_spilling.py`.

**Later,** a model that read the code found a race on two threads. If one began to spill just after the other's check, the library moved the
other's rows without clearing its hash table. The table is now cleared. It loses updates only if the moved rows
are evicted before the next chunk. `DuckDbLibraryTest.GroupingSetsSurviveASpillThatAnotherThreadStarts` pauses a thread and evicts them.
