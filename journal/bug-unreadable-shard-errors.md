# Scans of unreadable shards waited too long, or failed too widely

**Found by.** Model testers of scans and of the storage tier.

**Symptom.** A scan waited minutes for paused replicas. A block that was corrupt on both replicas failed scans of other
keys, and reads got the internal SQLSTATE `SD005`.

**Cause.** A bulk request has a timeout of 120 s. A scan verifies whole stripes. A server reports damage as `SD005`, so
that the client tries another.

**Fix.** A server that has not answered a bulk request for 5 s is probed, and the attempt fails if the probe takes 5 s
too; a shorter timeout would fail the scans that are merely queued. A batch that meets damage is repeated from the row
blocks of its range. If every replica reports damage, the client returns `XX001`.

**Second attempt.** At first the 30 s of retries started once the silence was noticed, so a scan of paused replicas failed after
45 s. They now count from the request's start or its last answered probe, and the probes of a retry end at that deadline.
The final error names a server that failed; before, it could come from one that never had the shard.

**Costs and limits.** The primary's reads of paused replicas also give up 10 s earlier. A request is retried for at least 5 s, since
its own process may have been paused.

**Tests.** `PageClientTest`, `CorruptRowBlockFailsNoScanOfOtherKeysInItsStripe`.
