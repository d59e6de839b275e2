# Several large DISTINCT aggregates fail instead of spilling (open)

**Found by** a model tester of the scan fixes.

**Effect.** Four `count(DISTINCT ...)` over 1.5 million rows fail with 53200 at 128 MiB per thread, and three at 64 MiB.
Each succeeds alone. The last release fails too.

**Probable cause**, from reading the code. The partitions of one spilling hash table may pin half of `memory_bytes`, and
each `DISTINCT` aggregate has its own table.

**Not fixed.** No fix was built. A table does not know how many others its operator has, and fewer partitions for all
tables would lower the size of the largest grouping that can spill.

**Test.** `test_several_large_distinct_aggregates_spill` in `tests/cluster/test_scan_spilling.py`, expected to fail.
