#include "primary/apply_progress.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

constexpr uint64_t kMemoryBytes = 16 << 20;

PageServerStates make_states(const std::map<NodeName, uint64_t>& applied_lsns) {
  PageServerStates states;
  for (const auto& [server, lsn] : applied_lsns) states[server].progress = ServerProgress{Lsn(lsn)};
  return states;
}

TEST(WriteThrottleTest, OnlyTheHeavyWriterIsDelayedAndNoReadWaits) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        co_await sleep_for(1s);
        fixture.get_cluster().is_apply_paused = true;
        co_await fixture.commit_row("booking", "1", kSecondTable);
        const TimePoint end_time = get_monotonic_time() + 2s;
        const auto write_until_end = [&](size_t row_bytes, MapId table) -> Task<uint64_t> {
          const SessionPointer session = fixture.get_engine().create_session();
          uint64_t commit_count = 0;
          for (; get_monotonic_time() < end_time; ++commit_count) {
            session->begin_transaction();
            session->begin_statement();
            co_await write_text(*session, "key", std::string(row_bytes, 'x'), table);
            co_await commit_durably(*session);
          }
          co_return commit_count;
        };
        const Future<uint64_t> light_writer = start_task(write_until_end(10, kSecondTable));
        const uint64_t heavy_commit_count = co_await write_until_end(200'000, kFirstTable);
        EXPECT_GT(co_await light_writer, 10 * heavy_commit_count);
        EXPECT_GT(fixture.get_metric("throttled_commits"), 0);
        EXPECT_LT(fixture.get_metric("throttled_commits"), heavy_commit_count);
        EXPECT_GT(fixture.get_metric("recent_version_bytes"), heavy_commit_count * 200'000);
        EXPECT_LT(fixture.get_metric("recent_version_bytes"), kMemoryBytes / 2);
        EXPECT_EQ(co_await fixture.read_newest("booking", kSecondTable), "1");

        fixture.get_cluster().is_apply_paused = false;
        co_await sleep_for(1s);
        EXPECT_EQ(fixture.get_metric("unapplied_version_bytes"), 0);
      },
      {.cache_bytes = 0, .memory_bytes = kMemoryBytes});
}

TEST(WriteThrottleTest, BacklogOfALargeCommitDoesNotDelaySmallOnes) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        co_await sleep_for(1s);
        fixture.get_cluster().is_apply_paused = true;
        co_await fixture.commit_row("large", std::string(kMemoryBytes / 4, 'x'));
        co_await sleep_for(100ms);
        co_await fixture.commit_row("small", std::string(500'000, 'x'));
        EXPECT_EQ(fixture.get_metric("throttled_commits"), 0);
        co_await fixture.commit_row("large", std::string(kMemoryBytes / 8, 'x'));
        EXPECT_EQ(fixture.get_metric("throttled_commits"), 1);
      },
      {.memory_bytes = kMemoryBytes});
}

TEST(ApplyProgressTest, ShardCountsWithItsFastestReplicaUntilThatFails) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    ApplyProgress progress;
    progress.set_shards(*fixture.get_cluster().get_catalog());
    const TimePoint start_time = get_monotonic_time();
    const PageServerStates states = make_states({{"page-1", 10}, {"page-2", 80}, {"page-3", 80}});
    progress.record_states(states, Lsn(100), start_time);
    EXPECT_EQ(progress.get_backlog_start(), Lsn(80));
    EXPECT_EQ(progress.compute_readable_lsn(Lsn(80)), Lsn(80));
    EXPECT_EQ(progress.compute_readable_lsn(Lsn(90)), Lsn::get_maximum());

    progress.record_states({}, Lsn(100), start_time + 1s);
    EXPECT_EQ(progress.compute_readable_lsn(Lsn()), Lsn(80));
    progress.record_states(states, Lsn(100), start_time + 10s);
    EXPECT_EQ(progress.get_backlog_start(), Lsn(80));
    EXPECT_EQ(progress.compute_readable_lsn(Lsn()), Lsn::get_maximum());
    progress.record_states({}, Lsn(100), start_time + 20s);
    EXPECT_EQ(progress.get_backlog_start(), Lsn::get_maximum());
    co_return;
  });
}

}  // namespace
}  // namespace sidedb
