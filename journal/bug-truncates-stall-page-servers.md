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

**Still open.** Two runs on a busy machine showed what remains:

| Run | Result |
| --- | --- |
| 5,000 statements that truncate 30 tables each, beside a snapshot | The replicas of the last 15 s stay, at most 70,000, and the server at 319 MiB. Each statement took it 7 ms, so scans waited up to 6 s |
| 16,000 truncations under a window hold, which needs them all | The primary's CPU time for each rose from 1.6 to 17 ms, and a page server's from 0.8 to 13 ms |

The first needs flow control that counts unapplied schema changes instead of bytes. In the second, `update_held_maps()` rebuilds the hold's set of maps at each change, and
follows temporary tables, which no scan can read (`test_window_keeps_no_dropped_temporary_table` is expected to fail).
