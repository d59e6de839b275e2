# An eviction just before the loss of a disk loses shards

**Found.** By a model tester of the log, in two of five runs of the history checker (seeds 9403 and 9405), on an overloaded machine with a retention
limit of 2 MiB. The status was clean, so the checker rolled back or emptied one page server. Within 20 ms of that, the primary evicted the other replica.

**Cause.** An eviction needed only one other replica, and the log was then truncated. That made the evicted server's intact disk useless.

**Fix.** An eviction needs two other verified replicas. With `replica_count = 2`, the controller replaces a lagging replica as it does a dead one: it is
dropped only when its successor is complete. The controller and `sidedb status` ask the primary which servers lag, because the primary's view holds back the
log, also for a server that only the primary cannot reach. The status counts no replica of such a server.

| Rejected, by reasoning | Why |
| --- | --- |
| Changing only the status | A server can pass the limit just after any status |
| No evictions at all | Three servers with three replicas would fill the log while one is down, although two copies remain |

**Costs.** The limit no longer bounds the log. It grows until the copies are complete, and without a spare server or a controller until the server returns. If the
log's disks fill up, commits fail with `53100`. A full page server disk is no longer freed by an eviction if there is no spare. The primary has a new RPC, which the
controller calls four times a second.

**Tests.** `test_a_commit_survives_the_loss_of_a_page_server_while_its_peer_lags`, `test_commits_resume_after_the_replacement_of_a_page_server_whose_log_fills_the_disks`,
three in `DirectedFaultsTest`, two in `PlacementPlannerTest` and one in `RetentionTest`. With two replicas, the simulation now also destroys disks near the limit,
which it used to avoid. Tests that expected an eviction down to one copy now have three replicas or a spare server.

The checker ran twice with each of the two seeds, and lost no shard. One run reported a row that a `keep-newer` load had kept. Its writer was `SERIALIZABLE` and
overlapped the load's `--since`; the checker takes `sidedb_current_lsn()` for the position of the commit, but there it is
[that of the snapshot](bug-current-lsn-follows-snapshot.md).
