# Snapshots lost a dropped index or table whose shard had moved

**Found by.** A model tester saw one historical index scan fail with `SD005` after 30 s. Four scans beside 105 index rebuilds repeated
that 12 times in 2,940 queries, without any fault. A model tester of histories found a second case: after a healed partition,
a pinned scan of a truncated table got `72000` although a live server had its rows.

**Causes.** No catalog shows where a dropped shard is now, so the reader asks all servers once a former holder reports the map as
dropped. A server recognized that by the last object id, but the maps that loaders build for DDL have ids of another range.
And a former holder that had missed the lease answered `72000`, which the reader took as final. The same tester found that
index scans did not ask the other servers once the former holders were gone.

**Fix.** A server compares the id with the last one of its range. A server without the replica never ends the search, and
all requests of scans extend it after a server's failure.

**Status.** That tester also saw a clean `status` for a second after a restart, although a pinned dropped shard had one copy. Leases are not stored,
so a restarted server now reports its dropped replicas as pinned for `read_lease_ms`. They may be copied needlessly in that time.

**Cost.** While a page server is down, a read of a dropped table at an expired snapshot can take 30 s to fail.

**Tests.** `test_snapshot_of_a_table_that_loaders_rewrote_survives_a_move_and_a_drop`,
`FormerHolderThatMissedALeaseDoesNotFailTheScanOfADroppedTable`, `DroppedReplicaCountsAsPinnedWhileLeasesAreUnknown`.
