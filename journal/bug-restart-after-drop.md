# A restart soon after a drop lost another table

**Found by.** A model tester of restarts.

**Symptom.** Page servers that restarted within seconds of a `DROP TABLE` lost a later load, or a table that had moved
to them, on every replica. A snapshot of the dropped table failed with `72000`.

**Cause.** The primary truncated the log past servers that had no shard in the catalog, although their dropped replicas
still needed it. A server that found its oldest position truncated then discarded all its replicas, and replayed a
publish whose manifest it had deleted.

**Fix.** Two independent changes. Every page server holds the log, with or without a shard. A gap in the log makes only
the replicas that need it incomplete, and they keep their files until the copy is complete. The audit of all deletions
found one more: the objects of a published load that a server could not adopt were deleted at once. They now stay until
its replicas are complete.

**Costs and limits.** A server without a shard stops holding the log after `page_server_timeout_ms` of silence, or
beyond `log_retention_limit_bytes`. Only snapshots of dropped tables depend on it.

**Tests.** `tests/cluster/test_page_server_restarts.py` (also after `TRUNCATE`),
`LogGapThatOnlyADroppedReplicaNeedsLosesNoOtherReplica`, and
`ServersThatHadOnlyDroppedReplicasKeepALaterLoadAcrossAPowerLoss` in the cluster simulation.
