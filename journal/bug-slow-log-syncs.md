# Slow log disks prevented elections and recovery

**Found.** By a model tester of the core. With syncs of 70 ms, two candidates deposed each other for ever. With 300 ms,
restarted log nodes stayed `recovering`.

**Cause.** The time during which a vote excludes the next one began before the vote was synced. Each repeated
announcement of an incarnation was synced again, and timed out again.

**Fix.** That time begins after the sync, and is a third of a lease instead of a tenth. A repeated announcement is
answered without a write.

**Cost.** A split vote delays a failover by 0.3 s instead of 0.1 s.

**Test.** `test_log_nodes_with_slow_syncs_recover_and_elect_a_primary`.
