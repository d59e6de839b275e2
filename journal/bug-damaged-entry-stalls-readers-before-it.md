# A damaged log entry stalled readers of the intact records before it

**Found.** By the log's simulation with new seeds: `ReaderGetsADamagedEntryFromAnotherNode` failed for 12 of 320. CI runs three seeds, which passed. It was not shown on real processes.

**How it showed.** One log node was down, and the other two had different damaged entries. A reader at LSN 42,586 made no progress for 1.8 s, because the node that had those records answered
"the log entry at LSN 303176 is damaged". No record was lost or wrong.

**Cause.** A log node [parses new records once for all readers](log-fan-out.md). Each request first extends that shared tail, wherever it ends, and returned the error of that step.
So a reader that was behind failed for an entry that it had not reached, until it lagged by over a megabyte and bypassed the tail (inferred). 405b6710 has the same code.

**Fix.** The shared tail is only a cache, so its error is ignored. The request then reads its own records, and fails only if those are damaged.

**Test.** The instantiation `RoutedTailSeeds` of `LogRecoveryTest` has two of the failing seeds. With the fix, 301 seeds pass, those twelve included.
