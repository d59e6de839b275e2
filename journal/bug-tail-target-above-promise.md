# The budget of bulk work accepted a p99 of more than twice the idle one

**Found by.** A model that compared [timed nights](cost-of-the-fixes.md) with the budget's rules. On a machine without stolen CPU time, one
night of b58e327 had a commit p99 of 5.2 ms against 2.6 ms idle, while its median rose by only 15%. A night of release 0.2.0 had the
same shape, with 6.8 against 2.3 ms.

**Cause.** The target of the 99th percentile was at least twice that of the 95th, which is 2.5 times the unloaded 95th. On a quiet
machine the two percentiles are close, so that is about twice the unloaded 99th. The limits grow until they meet a target. Bulk work that
delays fewer than 5% of the transactions therefore settled at or above the promised ratio. The nights were not traced, so this cause
is inferred for them.

**Fix.** The factor is 1.25, so with the default settings the target is at most 1.56 times the unloaded 99th percentile.

**Test.** `BulkBudgetTest.KeepsThe99thPercentileBelowTwiceItsUnloadedValueIfThe95thIsUnaffected`, whose ratio was 2.34 before the fix.

**Cost.** Bulk work is slower where it lengthens only the tail.
Three pipelined nights with the fix had ratios of 1.49-1.53, and
[refresh rates like those of 0.2.0](cost-of-the-fixes.md).
