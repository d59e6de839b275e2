#include "primary/rows/range_cache.h"

#include <random>

#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

using RowTexts = std::vector<std::string>;

std::string format_range_key(uint64_t number) { return fmt::format("{:05}", number); }

TEST(CachedRangesTest, RandomOperationsMatchAnOrderedMap) {
  constexpr uint64_t kRangeKeyCount = 700;
  std::mt19937_64 random(1);
  const auto size_bytes = std::make_shared<std::atomic<uint64_t>>();
  CachedRanges ranges(size_bytes);
  std::map<std::string, std::string> rows;
  size_t hit_count = 0;
  for (uint64_t step = 1; step < 40'000; ++step) {
    const std::string key = format_range_key(random() % kRangeKeyCount);
    const std::string row = random() % 4 == 0 ? "" : std::to_string(step);
    ranges.apply_version(key, make_row(row), Lsn(step));
    rows[key] = row;
    if (row.empty()) rows.erase(key);
    if (random() % 20 == 0) ranges.evict_unread_ranges();
    if (random() % 2000 == 0) ranges.apply_publish(Lsn(step));

    const uint64_t first = random() % kRangeKeyCount;
    const KeyRange range{random() % 10 == 0 ? "" : format_range_key(first),
                         random() % 10 == 0 ? "" : format_range_key(first + 1 + random() % (1 << random() % 9))};
    const Direction direction = random() % 2 == 0 ? Direction::kForward : Direction::kBackward;
    const auto list_rows = [&](const KeyRange& keys) {
      std::vector<KeyedRow> result;
      for (auto next = rows.lower_bound(keys.begin); next != rows.end() && keys.contains(next->first); ++next)
        result.push_back({next->first, make_row(next->second)});
      if (direction == Direction::kBackward) std::ranges::reverse(result);
      return result;
    };
    const size_t row_limit = 1 + random() % 100;
    const std::optional<RowBatch> batch = ranges.read_range(range, direction, row_limit, Lsn(step));
    if (!batch) {
      ranges.add_range(range, direction, list_rows(range), Lsn(step));
      continue;
    }
    ++hit_count;
    const std::vector<KeyedRow> expected = list_rows(batch->get_covered_range(range, direction));
    ASSERT_EQ(batch->rows.size(), std::min(row_limit, list_rows(range).size())) << "step " << step;
    ASSERT_TRUE(!batch->remaining || !batch->remaining->is_empty());
    ASSERT_TRUE(std::ranges::equal(
        batch->rows, expected,
        [](const KeyedRow& left, const KeyedRow& right) { return left.key == right.key && left.row == right.row; }))
        << "step " << step;
  }
  EXPECT_GT(hit_count, 20'000);
  ranges.apply_publish(Lsn::get_maximum());
  while (ranges.free_obsolete_ranges()) continue;
  EXPECT_EQ(*size_bytes, 0);
}

// In a transaction of its own. is_cached: no page server may be asked.
Task<RowTexts> read_table(EngineFixture& fixture, bool is_cached) {
  const uint64_t page_read_count = fixture.get_metric("range_page_reads");
  const SessionPointer reader = fixture.begin_session();
  const RowTexts rows = co_await read_whole_range(*reader, kFirstTable);
  EXPECT_EQ(fixture.get_metric("range_page_reads") == page_read_count, is_cached);
  co_return rows;
}

Task<> store_first_row(EngineFixture& fixture) {
  co_await fixture.commit_row("a", "1");
  co_await fixture.wait_until_versions_dropped();
}

TEST(RangeCacheTest, CachedRangeFollowsCommitsAndOldSnapshotsBypassIt) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await store_first_row(fixture);
    const RowTexts old_rows = {"a=1"};
    const RowTexts new_rows = {"b=2"};
    EXPECT_EQ(co_await read_table(fixture, false), old_rows);
    const SessionPointer old_reader = fixture.begin_session(IsolationLevel::kRepeatableRead);
    co_await fixture.commit_row("b", "2");
    co_await fixture.commit_row("a", "");
    EXPECT_EQ(co_await read_table(fixture, true), new_rows);
    EXPECT_EQ(co_await read_whole_range(*old_reader, kFirstTable), old_rows);
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(co_await read_whole_range(*old_reader, kFirstTable), old_rows);
    EXPECT_EQ(co_await read_table(fixture, true), new_rows);
  });
}

TEST(RangeCacheTest, StoresNeitherAnOutdatedSnapshotNorUncommittedWrites) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await store_first_row(fixture);
    const SessionPointer old_reader = fixture.begin_session(IsolationLevel::kRepeatableRead);
    co_await fixture.commit_row("a", "2");
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(co_await read_whole_range(*old_reader, kFirstTable), RowTexts(1, "a=1"));
    const SessionPointer writer = fixture.begin_session();
    co_await write_text(*writer, "a", "3");
    EXPECT_EQ(co_await read_whole_range(*writer, kFirstTable), RowTexts(1, "a=3"));
    EXPECT_EQ(co_await read_table(fixture, false), RowTexts(1, "a=2"));
  });
}

TEST(RangeCacheTest, LoadSupersedesCachedRowsAndEarlierVersions) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await store_first_row(fixture);
    co_await read_table(fixture, false);
    const std::map<std::string, std::string> rows = {{"a", "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
    co_await fixture.commit_row("a", "2");
    EXPECT_TRUE(co_await fixture.propose_change(publish));
    EXPECT_EQ(co_await read_table(fixture, false), RowTexts(1, "a=loaded"));
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(co_await read_table(fixture, true), RowTexts(1, "a=loaded"));
  });
}

TEST(RangeCacheTest, AscendingInsertsInAGapNeedNoPageReadAndStillFindDuplicates) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("z", "last");
    co_await fixture.wait_until_versions_dropped();
    fixture.start_new_term();
    co_await fixture.commit_row("a00000", "first");
    co_await sleep_for(1s);
    const uint64_t miss_count = fixture.get_metric("cache_misses");
    for (uint64_t number = 1; number < 100; ++number)
      co_await fixture.commit_row("a" + format_range_key(number), "new");
    EXPECT_EQ(fixture.get_metric("cache_misses"), miss_count);
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(co_await fixture.read_newest("a00050"), "new");
    EXPECT_EQ(co_await fixture.read_newest("z"), "last");

    const std::map<std::string, std::string> rows = {{"b", "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kKeepNewer, rows);
    EXPECT_TRUE(co_await fixture.propose_change(publish));
    EXPECT_EQ(co_await fixture.read_newest("b"), "loaded");
  });
}

TEST(CachedRangesTest, UselessGapReadsBecomeRare) {
  CachedRanges ranges(std::make_shared<std::atomic<uint64_t>>());
  int read_count = 0;
  for (int i = 0; i < 6400; ++i) read_count += ranges.try_spend_gap_read() ? 1 : 0;
  EXPECT_EQ(read_count, 116);
}

TEST(RangeCacheTest, EvictsWithinItsBudget) {
  Settings settings;
  settings.cache_bytes = 400'000;
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        co_await store_first_row(fixture);
        for (uint64_t number = 0; number < 2000; ++number) {
          const SessionPointer reader = fixture.begin_session();
          const KeyRange range = make_prefix_range(format_range_key(number));
          co_await read_whole_range(*reader, kFirstTable, range);
          EXPECT_LT(fixture.get_metric("range_cache_bytes"), 101'000);
        }
        co_await sleep_for(1s);
        EXPECT_GT(fixture.get_metric("range_cache_bytes"), 50'000);
        const SessionPointer reader = fixture.begin_session();
        const uint64_t hit_count = fixture.get_metric("range_cache_hits");
        const KeyRange range = make_prefix_range("a");
        for (int i = 0; i < 2; ++i) co_await read_whole_range(*reader, kFirstTable, range);
        EXPECT_GT(fixture.get_metric("range_cache_hits"), hit_count);
      },
      settings);
}

}  // namespace
}  // namespace sidedb
