// LogReader. Durations are virtual time.
#include <gtest/gtest-spi.h>
#include "common/election_number.h"
#include "simulation/log_test_fixture.h"

namespace sidedb {
namespace {

class LogReaderTest : public LogScenarioTest {
 protected:
  // Stops the primary when the first reached_count log nodes hold records whose commit it has not announced.
  void check_pin_after_primary_stops(size_t reached_count) {
    LogCluster& cluster = start_cluster({.has_standby = false});
    cluster.workload.is_pinning = false;
    SimulatedNetwork& network = cluster.simulation.get_network();
    for (size_t index = 0; index < 3; ++index) {
      network.block_link(cluster.get_log_node(index).get_name(), "primary");
      if (index >= reached_count) network.block_link("primary", cluster.get_log_node(index).get_name());
      for (size_t peer = 0; peer < index; ++peer)
        cluster.block_links(cluster.get_log_node(index), cluster.get_log_node(peer));
    }
    cluster.run_for(60ms);
    get_machine("primary").pause();
    cluster.run_for(10ms);
    const LogNodeState state = *cluster.get_state(0);
    ASSERT_GT(state.flushed, state.committed);
    heal_network();
    for (size_t index = 0; index < 3; ++index) cluster.block_links(cluster.get_log_node(index), get_machine("primary"));
    // Node 0 is then part of every majority.
    cluster.get_log_node(1).kill();

    const Result<Lsn> lsn = cluster.run_reader([](LogReader& reader) { return reader.read_latest_lsn(2s); });
    ASSERT_TRUE(lsn);
    EXPECT_EQ(*lsn, state.flushed.lsn);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_reader_lsn(0) >= *lsn; }, 1s));
  }
};
SIDEDB_INSTANTIATE_LOG_SCENARIOS(LogReaderTest);

TEST_P(LogReaderTest, PinsRecordsThatAStoppedPrimaryLeftOnOneNode) { check_pin_after_primary_stops(1); }

TEST_P(LogReaderTest, PinsRecordsThatAStoppedPrimaryLeftOnTwoNodes) { check_pin_after_primary_stops(2); }

TEST_P(LogReaderTest, PinsThePositionBeforeRecordsThatTheVotersOfAnInterruptedElectionLacked) {
  LogCluster& cluster = start_cluster({.has_standby = false});
  cluster.workload.is_pinning = false;
  isolate_writer_with_first_log_node(get_machine("primary"));
  cluster.run_for(300ms);
  get_machine("primary").kill();
  cluster.run_for(2s);
  const LogNodeState voter = *cluster.get_state(1);
  const RequestVote request{make_term(get_election_number(voter.term) + 1, 0)};
  for (const size_t index : {1, 2}) ASSERT_TRUE(cluster.call_log_node(index, request)->is_granted);
  heal_network();
  cluster.run_for(3s);
  // The voters restart with the records of node 0, which nobody can commit.
  for (const size_t index : {1, 2}) cluster.get_log_node(index).kill();
  for (const size_t index : {1, 2}) cluster.get_log_node(index).start();
  cluster.run_for(2s);
  ASSERT_GT(cluster.get_state(1)->flushed, voter.flushed);

  for (int attempt = 0; attempt < 10; ++attempt) {
    const Result<Lsn> lsn = cluster.run_reader([](LogReader& reader) { return reader.read_latest_lsn(500ms); });
    ASSERT_TRUE(lsn);
    EXPECT_EQ(*lsn, voter.flushed.lsn);
    EXPECT_GE(*lsn, cluster.checker.get_acknowledged_lsn());
  }
}

TEST_P(LogReaderTest, ExpectedFailurePinsAPositionIfAVoterOfAnInterruptedElectionHadAnUncommittedRecord) {
  LogCluster& cluster = start_cluster({.has_standby = false});
  cluster.workload.is_pinning = false;
  isolate_writer_with_first_log_node(get_machine("primary"));
  cluster.run_for(300ms);
  get_machine("primary").kill();
  cluster.get_log_node(2).kill();
  cluster.run_for(2s);
  const RequestVote request{make_term(get_election_number(cluster.get_state(1)->term) + 1, 0)};
  for (const size_t index : {0, 1}) ASSERT_TRUE(cluster.call_log_node(index, request)->is_granted);
  heal_network();
  cluster.run_for(3s);
  const Result<Lsn> pinned_lsn = cluster.run_reader([](LogReader& reader) { return reader.read_latest_lsn(5s); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pinned_lsn), "pinned_lsn");
}

TEST_P(LogReaderTest, ReceivesTheLastCommitWhenTheLogGoesIdle) {
  LogCluster& cluster = start_cluster();
  cluster.workload.is_pinning = false;
  ASSERT_TRUE(cluster.wait_for_commit());
  cluster.workload.is_appending = false;
  cluster.run_for(10ms);
  EXPECT_EQ(cluster.get_reader_lsn(0), cluster.checker.writers.begin()->first->get_end_lsn());
}

TEST_P(LogReaderTest, MovesAwayFromAPausedOrStaleNode) {
  LogCluster& cluster = start_cluster();
  const auto check_reader_lag = [&] {
    for (int i = 0; i < 30; ++i) {
      const Lsn lsn = cluster.checker.get_acknowledged_lsn();
      cluster.run_for(50ms);
      ASSERT_GE(cluster.get_reader_lsn(0), lsn);
    }
  };
  for (size_t index = 0; index < 3; ++index) {
    SimulatedMachine& log_node = cluster.get_log_node(index);
    log_node.pause();
    check_reader_lag();
    log_node.resume();
    check_reader_lag();
    // The node now learns of records only from its peers, late.
    cluster.block_links(log_node, get_machine("primary"));
    check_reader_lag();
    heal_network();
    check_reader_lag();
  }
}

TEST_P(LogReaderTest, ResumesSoonAfterAllLogNodesLosePowerDuringItsPolls) {
  LogCluster& cluster = start_cluster();
  cluster.workload.is_appending = false;
  cluster.run_for(200ms);
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).cut_power();
  for (size_t index = 0; index < 3; ++index) cluster.get_log_node(index).start();
  cluster.workload.is_appending = true;
  ASSERT_TRUE(cluster.wait_for_commit());
  const Lsn lsn = cluster.checker.get_acknowledged_lsn();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_reader_lsn(0) >= lsn; }, 2s));
}

// neondatabase/neon#10677
TEST_P(LogReaderTest, ReadersThatRestartTogetherAtDifferentLsnsMissNoRecord) {
  LogCluster& cluster = start_cluster({.reader_count = 6});
  for (size_t index = 0; index < 6; ++index) {
    get_machine(fmt::format("reader-{}", index)).kill();
    cluster.run_for(1500ms);
  }
  ASSERT_LT(cluster.get_reader_lsn(0), cluster.get_reader_lsn(5));
  for (size_t index = 0; index < 6; ++index) get_machine(fmt::format("reader-{}", index)).start();
}

TEST_P(LogReaderTest, ReportsATruncatedPositionAndResumesAtTheCheckpoint) {
  LogCluster& cluster = start_cluster();
  cluster.run_for(3s);
  cluster.workload.is_truncating = false;
  cluster.get_log_node(0).pause();
  cluster.run_for(1s);
  EXPECT_TRUE(
      cluster.run_reader([](LogReader& reader) { return reader.read_batch({}); }).has_error(ErrorCode::kLogTruncated));
  const auto start = cluster.run_reader([](LogReader& reader) { return reader.read_checkpoint(1s); });
  ASSERT_TRUE(start);
  EXPECT_GT(cluster.run_reader([&](LogReader& reader) { return reader.read_batch(start->first); })->end_lsn,
            start->first);
}

TEST_P(LogReaderTest, ReceivesRecordsThatAreLargerThanALogFile) {
  LogCluster& cluster = start_cluster();
  cluster.workload.large_record_probability = 0.2;
  cluster.run_for(500ms);
  get_machine("primary").kill();
  ASSERT_TRUE(cluster.wait_for_commit());
  EXPECT_GT(cluster.checker.get_acknowledged_lsn().value, 2 * kMaximumLogEntryBytes);
}

TEST_P(LogReaderTest, TimeoutOfTheLastAttemptDoesNotHideARefusal) {
  LogCluster& cluster = start_cluster();
  const Result<LsnBounds> bounds = cluster.run_reader([&](LogReader& reader) {
    get_current_loop().start_timer(get_monotonic_time() + 2800ms, [&] {
      for (size_t index = 0; index < 3; ++index) isolate_log_node(index);
    });
    return reader.find_lsn_at_time(Lsn(), INT64_MAX, 3s);
  });
  EXPECT_TRUE(bounds.has_error(ErrorCode::kInvalidParameterValue)) << bounds.get_error().message;
}

}  // namespace
}  // namespace sidedb
