# A replica that had lost a snapshot's history counted as complete

**Found by.** A model tester of restarts.

**Symptom.** After a partition had healed and `status` was clean, one kill ended open snapshots with `72000`.

**Cause.** The leases expired on the server that was cut off, so it collected their versions, and nothing copied them
back.

**Fix.** A server that lacks leased positions asks its peers. If one has strictly more of them, the replica counts as
damaged and is copied from it. A snapshot that no server has any more causes no copy.

**Failed attempt.** The first version also copied for a lease that every server had refused, as after an expired
`SET sidedb.snapshot_lsn`. A model tester of the fix found that. The peer must now have accepted the lease, so a server
that has itself lost it once is no source (`LeaseThatEveryServerRefusesCausesNoCopy`).

That tester also found that an idle server did not copy the snapshot's catalog, and kept the versions between the
renewed lease and its horizon. Both are fixed (`IdleServerCopiesTheCatalog...`).

**Costs and limits.** The whole shard is copied. `status` shows it from about half a second after the lease is renewed.

**Tests.** `ServerOnWhichTheLeaseExpiredCopiesItsHistoryFromAPeer`.
