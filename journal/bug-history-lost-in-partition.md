# A replica that had lost a snapshot's history counted as complete

**Found by.** A model tester of restarts.

**Symptom.** After a partition had healed and `status` was clean, one kill ended open snapshots with `72000`.

**Cause.** The leases expired on the server that was cut off, so it collected their versions, and nothing copied them
back.

**Fix.** A server that lacks leased positions asks its peers. If one has strictly more of them, the replica counts as
damaged and is copied from it. A snapshot that no server has any more causes no copy.

**Costs and limits.** The whole shard is copied. `status` shows it from about half a second after the lease is renewed.

**Tests.** `ServerOnWhichTheLeaseExpiredCopiesItsHistoryFromAPeer`.
