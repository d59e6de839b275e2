// What a restarted log node can prove about its disk, and what it does when it cannot. Durations are virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/election_number.h"
#include "log_node/acceptor.h"
#include "log_node/log_directory.h"
#include "simulation/log_damage.h"
#include "simulation/log_test_fixture.h"

namespace sidedb {
namespace {

using testing::HasSubstr;

constexpr std::array kTailDamages{TailDamage::kFlippedByte,  TailDamage::kUnreadableBlock, TailDamage::kDeletedFile,
                                  TailDamage::kDeletedFiles, TailDamage::kTruncatedFile,   TailDamage::kZeroedWrite};

// Returns just after a commit that only the first majority of log nodes has, with every machine stopped by stop.
void commit_on_bare_majority(LogCluster& cluster, void (SimulatedMachine::*stop)()) {
  const size_t node_count = cluster.get_log_node_count();
  for (size_t index = node_count / 2 + 1; index < node_count; ++index) cluster.get_log_node(index).kill();
  cluster.workload.is_appending = true;
  ASSERT_TRUE(cluster.wait_for_commit());
  for (SimulatedMachine* machine : cluster.list_machines()) (machine->*stop)();
}

// As commit_on_bare_majority(), but only the log nodes stop, so the primary and the standby can report.
void stop_log_nodes_after_commit(LogCluster& cluster, void (SimulatedMachine::*stop)()) {
  const size_t node_count = cluster.get_log_node_count();
  for (size_t index = node_count / 2 + 1; index < node_count; ++index) cluster.get_log_node(index).kill();
  ASSERT_TRUE(cluster.wait_for_commit());
  for (size_t index = 0; index < node_count; ++index) (cluster.get_log_node(index).*stop)();
}

// Starts everything except the peers with which node 0 formed that majority.
void start_without_late_peers(LogCluster& cluster) {
  std::set<const SimulatedMachine*> late_peers;
  for (size_t index = 1; index <= cluster.get_log_node_count() / 2; ++index) {
    late_peers.insert(&cluster.get_log_node(index));
  }
  for (SimulatedMachine* machine : cluster.list_machines()) {
    if (!late_peers.contains(machine)) machine->start();
  }
}

RecoveryWait get_wait(LogCluster& cluster, size_t node_index) {
  return cluster.call_log_node(node_index, GetNodeStatus{})->wait.value_or(RecoveryWait());
}

void expect_wait_for_late_peers(LogCluster& cluster) {
  start_without_late_peers(cluster);
  EXPECT_FALSE(cluster.wait_for_commit(20s));
  EXPECT_THAT(get_wait(cluster, 0).awaited_nodes, testing::Contains("log-1"));
  // The verdict outlasts the evidence, which the node has overwritten by now.
  cluster.get_log_node(0).cut_power();
  cluster.get_log_node(0).start();
  EXPECT_FALSE(cluster.wait_for_commit(5s));
  cluster.heal_and_verify();
}

TEST(LogProofTest, NodeWithADamagedLastWriteWaitsForThePeersThatHaveIt) {
  uint64_t seed = 0;
  for (const size_t node_count : {3, 5}) {
    for (const TailDamage damage : kTailDamages) {
      for (const auto stop : {&SimulatedMachine::kill, &SimulatedMachine::cut_power}) {
        if (damage == TailDamage::kZeroedWrite && stop == &SimulatedMachine::cut_power) continue;
        LogCluster cluster(++seed, {.log_node_count = node_count});
        SCOPED_TRACE(seed);
        cluster.run_for(2s);
        commit_on_bare_majority(cluster, stop);
        damage_last_write(cluster.get_log_node(0).get_disk(), "/data", damage);
        cluster.get_log_node(0).start();
        cluster.run_for(200ms);
        const LogNodeState state = *cluster.get_state(0);
        EXPECT_TRUE(!state.is_intact || state.has_uncertain_tail);
        expect_wait_for_late_peers(cluster);
      }
    }
  }
}

TEST(LogProofTest, NodeThatHasLostAnAcknowledgedWriteIsNotProvenWithoutIt) {
  // The last round restores a snapshot instead.
  for (size_t round = 0; round <= kTailDamages.size(); ++round) {
    SCOPED_TRACE(round);
    LogCluster cluster(round + 1);
    cluster.run_for(2s);
    SimulatedDisk& disk = cluster.get_log_node(0).get_disk();
    const SimulatedDisk::Image old_image = disk.copy_image();
    stop_log_nodes_after_commit(cluster, &SimulatedMachine::kill);
    const Lsn acknowledged_lsn = cluster.checker.get_acknowledged_lsn();
    if (round < kTailDamages.size()) {
      damage_last_write(disk, "/data", kTailDamages[round]);
    } else {
      disk.restore_snapshot(old_image);
    }
    start_without_late_peers(cluster);
    if (cluster.wait_until_active(0, 5s)) {
      EXPECT_GE(cluster.get_state(0)->flushed.lsn, acknowledged_lsn);
    }
    cluster.get_primary().kill();
    cluster.run_for(5s);
    cluster.heal_and_verify();
  }
}

TEST(LogProofTest, TruncationOfAWriteThatExtendedItsFileIsNoticedAfterAPowerLoss) {
  constexpr uint64_t kEntryBytes = 64 << 10;
  NodeConfig config;
  config.data_directory = "/data";
  config.settings.log_file_bytes = kEntryBytes;
  const auto skip_entry = [](ScannedEntry, const std::shared_ptr<const LogFile>&) {};
  // The seed decides which unsynced writes survive.
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Simulation simulation(seed);
    SimulatedMachine& machine = simulation.add_machine("log");
    ASSERT_TRUE(simulation.run_task(machine, [&]() -> Task<Status> {
      LogDirectory directory(config);
      SIDEDB_CO_TRY(directory.open_files(skip_entry));
      SIDEDB_CO_TRY(co_await directory.maintain_files(0));
      for (const uint64_t start : {uint64_t{0}, kEntryBytes}) {
        const LogEntry entry{Term(1), Term(1), Lsn(start), Lsn(start + kEntryBytes), std::string(kEntryBytes, 'r')};
        SIDEDB_CO_TRY(directory.write_entries({std::make_shared<LogEntry>(entry)}));
      }
      co_return Ok{};
    }));
    machine.cut_power();
    damage_last_write(machine.get_disk(), config.data_directory, TailDamage::kTruncatedFile);
    machine.start();
    const auto evidence = simulation.run_task(machine, [&]() -> Task<Result<LogDirectory::WriteEvidence>> {
      co_return LogDirectory(config).open_files(skip_entry);
    });
    ASSERT_TRUE(evidence && evidence->mark);
    EXPECT_TRUE(evidence->lacks_file || evidence->mark->position.lsn == Lsn(2 * kEntryBytes)) << "seed " << seed;
  }
}

TEST(LogProofTest, RestoredCopyOfADirectoryWaitsForThePeers) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).cut_power();
  const SimulatedDisk::Image old_image = cluster.get_log_node(0).get_disk().copy_image();
  for (SimulatedMachine* machine : cluster.list_machines()) {
    if (machine != &cluster.get_log_node(2)) machine->start();
  }
  commit_on_bare_majority(cluster, &SimulatedMachine::kill);
  cluster.get_log_node(0).get_disk().restore_image(old_image);
  expect_wait_for_late_peers(cluster);
}

TEST(LogProofTest, VolumeSnapshotWaitsForThePeersIfNoPrimaryHasKeptRunning) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  cluster.get_log_node(2).kill();
  const SimulatedDisk::Image old_image = cluster.get_log_node(0).get_disk().copy_image();
  commit_on_bare_majority(cluster, &SimulatedMachine::kill);
  cluster.get_log_node(0).get_disk().restore_snapshot(old_image);
  expect_wait_for_late_peers(cluster);
}

// For log-0, log-1 and the new candidates, this equals a failure of log-2 followed by plain restarts.
TEST(LogProofTest, PeerThatHasKeptRunningDoesNotProveASnapshot) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  const SimulatedDisk::Image old_image = cluster.get_log_node(0).get_disk().copy_image();
  cluster.simulation.isolate_machine("log-1");
  cluster.run_for(100ms);
  ASSERT_TRUE(cluster.wait_for_commit());
  for (SimulatedMachine* machine : cluster.list_machines()) {
    if (machine != &cluster.get_log_node(1)) machine->cut_power();
  }
  cluster.get_log_node(0).get_disk().restore_snapshot(old_image);
  cluster.simulation.get_network().heal();
  for (SimulatedMachine* machine : cluster.list_machines()) {
    if (machine != &cluster.get_log_node(2)) machine->start();
  }
  EXPECT_FALSE(cluster.wait_for_commit(20s));
  EXPECT_THAT(get_wait(cluster, 0).awaited_nodes, testing::ElementsAre("log-2"));
  cluster.heal_and_verify();
}

TEST(LogProofTest, DeposedPrimaryDoesNotProveASnapshotOfItsTerm) {
  for (const bool restarts_standby : {false, true}) {
    LogCluster cluster(1);
    cluster.run_for(2s);
    SimulatedMachine& standby = cluster.simulation.get_machine("standby");
    SimulatedMachine& primary = cluster.simulation.get_machine("primary");
    primary.pause();
    cluster.run_for(100ms);
    cluster.get_log_node(2).kill();
    const SimulatedDisk::Image old_image = cluster.get_log_node(0).get_disk().copy_image();
    stop_log_nodes_after_commit(cluster, &SimulatedMachine::kill);
    standby.kill();
    cluster.get_log_node(0).get_disk().restore_snapshot(old_image);
    for (const size_t index : {0, 2}) cluster.get_log_node(index).start();
    if (restarts_standby) standby.start();
    primary.resume();
    EXPECT_FALSE(cluster.wait_for_commit(10s));
    cluster.heal_and_verify();
  }
}

TEST(LogProofTest, DeposedPrimaryReportsToARestartedNodeBeforeItsOwnRestart) {
  for (const bool resumes_first : {false, true}) {
    LogCluster cluster(1);
    cluster.run_for(2s);
    cluster.get_log_node(2).kill();
    SimulatedMachine& primary = cluster.simulation.get_machine("primary");
    primary.pause();
    cluster.run_for(100ms);
    ASSERT_TRUE(cluster.wait_for_commit());
    cluster.get_log_node(0).kill();
    if (!resumes_first) cluster.get_log_node(0).start();
    cluster.run_for(500ms);
    primary.resume();
    cluster.run_for(500ms);
    if (resumes_first) cluster.get_log_node(0).start();
    EXPECT_TRUE(cluster.wait_for_commit(10s));
    cluster.heal_and_verify();
  }
}

TEST(LogProofTest, DeposedPrimaryRestartsIfTheOnlyNodeThatItReachesFollowsALaterOne) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  SimulatedMachine& primary = cluster.simulation.get_machine("primary");
  ASSERT_EQ(cluster.checker.writers.size(), 1);
  for (const size_t index : {1, 2}) cluster.block_links(primary, cluster.get_log_node(index));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.checker.writers.size() == 2; }));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.checker.writers.size() == 1; }, 6s));
  cluster.heal_and_verify();
}

TEST(LogProofTest, CandidatesProveANodeThatRestartsDuringAnElection) {
  // The node stops at its vote, or while the winner waits for the page server before its first record.
  for (const bool is_election_won : {false, true}) {
    LogCluster cluster(1);
    cluster.run_for(2s);
    cluster.get_log_node(2).kill();
    cluster.workload.is_appending = false;
    cluster.run_for(300ms);
    const Term term = cluster.get_state(0)->term;
    SimulatedMachine& primary = cluster.simulation.get_machine("primary");
    primary.pause();
    cluster.simulation.get_machine("page-server").pause();
    while (cluster.get_state(1)->term == term) {
    }
    if (is_election_won) cluster.run_for(100ms);
    cluster.get_log_node(1).kill();
    primary.resume();
    cluster.run_for(5s);
    cluster.get_log_node(1).start();
    cluster.workload.is_appending = true;
    EXPECT_TRUE(cluster.wait_for_commit(10s)) << is_election_won;
    cluster.heal_and_verify();
  }
}

TEST(LogProofTest, ExpectedFailureNodeRestartsIfTheLastRecordsOfATermReachedNoRemainingNode) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  cluster.get_log_node(2).kill();
  const Term term = cluster.get_state(0)->term;
  cluster.simulation.isolate_machine("primary");
  cluster.simulation.isolate_machine("standby");
  cluster.run_for(3s);
  // An election that got only one vote.
  ASSERT_TRUE(cluster.call_log_node(0, RequestVote{make_term(get_election_number(term) + 1, 0)})->is_granted);
  cluster.get_log_node(1).kill();
  cluster.simulation.get_network().heal();
  cluster.run_for(5s);
  cluster.get_log_node(1).start();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.wait_for_commit(10s)), "wait_for_commit");
  cluster.heal_and_verify();
}

TEST(LogProofTest, RunningPrimaryProvesANodeWhoseLastWriteIsUncertain) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  cluster.get_log_node(2).kill();
  SimulatedMachine& log_node = cluster.get_log_node(0);
  log_node.cut_power();
  // This file is a spare one, but it might have received the last write.
  SimulatedDisk::Image image = log_node.get_disk().copy_image();
  image.erase(std::prev(image.end()));
  log_node.get_disk().restore_snapshot(image);
  log_node.start();
  cluster.run_for(50ms);
  ASSERT_TRUE(cluster.get_state(0)->has_uncertain_tail);
  EXPECT_TRUE(cluster.wait_for_commit(10s));
  cluster.heal_and_verify();
}

TEST(LogProofTest, NoDiskIsTrustedIfDisksCanRollBack) {
  LogCluster cluster(1, {.can_disks_roll_back = true});
  cluster.run_for(2s);
  stop_log_nodes_after_commit(cluster, &SimulatedMachine::kill);
  expect_wait_for_late_peers(cluster);
}

TEST(LogProofTest, IntactMajorityRestartsAtOnce) {
  for (const size_t node_count : {1, 3, 5}) {
    LogCluster cluster(node_count, {.log_node_count = node_count});
    cluster.run_for(2s);
    (node_count == 1 ? commit_on_bare_majority : stop_log_nodes_after_commit)(cluster, &SimulatedMachine::kill);
    start_without_late_peers(cluster);
    EXPECT_TRUE(cluster.wait_for_commit(2s));
    cluster.heal_and_verify();
  }
}

TEST(LogProofTest, IntactMajorityKeepsEveryCommitIfAnOperatorRestartsItWithoutAPrimaryThatKeptRunning) {
  for (const auto stop : {&SimulatedMachine::kill, &SimulatedMachine::cut_power}) {
    for (const size_t node_count : {3, 5}) {
      LogCluster cluster(node_count, {.log_node_count = node_count});
      cluster.run_for(2s);
      commit_on_bare_majority(cluster, stop);
      start_without_late_peers(cluster);
      EXPECT_FALSE(cluster.wait_for_commit(5s));
      ASSERT_TRUE(cluster.call_log_node(0, AcceptDataLoss{}));
      for (size_t index = node_count / 2 + 1; index < node_count; ++index) {
        ASSERT_TRUE(cluster.call_log_node(index, AcceptDataLoss{}));
      }
      EXPECT_TRUE(cluster.wait_for_commit(2s));
      cluster.heal_and_verify();
    }
  }
}

TEST(LogProofTest, DamagedLastWriteThatThePresentPeerHasNeedsNoOtherPeer) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  stop_log_nodes_after_commit(cluster, &SimulatedMachine::kill);
  cluster.workload.is_appending = false;
  for (size_t index = 0; index < 2; ++index) cluster.get_log_node(index).start();
  ASSERT_TRUE(cluster.wait_until_active(0) && cluster.wait_until_active(1));
  cluster.get_log_node(0).kill();
  damage_last_write(cluster.get_log_node(0).get_disk(), "/data", TailDamage::kFlippedByte);
  cluster.get_log_node(0).start();
  EXPECT_TRUE(cluster.wait_until_active(0, 2s));
  cluster.heal_and_verify();
}

TEST(LogProofTest, UnreadableBlockInAnyFileIsRepairedFromPeers) {
  LogCluster cluster(1);
  cluster.run_for(5s);
  SimulatedMachine& log_node = cluster.get_log_node(0);
  for (const std::string prefix : {"/data/checkpoint", "/data/control", "/data/flush-mark", "/data/log-"}) {
    log_node.cut_power();
    const std::string path = log_node.get_disk().copy_image().lower_bound(prefix)->first;
    ASSERT_TRUE(path.starts_with(prefix));
    log_node.get_disk().make_unreadable(path, 0);
    log_node.start();
    ASSERT_TRUE(cluster.wait_until_active(0, 5s)) << path;
  }
  cluster.heal_and_verify();
}

TEST(LogProofTest, DirectoryOfALaterReleaseIsRefusedUnchanged) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  SimulatedMachine& log_node = cluster.get_log_node(0);
  log_node.kill();
  const auto files = log_node.get_disk().create_file_system([] { return true; });
  // The releases of version 1 exit at this error.
  EXPECT_TRUE(read_metadata_file(*files, "/data/control", 1).has_error(ErrorCode::kFeatureNotSupported));
  std::string payload = *read_metadata_file(*files, "/data/control", 2);
  payload.front() = boost::pfr::tuple_size_v<AcceptorRecord> + 1;  // the field count
  ASSERT_TRUE(write_metadata_file(*files, "/data/control", 2, payload + '\0'));
  const SimulatedDisk::Image image = log_node.get_disk().copy_image();
  log_node.start();
  cluster.run_for(2s);
  EXPECT_FALSE(log_node.is_running());
  EXPECT_TRUE(log_node.get_disk().copy_image() == image);
}

// Reports no location_hash, and the incarnations that an upgrade discards.
struct EarlierReleaseNode : Node {
  explicit EarlierReleaseNode(const Address& address) {
    server.add_handler<GetLogNodeState>([](GetLogNodeState) -> Task<Result<LogNodeState>> {
      co_return LogNodeState{.is_recovering = true, .incarnations = std::vector<uint64_t>(3, uint64_t{100} << 32)};
    });
    SIDEDB_CHECK(server.listen(address));
  }

  RpcServer server;
};

TEST(LogProofTest, PeerOfAnEarlierReleaseIsAwaitedAndShowsNoRollback) {
  LogCluster cluster(1);
  ASSERT_TRUE(cluster.wait_for_commit());
  for (SimulatedMachine* machine : cluster.list_machines()) machine->kill();
  NodeConfig& node = cluster.config.nodes.front();
  node.host = "earlier-release";
  SimulatedMachine& peer = cluster.simulation.add_machine(node.host, [&]() -> Task<Result<std::unique_ptr<Node>>> {
    co_return std::make_unique<EarlierReleaseNode>(node.get_rpc_address());
  });
  for (const size_t index : {1, 2}) cluster.get_log_node(index).start();
  cluster.run_for(2s);
  EXPECT_THAT(get_wait(cluster, 1).reason, HasSubstr("log-0 runs an earlier release"));
  peer.kill();
  node.host = node.name;
  for (SimulatedMachine* machine : cluster.list_machines()) machine->kill();
  for (SimulatedMachine* machine : cluster.list_machines()) machine->start();
  EXPECT_TRUE(cluster.wait_for_commit());
}

TEST(LogProofTest, NodeWithoutPeersWaitsForAnOperatorAfterAnyDamage) {
  for (const TailDamage damage : kTailDamages) {
    LogCluster cluster(1, {.log_node_count = 1});
    cluster.run_for(2s);
    commit_on_bare_majority(cluster, &SimulatedMachine::kill);
    damage_last_write(cluster.get_log_node(0).get_disk(), "/data", damage);
    cluster.get_log_node(0).start();
    EXPECT_FALSE(cluster.wait_until_active(0, 10s));
    EXPECT_THAT(get_wait(cluster, 0).reason, HasSubstr("damaged"));
    ASSERT_TRUE(cluster.call_log_node(0, AcceptDataLoss{}));
    EXPECT_TRUE(cluster.wait_until_active(0, 1s));
    EXPECT_GT(cluster.get_metric(0, "term"), 1'000'000);
  }
}

TEST(LogIdentityTest, DirectoryOfAnotherClusterNeitherVotesNorSpreads) {
  SimulatedDisk::Image foreign_image;
  {
    LogCluster other(2);
    other.run_for(10s);
    foreign_image = other.get_log_node(0).get_disk().copy_image();
  }
  LogCluster cluster(1);
  cluster.run_for(2s);
  SimulatedMachine& log_node = cluster.get_log_node(0);
  log_node.cut_power();
  log_node.get_disk().restore_image(foreign_image);
  log_node.start();
  cluster.run_for(100ms);
  const LogPosition foreign_end = cluster.get_state(0)->end;
  ASSERT_GT(foreign_end, cluster.get_state(1)->end);
  EXPECT_FALSE(cluster.wait_until_active(0, 20s));
  EXPECT_THAT(get_wait(cluster, 0).reason, HasSubstr("another cluster"));
  EXPECT_EQ(cluster.get_state(0)->end, foreign_end);
  EXPECT_TRUE(cluster.wait_for_commit(100ms));

  // An empty node must not take the foreign log either.
  cluster.get_log_node(1).kill();
  const SimulatedDisk::Image image = cluster.get_log_node(1).get_disk().copy_image();
  cluster.get_log_node(1).get_disk().restore_image({});
  cluster.get_log_node(1).start();
  EXPECT_FALSE(cluster.wait_until_active(1, 5s));
  EXPECT_FALSE(cluster.get_state(1)->cluster_id);

  for (const size_t index : {0, 1}) cluster.get_log_node(index).kill();
  cluster.get_log_node(1).get_disk().restore_image(image);
  log_node.get_disk().restore_image({});
  cluster.heal_and_verify();
}

TEST(LogIdentityTest, SurvivingPrimaryAndReadersCannotUseANewLog) {
  LogCluster cluster(1);
  cluster.run_for(2s);
  const ClusterId old_id = cluster.get_state(0)->cluster_id;
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_log_node(index).kill();
    cluster.get_log_node(index).get_disk().restore_image({});
  }
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).start();
  cluster.run_for(10s);
  for (size_t index = 0; index < 3; ++index) {
    const LogNodeState state = *cluster.get_state(index);
    EXPECT_FALSE(state.is_recovering);
    EXPECT_NE(state.cluster_id, old_id);
    EXPECT_EQ(state.cluster_id, cluster.get_state(0)->cluster_id);
    EXPECT_EQ(state.term, Term());
  }
}

TEST(LogIdentityTest, FollowerIsConfirmedOnlyAtAPositionOfThisLog) {
  LogCluster cluster(1);
  cluster.workload.is_truncating = false;
  cluster.run_for(2s);
  const LogNodeState first = *cluster.get_state(0);
  cluster.get_primary().kill();
  cluster.run_for(4s);
  const LogPosition latest = cluster.get_state(0)->committed;
  ASSERT_GT(latest.term, first.committed.term);
  const auto confirm = [&](ClusterId cluster_id, LogPosition position) {
    return cluster.run_reader([&](LogReader& reader) { return reader.confirm_follower({cluster_id, position}, 1s); });
  };
  constexpr ErrorCode kMismatch = ErrorCode::kObjectNotInPrerequisiteState;
  EXPECT_TRUE(confirm(first.cluster_id, first.committed));
  EXPECT_TRUE(confirm({}, {}));
  EXPECT_TRUE(confirm(ClusterId(7), first.committed).has_error(kMismatch));
  EXPECT_TRUE(confirm({}, first.committed).has_error(kMismatch));  // format 1, under a log that is newer
  EXPECT_TRUE(confirm(first.cluster_id, {first.committed.term, latest.lsn}).has_error(kMismatch));
  EXPECT_TRUE(confirm(first.cluster_id, {first.committed.term, Lsn(1 << 30)}).has_error(kMismatch));
  // The same election in a copy of the cluster may have a greater salt.
  EXPECT_TRUE(confirm(first.cluster_id, {Term(latest.term.value + 1), latest.lsn}).has_error(kMismatch));
  EXPECT_FALSE(confirm(first.cluster_id, {latest.term, Lsn(1 << 30)}));
}

}  // namespace
}  // namespace sidedb
