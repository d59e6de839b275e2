# Concurrent groupings returned a group twice, crashed, or did not spill

**Found by** a model tester of scans.

**Effect.** Beside other queries, a grouping of 700,001 groups returned up to 924,393, or ended the worker with SIGSEGV.
A grouping over a small and a large branch of `UNION ALL` failed with 53200 instead of spilling.

**Cause.** In DuckDB 1.4.3 (`radix_partitioned_hashtable.cpp`) each thread of a hash aggregate partitions its groups by hash.
`PartitionedTupleData::Combine` joins partition i of one thread with partition i of another, and only a debug build asserts that
their counts are equal. They can differ in three ways:

1. With one or two threads, only the thread that exceeds its memory share goes to 256 partitions. `MaybeRepartition` returns
   before the step that brings the other thread up to that count. Other queries shrink the shares, so concurrency exposes it.
2. With any thread count, `any_combined`, which freezes the count, is set without the lock under which the count is raised.
   DuckDB later fixed this one (commit 701eba13fe0).
3. `external` is stored before the new count, so a third thread can create its spilled data with the old count.

The same freeze keeps an aggregate from spilling once one input has ended.

**Fix.** `duckdb_library.cc` replaces `Combine` with one that first splits the side with fewer partitions, and
`RepartitionFinalizeStates` with one that accepts any two counts. Rows move between partition sets only through these two
paths, so each row ends in the partition of its hash for every thread count and interleaving. The freeze is then not needed, and
is cleared before each decision to spill.

**Rejected.** Three threads by default leaves causes 2 and 3. DuckDB's fix of cause 2 is newer than every release that the build can install.

**Cost.** One more copy of a thread's unspilled groups when the counts differ. Three more functions and the layout of one
private class depend on the exact library version, which the worker checks at its start.

**Tests.** `PartitionMergeTest` merges and repartitions all pairs of 1, 2, 16 and 256 partitions; 18 of its 32 cases fail with the library alone. No single query was found that gives the wrong
count deterministically. `tests/cluster/test_scan_spilling.py` covers the union.
