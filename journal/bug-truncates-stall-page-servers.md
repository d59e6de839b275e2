# Frequent TRUNCATEs beside a snapshot stalled the page servers

**Found by.** A model tester of applications on the primary.

**Effect.** Beside one idle `REPEATABLE READ` transaction, 100 `TRUNCATE`s a second made the page servers fall ever further behind the
log. After 12,000 of them, a scan of another table failed with `SD004`.

**Cause.** A snapshot keeps every replica that is dropped after it. Each catalog change copied and sorted all of them, and each request
to the log listed their ranges.

**Fix.** Dropped replicas are shared between views, and leave the log's filter once their drop is applied. The same scan then answered in 1.9 s.

**Test.** `ReplicaPlacementTest.KeepsDroppedReplicasInOrderWithoutCopyingThem`.

**Found again** by a model tester of the known issues, with 200,000 truncated tables: each catalog change still visits every kept replica.

**Second fix.** A replica records when its map was created, and goes as soon as no lease or hold has a position between that and the drop, and no new lease
can. So a snapshot keeps only the tables that it can see. Only those are repaired after a failure, too. A server that got the shard later
does not know the creation and keeps it as before, which the rate of moves bounds. A mistake would give `72000`, not wrong rows.

**Test.** `test_snapshots_keep_only_the_dropped_replicas_that_they_can_read`.
