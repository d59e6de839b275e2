// Elections, leases and fencing. Durations are virtual time.
#include "catalog/log_record.h"
#include "common/election_number.h"
#include "log_client/configuration_change.h"
#include "simulation/log_test_fixture.h"

namespace sidedb {
namespace {

using LogElectionTest = LogScenarioTest;
SIDEDB_INSTANTIATE_LOG_SCENARIOS(LogElectionTest);

TEST_P(LogElectionTest, StandbyDefersAtStartAndNeverDisturbsALivePrimary) {
  LogCluster& cluster = start_cluster();
  // The standby can reach one node that has no lease.
  cluster.block_links(get_machine("primary"), cluster.get_log_node(0));
  cluster.run_for(5s);
  heal_network();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_primary().get_name(), "primary");
  EXPECT_EQ(cluster.get_metric(0, "term"), 1);
}

TEST_P(LogElectionTest, CommitsResumeWithinTwoSecondsOfThePrimarysDeath) {
  LogCluster& cluster = start_cluster();
  cluster.get_log_node(0).pause();
  get_machine("primary").cut_power();
  EXPECT_TRUE(cluster.wait_for_commit(2s));
}

// neondatabase/neon#12675
TEST_P(LogElectionTest, PausedPageServersBlockNeitherCommitsNorFailover) {
  LogCluster& cluster = start_cluster();
  for (const char* name : {"page-server", "reader-0", "reader-1"}) get_machine(name).pause();
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.wait_for_commit(100ms));
  get_machine("primary").kill();
  EXPECT_TRUE(cluster.wait_for_commit(2s));
}

TEST_P(LogElectionTest, PausedPrimaryLosesItsLeaseAndRestartsAsAStandby) {
  LogCluster& cluster = start_cluster();
  get_machine("primary").pause();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.checker.writers.size() == 2; }));
  get_machine("primary").resume();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.checker.writers.size() == 1; }, 1s));
  EXPECT_TRUE(get_machine("primary").is_running());
  EXPECT_EQ(cluster.get_primary().get_name(), "standby");
}

TEST_P(LogElectionTest, FrozenPrimaryConfirmsNoReadAlthoughItsLeaseSeemsValid) {
  LogCluster& cluster = start_cluster();
  const LogWriter& old_writer = *cluster.checker.writers.begin()->first;
  get_machine("primary").freeze();
  cluster.simulation.isolate_machine("primary");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.checker.writers.size() == 2; }));
  get_machine("standby").pause();
  const size_t read_count = cluster.confirmed_read_count;
  get_machine("primary").resume();
  cluster.run_for(300ms);
  ASSERT_TRUE(old_writer.has_lease());
  EXPECT_LE(cluster.confirmed_read_count, read_count + 1);  // one may have been confirmed before the freeze
}

TEST_P(LogElectionTest, ReadsAreConfirmedWithoutAppendsAndWithoutAMinority) {
  LogCluster& cluster = start_cluster();
  cluster.workload.is_appending = false;
  cluster.get_log_node(0).pause();
  const size_t read_count = cluster.confirmed_read_count;
  cluster.run_for(5s);
  // The reads are 25 ms apart on average. Heartbeats alone would confirm at most 100.
  EXPECT_GT(cluster.confirmed_read_count, read_count + 150);
}

TEST_P(LogElectionTest, ReadsAreConfirmedWithoutWaitingForLogWrites) {
  LogCluster& cluster = start_cluster();
  cluster.workload.maximum_append_interval = 1ms;
  cluster.simulation.scheduling.maximum_job_delay = 100ms;
  const size_t read_count = cluster.confirmed_read_count;
  cluster.run_for(5s);
  // The reads are 25 ms apart on average, and a write takes 50 ms.
  EXPECT_GT(cluster.confirmed_read_count, read_count + 130);
}

TEST_P(LogElectionTest, PageServerOfAnotherClusterBlocksNoFailover) {
  LogCluster& cluster = start_cluster();
  cluster.page_server_state = {ClusterId(7), {Term(9), Lsn(uint64_t{1} << 40)}};
  get_machine("primary").kill();
  EXPECT_TRUE(cluster.wait_for_commit(2s));
}

TEST_P(LogElectionTest, PrimaryWithoutAMajorityKeepsItsTerm) {
  LogCluster& cluster = start_cluster({.has_standby = false});
  isolate_log_node(0);
  isolate_log_node(1);
  EXPECT_FALSE(cluster.wait_for_commit(5s));
  EXPECT_FALSE(cluster.checker.writers.begin()->first->has_lease());
  heal_network();
  EXPECT_TRUE(cluster.wait_for_commit());
  EXPECT_EQ(cluster.checker.get_term(), Term(1));
}

TEST_P(LogElectionTest, PrimaryThatReachesOnlyAMinorityDoesNotBlockTheStandby) {
  LogCluster& cluster = start_cluster();
  cluster.get_log_node(0).kill();
  cluster.block_links(get_machine("primary"), cluster.get_log_node(1));
  EXPECT_TRUE(cluster.wait_for_commit(5s));
  EXPECT_EQ(cluster.get_primary().get_name(), "standby");
}

TEST_P(LogElectionTest, RestartedLogNodesRefuseVotesForOneLease) {
  LogCluster& cluster = start_cluster();
  cluster.simulation.isolate_machine("primary");
  for (size_t index = 0; index < 3; ++index)
    restart_with_disk(index, cluster.get_log_node(index).get_disk().copy_image());
  ASSERT_TRUE(cluster.wait_until_active(0));
  ASSERT_TRUE(cluster.checker.writers.begin()->first->has_lease());
  EXPECT_FALSE(cluster.call_log_node(0, RequestVote{Term(2)})->is_granted);
  EXPECT_TRUE(cluster.wait_for_commit());
}

TEST_P(LogElectionTest, NodeVotesOnceInAnElectionWhateverTheSalts) {
  LogCluster& cluster = start_cluster();
  kill_writers();
  for (const uint64_t salt : {1, 2}) {
    cluster.run_for(2s);
    EXPECT_EQ(cluster.call_log_node(0, RequestVote{make_term(2, salt)})->is_granted, salt == 1);
  }
}

TEST_P(LogElectionTest, NoTermStartsWhileAPageServerIsAheadOfTheLog) {
  LogCluster& cluster = start_cluster();
  cluster.page_server_state = {cluster.get_state(0)->cluster_id, {Term(1), Lsn(uint64_t{1} << 40)}};
  get_machine("primary").kill();
  EXPECT_FALSE(cluster.wait_for_commit(5s));
  cluster.page_server_state.position.lsn = cluster.get_reader_lsn(0);
  EXPECT_TRUE(cluster.wait_for_commit());
}

TEST_P(LogElectionTest, WinnerPrefersALaterTermToALongerLog) {
  LogCluster& cluster = start_cluster();
  isolate_writer_with_first_log_node(get_machine("primary"));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_primary().get_name() == "standby"; }));
  ASSERT_TRUE(cluster.wait_for_commit());
  kill_writers();
  cluster.get_log_node(1).kill();
  ASSERT_GT(cluster.get_metric(0, "flush_lsn"), cluster.get_metric(2, "flush_lsn"));
  heal_network();
  // Node 0 must still have its tail when it votes.
  cluster.block_links(cluster.get_log_node(0), cluster.get_log_node(2));
  get_machine("primary").start();
  cluster.run_for(2s);
  ASSERT_EQ(cluster.get_metric(0, "term"), 3);
  heal_network();
  EXPECT_TRUE(cluster.wait_for_commit());
}

TEST(LogCandidateTest, DrainingPrimaryRefusesToDrainTheLastActiveCandidate) {
  LogCluster cluster(1, {});
  Catalog catalog;
  const auto plan_drain = [&](const std::string& name) {
    Member member = make_member(*cluster.config.find_node(name));
    member.state = MemberState::kDraining;
    return plan_configuration_change(cluster.config, catalog, UINT64_MAX, member);
  };
  catalog.primary = "primary";
  const auto changes = plan_drain("standby");
  ASSERT_TRUE(changes);
  catalog = **catalog.apply(*changes, Lsn(100));
  cluster.config.members.update_quorum_members(*catalog.members);

  // The standby has won an election before it learned of its drain.
  catalog.primary = "standby";
  EXPECT_TRUE(plan_drain("primary").has_error(ErrorCode::kObjectNotInPrerequisiteState));
}

// neondatabase/neon#2048
TEST_P(LogElectionTest, VoteReportsOnlyADurablePosition) {
  LogCluster& cluster = start_cluster({.log_node_count = 1, .has_standby = false});
  kill_writers();
  cluster.simulation.scheduling.maximum_job_delay = 50ms;
  for (int round = 0; round < 10; ++round) {
    cluster.run_for(2s);
    const LogNodeState state = *cluster.get_state(0);
    std::string record;
    begin_log_record(record);
    append_mutation(record, {MapId(1), VersionKind::kRow, "key", "row"});
    finish_log_record(record);
    const auto entry = std::make_shared<LogEntry>(
        LogEntry{state.term, state.end.term, state.end.lsn, Lsn(state.end.lsn.value + record.size()), record});
    const LogVote vote = *cluster.simulation.run_task(get_machine("observer"), [&]() -> Task<Result<LogVote>> {
      RpcChannel channel(cluster.config.nodes[0].get_rpc_address());
      start_task(channel.call(AppendEntries{state.term, {}, {entry}}, 1s));
      co_return co_await channel.call(RequestVote{Term(state.term.value + 1)}, 1s);
    });
    ASSERT_EQ(vote.position, entry->get_end());
    cluster.get_log_node(0).cut_power();
    cluster.get_log_node(0).start();
    ASSERT_TRUE(cluster.wait_until_active(0));
    ASSERT_EQ(cluster.get_state(0)->flushed, vote.position);
    ASSERT_EQ(cluster.get_state(0)->term, vote.state.term);
  }
}

}  // namespace
}  // namespace sidedb
