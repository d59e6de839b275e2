# Rollbacks to savepoints delayed the detection of unrelated deadlocks

**Found** by a model tester of the primary's limits: a deadlock took 5 s to detect beside sessions that rolled back to savepoints.

**Cause.** A waiter must not add an edge to a transaction that has released its lock since the blockers were listed. It skipped its whole check if any transaction had
released one meanwhile, and the wait for the graph's mutex made that likely under a stream of rollbacks.

**Fix.** The graph records the last release of each session, by a hash of its number, and the waiter omits only the blockers that have one.

**Test.** `LockModeTest.ReleasesOfAThirdTransactionHideNoDeadlock`.
