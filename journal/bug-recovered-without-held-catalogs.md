# A page server was `up` before it had the catalogs of a hold

**Found.** By a model tester of the log and the page servers. A cluster with two page servers had a window hold and 5,000 later schema changes. Each
server lost its disk in turn, the second as soon as `sidedb status` showed every node `up` and no `under_replicated_shards`. The hold was still
listed as `held`, but every scan at its position failed with `72000`: "page server page-1 has no catalog at LSN 397". That happened in three of three
runs, and not with a pause of 10 s between the losses. It also happened without a fault: two servers were added, and the two earlier ones drained and
removed, within 2 s. That lost the hold with 280 MB of schema changes, but not with 36 MB.

**Cause.** A server that has skipped a truncated part of the log copies that part's catalogs from a peer, newest first. Its state depended only on its
replicas. Here they took 0.7 s, and the catalogs 2.4 s.

**Fix.** The server is `recovering` while a hold or a lease has a position whose catalog it lacks, and until a checkpoint lists the copied file. Positions
that every peer has denied having do not count, since nothing can bring them back. The metric `copying_catalogs` has the same condition, and `sidedb node drain`
and `remove` of a running page server wait while another one reports it, if the cluster has a hold.

Reporting the server's replicas as incomplete would also make a drain wait for the catalogs. But a dead peer and an expired lease could then make all
replicas of the cluster incomplete, and stop the repair of that peer's shards.

**Cost.** A server stays `recovering` while a needed catalog is on no peer that answers, and another peer is down. It still serves reads and copies.
Drains of running servers then wait too, until that peer returns or is removed.

**Test.** `CatalogRepairTest` and `test_a_server_is_not_removed_while_another_is_copying_held_catalogs`.
