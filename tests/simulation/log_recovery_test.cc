// Log nodes that lag, or whose disks are lost, old, damaged, failing or full. Durations are virtual time.
#include "runtime/file_system.h"
#include "simulation/log_test_fixture.h"

namespace sidedb {
namespace {

using LogRecoveryTest = LogScenarioTest;
SIDEDB_INSTANTIATE_LOG_SCENARIOS(LogRecoveryTest);
// With these seeds, the routed tail of ReaderGetsADamagedEntryFromAnotherNode reaches a damaged entry ahead of a
// reader.
INSTANTIATE_TEST_SUITE_P(RoutedTailSeeds, LogRecoveryTest, testing::Values(4100010, 4100046),
                         testing::PrintToStringParamName());

TEST_P(LogRecoveryTest, PausedNodeDelaysNoCommitAndCatchesUpFromACheckpoint) {
  LogCluster& cluster = start_cluster();
  const uint64_t paused_lsn = cluster.get_metric(0, "flush_lsn");
  cluster.get_log_node(0).pause();
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(cluster.wait_for_commit(30ms));
  const uint64_t start_lsn = cluster.get_metric(1, "start_lsn");
  ASSERT_GT(start_lsn, paused_lsn + 100'000);
  cluster.get_log_node(0).resume();
  cluster.run_for(1s);
  EXPECT_GE(cluster.get_metric(0, "start_lsn"), start_lsn);
  cluster.get_log_node(1).kill();
  EXPECT_TRUE(cluster.wait_for_commit(100ms));
}

// The log grows by 10 MB/s, which is two extents per round trip.
TEST(LogCatchUpTest, DistantNodeCatchesUpFromThePeersDisksBesideWrites) {
  LogCluster cluster(1, {.reader_count = 1, .log_file_bytes = uint64_t{8} << 20});
  ASSERT_TRUE(cluster.wait_for_commit());
  cluster.get_log_node(0).kill();
  cluster.workload = {.is_truncating = false, .maximum_append_interval = 100ms, .large_record_probability = 1};
  ASSERT_TRUE(cluster.run_until([&] { return cluster.checker.get_acknowledged_lsn().value > 20'000'000; }));
  cluster.simulation.get_network().delay_host("log-0", 100ms);
  cluster.get_log_node(0).start();
  ASSERT_TRUE(cluster.wait_until_active(0, 2s));
  cluster.heal_and_verify();
}

// Each record has a block of its own, so a range of LSNs takes more extents than a peer reads for one request.
TEST(LogCatchUpTest, NodeCatchesUpFromALogOfSmallWrites) {
  LogCluster cluster(1, {.reader_count = 1});
  ASSERT_TRUE(cluster.wait_for_commit());
  cluster.get_log_node(0).kill();
  cluster.workload.is_truncating = false;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.checker.get_acknowledged_lsn().value > 2'500'000; }, 60s));
  cluster.get_log_node(0).start();
  ASSERT_TRUE(cluster.wait_until_active(0, 2s));
  cluster.heal_and_verify();
}

TEST_P(LogRecoveryTest, NewPrimaryCommitsWithAVoterThatLags) {
  LogCluster& cluster = start_cluster();
  isolate_log_node(0);
  cluster.run_for(3s);
  get_machine("primary").kill();
  cluster.get_log_node(1).kill();
  heal_network();
  EXPECT_TRUE(cluster.wait_for_commit(5s));
}

TEST_P(LogRecoveryTest, EmptyNodeStaysOutOfQuorumsUntilBothPeersRespond) {
  LogCluster& cluster = start_cluster();
  cluster.get_log_node(2).kill();
  cluster.run_for(1s);
  cluster.get_log_node(1).kill();
  restart_with_disk(0, {});
  cluster.get_log_node(2).start();
  EXPECT_FALSE(cluster.wait_for_commit(10s));
  EXPECT_TRUE(cluster.get_state(0)->is_recovering);
  EXPECT_FALSE(cluster.run_reader([](LogReader& reader) { return reader.read_latest_lsn(1s); }));
}

// neondatabase/neon#12778
TEST_P(LogRecoveryTest, RebuildChoosesTheLogByItsLastTermNotByTheCurrentTerm) {
  LogCluster& cluster = start_cluster();
  for (SimulatedMachine* machine : cluster.list_machines()) cluster.block_links(*machine, cluster.get_log_node(2));
  cluster.run_for(2s);
  kill_writers();
  ASSERT_TRUE(cluster.call_log_node(2, RequestVote{Term(9)})->is_granted);
  cluster.get_log_node(0).kill();
  heal_network();
  cluster.block_links(cluster.get_log_node(1), cluster.get_log_node(2));
  restart_with_disk(0, {});
  ASSERT_TRUE(cluster.wait_until_active(0));
  EXPECT_GE(cluster.get_metric(0, "flush_lsn"), cluster.checker.get_acknowledged_lsn().value);
  EXPECT_EQ(cluster.get_metric(0, "term"), 9);
}

TEST_P(LogRecoveryTest, TwoOfThreeRestartAfterAPowerLoss) {
  LogCluster& cluster = start_cluster();
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).cut_power();
  for (SimulatedMachine* machine : cluster.list_machines()) {
    if (machine != &cluster.get_log_node(1)) machine->start();
  }
  EXPECT_TRUE(cluster.wait_for_commit(10s));
}

TEST_P(LogRecoveryTest, SnapshotIsNotTrustedIfAPeerRemembersALaterAcknowledgment) {
  LogCluster& cluster = start_cluster();
  const SimulatedDisk::Image old_image = cluster.get_log_node(0).get_disk().copy_image();
  // Node 2 hears heartbeats but stores no more entries, so only node 1 shares node 0's acknowledged records.
  cluster.get_log_node(2).get_disk().set_capacity(cluster.get_log_node(2).get_disk().get_used_bytes() + 20'000);
  cluster.workload.is_truncating = false;
  cluster.run_for(8s);
  ASSERT_LT(cluster.get_metric(2, "flush_lsn"), cluster.checker.get_acknowledged_lsn().value);
  kill_writers();
  cluster.get_log_node(1).kill();
  restart_with_snapshot(0, old_image);
  EXPECT_FALSE(cluster.wait_until_active(0, 10s));
  EXPECT_FALSE(cluster.get_state(0)->is_intact);
}

TEST_P(LogRecoveryTest, SnapshotIsNotTrustedIfAPeerRemembersALaterIncarnation) {
  LogCluster& cluster = start_cluster();
  kill_writers();
  cluster.run_for(1s);
  const SimulatedDisk::Image old_image = cluster.get_log_node(0).get_disk().copy_image();
  restart_with_snapshot(0, old_image);
  ASSERT_TRUE(cluster.wait_until_active(0));
  cluster.get_log_node(1).kill();
  restart_with_snapshot(0, old_image);
  EXPECT_FALSE(cluster.wait_until_active(0, 10s));
}

// neondatabase/neon#9685
TEST_P(LogRecoveryTest, PowerLossAtAnyStepOfATruncationRevivesNoEntry) {
  LogCluster& cluster = start_cluster();
  for (uint64_t operation_count = 1; operation_count <= 10; ++operation_count) {
    // The primary leaves a tail on node 0 that its successor replaces.
    SimulatedMachine& old_primary = cluster.get_primary();
    isolate_writer_with_first_log_node(old_primary);
    ASSERT_TRUE(cluster.run_until([&] { return &cluster.get_primary() != &old_primary; }));
    old_primary.cut_power();
    ASSERT_GT(cluster.get_state(0)->flushed.lsn, cluster.get_state(0)->committed.lsn);
    cluster.get_log_node(0).cut_power_after_disk_operations(operation_count);
    heal_network();
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_log_node(0).is_running(); }));
    cluster.run_for(10ms);
    cluster.get_log_node(0).start();
    old_primary.start();
    ASSERT_TRUE(cluster.wait_until_active(0));
    // The primary's calls that the power loss left unanswered must time out before it streams to node 0 again.
    cluster.run_for(4s);
  }
}

// Corrupts the first entry of a block in the node's log file with file_index.
void corrupt_entry(SimulatedMachine& log_node, int file_index, size_t block_index = 0) {
  const SimulatedDisk::Image image = log_node.get_disk().copy_image();
  log_node.get_disk().corrupt_byte(std::next(image.lower_bound("/data/log-"), file_index)->first,
                                   block_index * kBlockSize + 50);
}

TEST_P(LogRecoveryTest, ScrubbersRepairEntriesThatNobodyReadsOneNodeAtATime) {
  LogCluster& cluster = start_cluster({.scrub_interval_ms = 10'000});
  cluster.workload.is_truncating = false;
  cluster.run_for(6s);
  const LogNodeState initial_state = *cluster.get_state(2);
  // The partition postpones the repairs until every scrubber has found its entry.
  for (int index = 0; index < 3; ++index) {
    cluster.block_links(cluster.get_log_node(index), cluster.get_log_node((index + 1) % 3));
    corrupt_entry(cluster.get_log_node(index), 2 + 4 * index);
  }
  cluster.run_for(10s);
  // After a common pause, all nodes poll their peers at the same time.
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).pause();
  heal_network();
  cluster.run_for(2s);
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).resume();
  cluster.run_for(5s);
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster.wait_until_active(index));
    EXPECT_GT(cluster.get_state(index)->get_incarnation(index), initial_state.get_incarnation(index));
    EXPECT_FALSE(cluster.get_state(index)->has_damaged_entry);
  }
}

TEST_P(LogRecoveryTest, ReaderGetsADamagedEntryFromAnotherNode) {
  LogCluster& cluster = start_cluster();
  cluster.workload.is_truncating = false;
  cluster.run_for(15s);            // until the first files are no longer in memory
  cluster.get_log_node(2).kill();  // prevents the repair
  for (int i = 0; i < 6; ++i) corrupt_entry(cluster.get_log_node(i % 2), 2 + 4 * i);
  const Lsn end_lsn = cluster.checker.get_acknowledged_lsn();
  const auto read_log = [&](LogReader& reader) -> Task<Result<Lsn>> {
    reader.set_filter({{MapId(1), {}}});
    SIDEDB_CO_ASSIGN(const auto checkpoint, co_await reader.read_checkpoint(1s));
    Lsn lsn = checkpoint.first;
    for (const TimePoint deadline = get_monotonic_time() + 1s; lsn < end_lsn && get_monotonic_time() < deadline;) {
      SIDEDB_CO_ASSIGN(const LogBatch batch, co_await reader.read_batch(lsn));
      lsn = batch.end_lsn;
    }
    co_return lsn;
  };
  // Each reader starts at a random node.
  for (int round = 0; round < 10; ++round) EXPECT_GE(*cluster.run_reader(read_log), end_lsn);
  EXPECT_TRUE(cluster.get_state(0)->has_damaged_entry && cluster.get_state(1)->has_damaged_entry);
}

TEST_P(LogRecoveryTest, DamagedEntryIsRepairedFromPeers) {
  LogCluster& cluster = start_cluster();
  cluster.workload.is_truncating = false;
  cluster.run_for(6s);
  // The repair keeps a part of the file, unless the damage is in its first block.
  corrupt_entry(cluster.get_log_node(0), 2, /*block_index=*/2);
  const uint64_t incarnation = cluster.get_state(0)->get_incarnation(0);
  // The verification reads every node's whole log, and succeeds only after the repair.
  cluster.heal_and_verify();
  EXPECT_GT(cluster.get_state(0)->get_incarnation(0), incarnation);
}

TEST_P(LogRecoveryTest, FailedFsyncEndsTheNodeAndItsLastWriteIsRepeated) {
  LogCluster& cluster = start_cluster({.log_node_count = 1, .log_file_bytes = uint64_t{8} << 20});
  SimulatedMachine& log_node = cluster.get_log_node(0);
  cluster.workload.is_truncating = false;
  log_node.get_disk().fail_next_sync();
  ASSERT_TRUE(cluster.run_until([&] { return !log_node.is_running(); }, 1s));
  cluster.run_for(10ms);
  log_node.start();
  ASSERT_TRUE(cluster.wait_for_commit());
  kill_writers();  // the primary would send the entries again
  log_node.cut_power();
}

TEST_P(LogRecoveryTest, FullDisksStopCommitsUntilTheLogIsTruncated) {
  LogCluster& cluster = start_cluster();
  cluster.workload.is_truncating = false;
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).get_disk().set_capacity(uint64_t{2} << 20);
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.wait_for_commit(3s));
  cluster.workload.is_truncating = true;
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(cluster.wait_for_commit(3s));
  for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(cluster.get_log_node(index).is_running());
}

TEST_P(LogRecoveryTest, BusyLogRecyclesTheFilesOfALargeTruncationAndIdleLogRemovesThem) {
  LogCluster& cluster = start_cluster();
  const auto count_files = [&] {
    return cluster.get_log_node(0).get_disk().get_used_bytes("/data/log-") / LogClusterOptions().log_file_bytes;
  };
  cluster.workload.is_truncating = false;
  ASSERT_TRUE(cluster.run_until([&] { return count_files() >= 14; }));
  cluster.workload.is_truncating = true;
  const uint64_t commit_lsn = cluster.get_metric(0, "commit_lsn");
  cluster.run_for(1s);
  ASSERT_GT(cluster.get_metric(0, "start_lsn"), commit_lsn / 10 * 9);
  EXPECT_GE(count_files(), 12);
  cluster.workload.is_appending = false;
  cluster.run_for(11s);
  EXPECT_LE(count_files(), 6);
  // The flush mark lists no removed file, so the node proves its log without a peer that could supply it.
  cluster.get_log_node(1).kill();
  cluster.get_log_node(0).cut_power();
  cluster.get_log_node(0).start();
  EXPECT_TRUE(cluster.wait_until_active(0));
}

// A node that has not finished its first start cannot be told from one that has lost its disk, so it does not help to
// rebuild a peer.
TEST(LogFirstStartTest, OneLostDiskIsRebuiltWhereverAPeersFirstStartWasInterrupted) {
  for (uint64_t operation_count = 1; operation_count <= 40 && !HasFailure(); ++operation_count) {
    SCOPED_TRACE(operation_count);
    LogCluster cluster(operation_count);
    cluster.get_log_node(2).cut_power_after_disk_operations(operation_count);
    cluster.run_for(2s);
    cluster.get_log_node(0).cut_power();
    cluster.get_log_node(0).get_disk().restore_image({});
    cluster.heal_and_verify();
  }
}

TEST(LogMajorityLossTest, NoCommitFollowsTheLossOfTwoOfThreeDisks) {
  LogCluster cluster(1);
  ASSERT_TRUE(cluster.wait_for_commit());
  cluster.get_log_node(2).kill();
  cluster.run_for(1s);
  for (SimulatedMachine* machine : cluster.list_machines()) machine->cut_power();
  for (const size_t index : {0, 1}) cluster.get_log_node(index).get_disk().restore_image({});
  for (SimulatedMachine* machine : cluster.list_machines()) machine->start();
  EXPECT_FALSE(cluster.wait_for_commit());
  for (const size_t index : {0, 1}) EXPECT_TRUE(cluster.get_state(index)->is_recovering);
}

}  // namespace
}  // namespace sidedb
