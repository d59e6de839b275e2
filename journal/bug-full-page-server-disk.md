# `DROP TABLE` could not free a full page server disk

**Found by.** A model tester of the storage tier, and a model's review of the code.

**Symptom.** The dropped table's files stayed, and every scan failed.

**Cause.** The server stopped applying the log before the drop, because it could not flush. And it removed files only
after writing a checkpoint.

**Fix.** A blocked server reads the newest catalog from the log nodes, and discards the replicas that have moved away,
or were dropped and have no lease. If the checkpoint does not fit, their files go without one; a restart then finds
those replicas incomplete until it applies their removal.

A model tester of histories found the same for the files of an aborted load. A blocked server now removes them once that catalog
lacks the load and the log nodes' labels show that it was not published. That tester also showed that a server which returned
after the log was truncated kept the files of its removed shards as orphans. Those go without a checkpoint too.

**Costs and limits.** The space returns about `read_lease_ms` after the drop. `DELETE` frees none on a full disk,
because a merge needs room.

**Tests.** `DropFreesAFullDiskThatBlocksTheLogOnceNoLeaseNeedsTheTable`, `EvictionFreesAFullDiskThatBlocksTheLog`,
`AbortFreesAFullDiskThatBlocksTheLog`, `EvictedServerFreesItsFullDiskOfALoadAfterTheLogWasTruncated`.
