# The night's loaded period left out most merges

**Found by** a model tester of the benchmark, on 405b6710. In four nights of four, `deferred_merged_bytes` was 57-82% of all merged bytes, although
`docs/benchmarks.md` said that the loaded period includes the merges. The ratio was thus measured without most of the merges' work.

**Cause.** The benchmark waited for the queries from before the last publish, and then for `pending_load_compactions` to be 0. A page server leaves a merge out of that
metric while a read lease defers it that is older than 30 s. A scan worker's lease outlasts its query until the next renewal, so the metric was still 0 when it was first polled.

**Fix.** The benchmark also waits until each server's `history_horizon_lsn` has passed the last publish. A horizon from before the first idle period is not waited for: it belongs to
another client's snapshot, such as that of `run_night.py --pin-snapshot`. A wait of one lease duration would have been simpler, but depends on timing.

**Test.** `test_loaded_period_includes_the_merges_that_an_old_read_lease_defers` in `tests/cluster/test_benchmark.py` holds a snapshot across the publish. Without the fix, the night ends meanwhile.
