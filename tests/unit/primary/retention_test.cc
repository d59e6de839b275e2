#include <gmock/gmock.h>

#include "primary/engine_state.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

Task<> write_kilobytes(EngineFixture& fixture, int kilobytes) {
  for (int i = 0; i < kilobytes; ++i) co_await fixture.commit_row(fmt::format("{:03}", i), std::string(1000, 'x'));
  co_await sleep_for(1s);
}

size_t count_replicas(const Catalog& catalog, const NodeName& server) {
  return std::ranges::count_if(catalog.maps,
                               [&](const auto& map) { return map.second->shards[0].has_replica(server); });
}

TEST(RetentionTest, StoppedServerHoldsTheLogUntilItIsEvictedBesideTwoCompleteReplicas) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        FakeCluster& cluster = fixture.get_cluster();
        co_await write_kilobytes(fixture, 1);
        const Lsn flushed_lsn = cluster.get_end_lsn();
        cluster.stop_page_server("page-1");
        co_await write_kilobytes(fixture, 10);
        EXPECT_EQ(cluster.truncation_lsn.load(), flushed_lsn);
        EXPECT_GT(count_replicas(*cluster.get_catalog(), "page-1"), 0);
        EXPECT_EQ(fixture.get_metric("recent_version_bytes"), 0);
        cluster.are_replicas_complete = false;
        co_await write_kilobytes(fixture, 100);
        EXPECT_EQ(cluster.get_catalog()->count_under_replicated_shards(), 0);
        cluster.are_replicas_complete = true;
        co_await sleep_for(2s);
        EXPECT_EQ(count_replicas(*cluster.get_catalog(), "page-1"), 0);
        EXPECT_EQ(cluster.truncation_lsn.load(), cluster.get_end_lsn());
      },
      {.replica_count = 3, .log_retention_limit_bytes = 100'000});
}

TEST(RetentionTest, OneOfTwoReplicasIsReportedAsLaggingAndKeepsTheLog) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        FakeCluster& cluster = fixture.get_cluster();
        co_await write_kilobytes(fixture, 1);
        const Lsn flushed_lsn = cluster.get_end_lsn();
        cluster.stop_page_server("page-1");
        co_await write_kilobytes(fixture, 10);
        EXPECT_THAT(fixture.get_engine().list_lagging_servers(), testing::IsEmpty());
        co_await write_kilobytes(fixture, 200);
        EXPECT_THAT(fixture.get_engine().list_lagging_servers(), testing::ElementsAre("page-1"));
        EXPECT_EQ(cluster.get_catalog()->count_under_replicated_shards(), 0);
        EXPECT_EQ(cluster.truncation_lsn.load(), flushed_lsn);
      },
      {.log_retention_limit_bytes = 100'000});
}

TEST(RetentionTest, HeavyWriterLeavesSmallCommitsAQuarterOfTheLogThatAStoppedServerFills) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        FakeCluster& cluster = fixture.get_cluster();
        co_await write_kilobytes(fixture, 1);
        cluster.stop_page_server("page-1");
        cluster.capacity_lsn = Lsn(cluster.get_end_lsn().value + 1'000'000);
        Status status = Ok{};
        while (status) {
          const SessionPointer writer = fixture.begin_session();
          co_await write_text(*writer, "heavy", std::string(20'000, 'x'));
          status = co_await writer->commit();
          co_await sleep_for(200ms);
        }
        EXPECT_EQ(get_error_code(status), ErrorCode::kDiskFull);
        const uint64_t free_bytes = cluster.capacity_lsn.load().value - cluster.get_end_lsn().value;
        EXPECT_NEAR(free_bytes, 250'000, 20'000);
        co_await write_kilobytes(fixture, 200);
      },
      {.replica_count = 2});
}

TEST(RetentionTest, RelocationsAreKeptForOpenStatementsUpToTheMemoryLimit) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        const auto delete_rows = [&](int first_key, int end_key) -> Task<> {
          const SessionPointer writer = fixture.begin_session();
          for (int key = first_key; key < end_key; ++key) {
            co_await write_text(*writer, std::to_string(key), "");
            writer->record_relocation(kFirstTable, std::to_string(key), std::nullopt);
          }
          co_await commit_durably(*writer);
          co_await sleep_for(1s);
        };
        const SessionPointer reader = fixture.begin_session();
        co_await delete_rows(0, 10);
        EXPECT_TRUE(reader->find_relocation(kFirstTable, "0", Lsn())->has_value());
        co_await delete_rows(10, 200);
        EXPECT_EQ(get_error_code(reader->find_relocation(kFirstTable, "0", Lsn())), ErrorCode::kSerializationFailure);
        reader->begin_statement();
        EXPECT_FALSE(reader->find_relocation(kFirstTable, "0", Lsn())->has_value());
      },
      {.memory_bytes = 100'000});
}

TEST(RetentionTest, LastReplicasAreNeverEvicted) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        FakeCluster& cluster = fixture.get_cluster();
        co_await write_kilobytes(fixture, 1);
        const Lsn flushed_lsn = cluster.get_end_lsn();
        cluster.is_apply_paused = true;
        co_await write_kilobytes(fixture, 200);
        EXPECT_EQ(cluster.get_catalog()->count_under_replicated_shards(), 0);
        EXPECT_EQ(cluster.truncation_lsn.load(), flushed_lsn);
      },
      {.log_retention_limit_bytes = 100'000});
}

TEST(RetentionTest, ReplicaIsNotEvictedWhileAnotherOneIsUnresponsive) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        FakeCluster& cluster = fixture.get_cluster();
        const std::vector<NodeName> replicas = cluster.get_catalog()->find_map(kFirstTable)->shards[0].replicas;
        cluster.stop_page_server(replicas[0]);
        co_await write_kilobytes(fixture, 80);
        cluster.stop_page_server(replicas[1]);
        co_await write_kilobytes(fixture, 80);
        EXPECT_EQ(cluster.get_catalog()->find_map(kFirstTable)->shards[0].replicas, replicas);
      },
      {.replica_count = 3, .log_retention_limit_bytes = 100'000});
}

TEST(RetentionTest, ReadOfAVersionDroppedUnderMemoryPressureWaitsForReplay) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        fixture.get_cluster().is_apply_paused = true;
        co_await write_kilobytes(fixture, 200);
        const Future<std::string> read = start_task(fixture.read_newest("000"));
        EXPECT_TRUE(co_await stays_pending(read));
        fixture.get_cluster().is_apply_paused = false;
        EXPECT_EQ(co_await read, std::string(1000, 'x'));
      },
      {.cache_bytes = 0, .memory_bytes = 150'000});
}

TEST(RetentionTest, FailLoadMustBeSealedAgainIfItsUncheckedWritesWereDropped) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kFail, {{"z", "loaded"}});
        fixture.get_cluster().are_reads_paused = true;
        const SessionPointer session = fixture.begin_session();
        co_await write_text(*session, "a", "1");
        co_await write_text(*session, "b", std::string(15'000, 'x'));
        co_await commit_durably(*session);
        co_await sleep_for(1s);
        co_await fixture.commit_row("z", std::string(15'000, 'x'));
        co_await fixture.wait_until_versions_dropped();
        fixture.get_cluster().are_reads_paused = false;
        EXPECT_EQ(get_error_code(co_await fixture.propose_change(publish)), ErrorCode::kLoadNotSealed);
      },
      {.memory_bytes = 10'000});
}

TEST(RetentionTest, AnEmptyRecordDoesNotUseTheReserveOfAFullLog) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    EXPECT_TRUE(co_await fixture.get_engine().propose_change(ProposePlacement{}));
    fixture.get_cluster().capacity_lsn = fixture.get_cluster().get_end_lsn();
    const Result<ProposalResult> result = co_await fixture.get_engine().propose_change(ProposePlacement{});
    EXPECT_TRUE(result.has_error(ErrorCode::kDiskFull));
  });
}

TEST(RetentionTest, LogIsTruncatedWhileACatalogChangeIsNotDurable) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    FakeCluster& cluster = fixture.get_cluster();
    cluster.is_apply_paused = true;
    EXPECT_TRUE(co_await fixture.propose_change(RecordTime{1}));
    const Lsn commit_lsn = cluster.get_end_lsn();
    cluster.is_log_paused = true;
    start_task(fixture.propose_change(RecordTime{2}));
    co_await sleep_for(1s);
    EXPECT_LT(cluster.truncation_lsn.load(), commit_lsn);
    cluster.is_apply_paused = false;
    co_await sleep_for(3s);
    EXPECT_EQ(cluster.truncation_lsn.load(), commit_lsn);
  });
}

TEST(RetentionTest, ReadLeaseAndTruncationResumeAfterAServerWasAheadDuringALapseOfTheLease) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    FakeCluster& cluster = fixture.get_cluster();
    cluster.is_lease_valid = false;
    cluster.are_servers_ahead = true;
    co_await sleep_for(1s);
    cluster.read_lease_lsn = Lsn();
    co_await sleep_for(1s);
    EXPECT_EQ(cluster.read_lease_lsn.load(), Lsn());
    cluster.is_lease_valid = true;
    cluster.are_servers_ahead = false;
    co_await write_kilobytes(fixture, 1);
    EXPECT_EQ(cluster.read_lease_lsn.load(), cluster.get_end_lsn());
    EXPECT_EQ(cluster.truncation_lsn.load(), cluster.get_end_lsn());
  });
}

TEST(RetentionTest, OneStepDropsOneCommitOfManyRows) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    Sequencer& sequencer = fixture.get_engine().get_shared_state().sequencer;
    const auto pin = sequencer.pin_commits();  // keeps Retention from dropping them
    for (int commit_index = 0; commit_index < 3; ++commit_index) {
      const SessionPointer writer = fixture.begin_session();
      for (int key = 0; key < 1000; ++key) co_await write_text(*writer, std::to_string(key), "row");
      co_await commit_durably(*writer);
    }
    EXPECT_EQ(sequencer.drop_commits_until(sequencer.get_visible_lsn(), 32), 1);
  });
}

}  // namespace
}  // namespace sidedb
