# Scans of unreadable shards waited too long, or failed too widely

**Found by.** Model testers of scans and of the storage tier.

**Symptom.** A scan waited minutes for paused replicas. A block that was corrupt on both replicas failed scans of other
keys, and reads got the internal SQLSTATE `SD005`.

**Cause.** A bulk request has a timeout of 120 s. A scan verifies whole stripes. A server reports damage as `SD005`, so
that the client tries another.

**Fix.** A server that has not answered a bulk request for 5 s is probed, and the attempt fails if the probe takes 5 s
too; a shorter timeout would fail the scans that are merely queued. A batch that meets damage is repeated from the row
blocks of its range. If every replica reports damage, the client returns `XX001`.

**Costs and limits.** The 30 s of retries start once the silence is noticed, so a scan of paused replicas fails after
about 45 s.

**Tests.** `PageClientTest`, `CorruptRowBlockFailsNoScanOfOtherKeysInItsStripe`.
