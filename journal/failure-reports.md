# Failure reports of other systems

## Problem

Other databases that load files out of band, or separate their log from their pages, have published their bugs. Each one
suggests a test. This page names ours, or says why there is none.

Names in `CamelCase` are GoogleTest cases, and names in `snake_case` are pytest cases on real processes. "Simulation" is
the [cluster simulation](cluster-simulation.md) with random faults.

## Loads

| Report | Scenario | Test |
| --- | --- | --- |
| cockroach#91418 | A paused worker resumes after the abort | `PageServerLoadTest.AbortRemovesAllFilesAndRefusesLateUploads`, `test_a_paused_loader_is_replaced_and_its_late_work_is_collected`, `DirectedFaultsTest.PublishOfAZombieDriverIsRefusedAfterItsLeaseExpires` |
| cockroach#159627 | An abort races the publish | `test_either_the_abort_or_the_publish_wins`; the simulation reaches both outcomes |
| cockroach#165869 | Resuming duplicates flushed rows | `LoadSimulationTest.PublishesExactlyItsRowsUnderRandomFaults`. A load has no checkpoint: tasks are repeated, and the manifest names one attempt of each |
| cockroach#79326 | Uniqueness is not checked | `test_fail_adds_new_keys_and_refuses_existing_ones_among_updates`, `test_fail_refuses_a_key_inserted_after_the_seal`, `test_loaded_keys_are_unique_for_later_inserts`, `RowLayoutTest.RefusesTablesThatALoadCannotCheck` |
| cockroach#36091 | Wide files hurt latency | Latency only: `sidedb bench booking-night` |
| cockroach#52720 | A page is corrupt before its upload | `PageServerLoadTest.RefusesCorruptObjectsAndInvalidRequests` |
| tidb#70588 | Rows appear although an index upload failed | `DirectedFaultsTest.FullPageServerDiskStopsLoadsButNotCommits`; the simulation checks every index replica. One record publishes rows and entries |
| tidb#55808 | A load ends with objects missing | `PageServerLoadTest.PrepareNamesTheTaskOfAnObjectThatNoServerHas`, `LoadSimulationTest.RebuildsObjectsWhoseOnlyHolderHasFailed`, `DirectedFaultsTest.SealedLoadSurvivesTwoDiskLossesWithFullRedundancyBetween` |
| tikv#9496 | A publish is repeated | `PublishTest.RepeatedPublishReturnsTheFirstResult`, `test_a_label_is_not_applied_again_after_a_failover_and_a_restart` |
| tikv#10438 | A lagging replica deletes an upload | `PageServerLoadTest.LaggingServerKeepsTheObjectsUntilItAppliesThePublish`, `test_a_replica_that_is_paused_during_the_publish_keeps_its_uploads` |
| tikv#14745, #14763 | Abandoned uploads leak | `test_the_files_of_a_killed_load_are_deleted`; every simulation ends with no unused file. Neither uses 200 loaders |
| tikv#19891 | A publish races writers | `test_replace_acts_as_one_transaction_among_updates`; simulation |
| tikv#18526 | Admission ignores uploads in progress | `PageServerLoadTest.ConcurrentUploadsLeaveTheReservedDiskSpace` |
| rocksdb#10051 | A pin in the middle of a publish | `PageServerLoadTest.RowsBecomeVisibleAtThePublishLsn`, `test_several_tables_become_visible_at_one_position`; simulation |
| rocksdb#5435 | An upload is not synced | `PageServerLoadTest.PowerLossAtAnyDiskOperationAfterThePublishLosesNothing`; simulation |
| rocksdb#1627 | Caches predate the publish | `PublishTest.CheckedEntriesStayCachedAcrossThePublish`, `PageServerLoadTest.StagedRowsAreReadableUntilShortlyAfterThePublish` |
| rocksdb#12257 | A compaction discards newer data | `StorageModelTest.ReadsMatchTheModel`, `PageServerRandomFaultTest.NoFaultChangesAnAnswer` |
| doris#39018 | The reply of an earlier attempt is accepted | `PageServerLoadTest.PublishAdoptsTheSealedManifestAndRemovesOtherAttempts`, `PublishTest.CheckOfAnEarlierAttemptDoesNotHideAnotherLoad` |
| doris#41309 | A cache miss is read as "empty" | A third of the simulation's seeds have 4 KiB caches. There are no delete bitmaps |
| iceberg#3717 | A publish lands after its timeout | `DirectedFaultsTest.PublishThatOutlastsTheDriversTimeoutsAppliesAtMostOnce` |
| paimon#3074 | A publish between mark and sweep | `PageServerLoadTest.LaggingServerKeepsTheObjectsUntilItAppliesThePublish`. Files are collected only after the log has closed their load |
| phoenix#1265 | A load corrupts the index of a filled table | `test_index_matches_the_table_after_a_refresh`; simulation |
| tarantool#4501 | Stale index entries accumulate | Page servers sweep them ([index-sweep.md](index-sweep.md)): `tests/cluster/test_index_sweep.py`. Until then readers skip them: `SqlSessionTest.StaleIndexEntriesAreSkippedUntilTheLimitIsMet` |
| HBASE-10958 | Recovery skips writes before a publish | `test_a_write_that_was_not_flushed_before_a_publish_survives_a_crash` |
| neon#12026 | A load resumes with other settings | The simulation draws new split and partition sizes for each run of a label. `test_a_killed_driver_leaves_nothing_and_its_label_is_taken_over` |

## Log and page tiers

| Report | Scenario | Test |
| --- | --- | --- |
| neon#12778 | A rebuild chooses its source by the current term | `LogRecoveryTest.RebuildChoosesTheLogByItsLastTermNotByTheCurrentTerm` |
| neon#2048 | A vote with unflushed appends | `LogElectionTest.VoteReportsOnlyADurablePosition` |
| neon#9685 | A truncation fails halfway | `LogRecoveryTest.PowerLossAtAnyStepOfATruncationRevivesNoEntry` |
| neon#10677 | Readers subscribe together | `LogReaderTest.ReadersThatRestartTogetherAtDifferentLsnsMissNoRecord` |
| neon#11219 | A prefetch is labelled too new | `PublishTest.MissInFlightDoesNotFillTheCacheWithTheOldRow`, `EngineModelTest.AgreesWithHistoryInSimulation` |
| neon#12743 | A paused read meets garbage collection | `PageServerReadTest.LeaseKeepsHistoryUntilItExpires`; the simulation pauses scans with and without a lease |
| neon#9055 | Leases across restarts and moves | `PageServerReadTest.RestartKeepsHistoryUntilLeasesCanBeRenewed`, `PageServerRecoveryTest.JoiningReplicaCopiesPinnedHistoryAndTheOldOneIsRemoved`; in the simulation a leased scan must not fail |
| neon#12675 | A frozen page server blocks the primary | `test_a_paused_page_server_neither_stops_commits_nor_retains_the_log`, `DirectedFaultsTest.DeadPageServerWithoutASpareStopsNeitherCommitsNorTruncation` |
| cockroach#82556 | A load saturates the log's disk | Latency only: `sidedb bench booking-night` |
| cockroach#34258 | Many tiny loads slow writers | Latency only. The number of runs is bounded: `PageServerLoadTest.RunCountIsBoundedWhileALeaseDefersMerges` |
| seastar#1430 | Urgent reads queue behind bulk I/O | Latency only: `sidedb bench booking-night` |
| tikv#18081 | A publish pauses or races writers | `PublishTest.OpenReadersAndHoldersOfOtherKeysDoNotDelayIt`; snapshots: simulation |
