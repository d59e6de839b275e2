# Groupings failed instead of spilling

**Found by** a model tester of the scans, and the project's own records.

**Effect.** `CUBE` of seven keys failed with 53200 for one row, and so did 120 `DISTINCT` aggregates. A large grouping failed
on one thread, or below 64 to 128 MiB per thread.

**Cause.** Each grouping set and `DISTINCT` aggregate has a hash table that starts at 2 MiB per thread. A spilling aggregate
pins blocks in 256 partitions, whatever the memory. And an aggregate could fill 81% of the memory before it doubled its
table.

**Fix.** More than 16 sets become one grouping of the input joined with the list of sets. Tables start small, the number of
partitions follows the memory per thread, and an aggregate reserves at most half of the memory.

**Cost.** With two threads and 256 MiB there are 128 partitions, so the largest grouping that can spill is half as large.
Groupings begin to partition earlier. Each `DISTINCT` aggregate still pins some blocks, so several hundred can fail.

**Test.** The many grouping sets in `tests/cluster/test_scan_shapes.py`, and `tests/cluster/test_scan_spilling.py`.
`test_query_beyond_the_memory_limit_fails_alone` expected a `DISTINCT` to fail. It now expects that one to spill, and an
`array_agg` of the same rows to fail.
