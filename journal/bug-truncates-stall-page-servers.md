# Frequent TRUNCATEs beside a snapshot stalled the page servers

**Found by.** A model tester of applications on the primary.

**Effect.** Beside one idle `REPEATABLE READ` transaction, 100 `TRUNCATE`s a second made the page servers fall ever further behind the
log. After 12,000 of them, a scan of another table failed with `SD004`.

**Cause.** A snapshot keeps every replica that is dropped after it. Each catalog change copied and sorted all of them, and each request
to the log listed their ranges.

**Fix.** Dropped replicas are shared between views, and leave the log's filter once their drop is applied. The same scan then answered in 1.9 s.

**Test.** `ReplicaPlacementTest.KeepsDroppedReplicasInOrderWithoutCopyingThem`.

**Still open.** A catalog change still visits every kept replica, and nothing slows the DDL down, so a higher rate or a longer
snapshot has the same effect. Replicas that began and ended between two snapshots could be collected. That was not tried: a replica
does not know when its map was created, and a mistake would remove rows that a snapshot needs.
`test_snapshot_does_not_keep_the_replicas_of_later_truncates` is expected to fail. It counts the replicas, because the lag depends on the machine.
