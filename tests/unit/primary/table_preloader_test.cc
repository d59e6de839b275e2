#include "primary/engine_state.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

constexpr size_t kPreloadMissCount = 256;
constexpr size_t kPreloadRowCount = 2000;

std::string format_preload_key(size_t number) { return fmt::format("key{:05}", number); }

// Loads the rows, and reads the first of them one by one until a preload may start.
Task<> load_and_miss_rows(EngineFixture& fixture, size_t row_count, std::string row) {
  std::map<std::string, std::string> rows;
  for (size_t number = 0; number < row_count; ++number) rows[format_preload_key(number)] = row;
  const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
  EXPECT_TRUE(co_await fixture.propose_change(publish));
  for (size_t number = 0; number < kPreloadMissCount; ++number)
    EXPECT_EQ(co_await fixture.read_newest(format_preload_key(number)), row);
}

Task<> expect_newest_rows(EngineFixture& fixture) {
  for (size_t number = 0; number < kPreloadRowCount; ++number) {
    const std::string key = format_preload_key(number);
    EXPECT_EQ(co_await fixture.read_newest(key), fixture.get_cluster().get_version(kFirstTable, key).row) << key;
  }
}

TEST(TablePreloaderTest, SmallTableHasFewMissesAfterEachLoad) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await load_and_miss_rows(fixture, kPreloadRowCount, "1");
    co_await sleep_for(10s);
    co_await expect_newest_rows(fixture);
    EXPECT_EQ(fixture.get_metric("cache_misses"), kPreloadMissCount);
    // The publish itself renews some cached rows, so the misses and the preload begin later.
    co_await load_and_miss_rows(fixture, kPreloadRowCount, "2");
    co_await expect_newest_rows(fixture);
    EXPECT_LT(fixture.get_metric("cache_misses"), 3 * kPreloadMissCount);
  });
}

TEST(TablePreloaderTest, SkipsATableThatIsLargeForItsMissesOrForTheCache) {
  Settings settings;
  settings.cache_bytes = uint64_t{64} << 20;
  for (const auto& [row_count, row_bytes] : {std::pair<size_t, size_t>(20'000, 1), {kPreloadRowCount, 5000}}) {
    simulate_engine(
        [&](EngineFixture& fixture) -> Task<> {
          co_await load_and_miss_rows(fixture, row_count, std::string(row_bytes, 'x'));
          co_await sleep_for(10s);
          EXPECT_EQ(fixture.get_metric("preloaded_rows"), 0);
        },
        settings);
  }
}

enum class LaterWrite : uint8_t { kRecentCommit, kDroppedCommit, kLoad };

TEST(TablePreloaderTest, DelayedResponseRestoresNoOldRow) {
  for (const LaterWrite write : {LaterWrite::kRecentCommit, LaterWrite::kDroppedCommit, LaterWrite::kLoad}) {
    simulate_engine([&](EngineFixture& fixture) -> Task<> {
      co_await load_and_miss_rows(fixture, kPreloadRowCount, "old");
      FakeCluster& cluster = fixture.get_cluster();
      cluster.are_reads_paused = true;
      co_await sleep_for(1s);
      EXPECT_EQ(fixture.get_metric("preloaded_rows"), 0);
      const std::string key = format_preload_key(1);
      const auto evict_key = [&] {
        fixture.get_engine().get_shared_state().cache.access_key(kFirstTable, key)->evict_unless_pinned();
      };
      cluster.is_apply_paused = write == LaterWrite::kRecentCommit;
      if (write == LaterWrite::kLoad) {
        evict_key();
        const std::map<std::string, std::string> rows = {{key, "new"}};
        const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
        EXPECT_TRUE(co_await fixture.propose_change(publish));
      } else {
        co_await fixture.commit_row(key, "new");
      }
      if (write == LaterWrite::kDroppedCommit) co_await fixture.wait_until_versions_dropped();
      evict_key();
      cluster.are_reads_paused = false;
      co_await sleep_for(1s);
      EXPECT_GT(fixture.get_metric("preloaded_rows"), 0);
      EXPECT_EQ(co_await fixture.read_newest(key), "new");
    });
  }
}

}  // namespace
}  // namespace sidedb
