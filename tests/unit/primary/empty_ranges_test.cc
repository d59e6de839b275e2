#include "primary/rows/empty_ranges.h"

#include <random>

#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

std::string make_key(uint64_t number) { return fmt::format("{:08}", number); }
KeyRange make_range(uint64_t begin, uint64_t end) { return {make_key(begin), make_key(end)}; }

void add_marked_range(EmptyRanges& ranges, const KeyRange& keys, uint64_t snapshot) {
  ranges.add_range({keys, Lsn(snapshot), Lsn(snapshot)}, {&keys.begin, 1});
}

TEST(EmptyRangesTest, SkipsALeadingRangeAndStopsBeforeALaterOne) {
  EmptyRanges ranges;
  add_marked_range(ranges, make_range(10, 20), 5);
  add_marked_range(ranges, make_range(30, 40), 7);
  EXPECT_EQ(ranges.skip_ranges(make_range(15, 99), Direction::kForward, Lsn(7)).unknown_keys, make_range(20, 30));
  EXPECT_EQ(ranges.skip_ranges(make_range(15, 99), Direction::kForward, Lsn(7)).deletion_lsn, Lsn(5));
  EXPECT_EQ(ranges.skip_ranges(make_range(15, 99), Direction::kForward, Lsn(6)).unknown_keys, make_range(20, 99));
  EXPECT_EQ(ranges.skip_ranges(make_range(0, 35), Direction::kBackward, Lsn(7)).unknown_keys, make_range(20, 30));
  EXPECT_EQ(ranges.skip_ranges(make_range(30, 40), Direction::kBackward, Lsn(7)).unknown_keys, std::nullopt);
}

TEST(EmptyRangesTest, GrowingRangeStaysUsableForSlightlyOlderSnapshotsInFewParts) {
  EmptyRanges ranges;
  add_marked_range(ranges, make_range(0, 1), 1);
  for (uint64_t step = 2; step <= 100'000; ++step) ranges.add_range({make_range(step - 1, step), Lsn(step)}, {});
  EXPECT_LE(ranges.get_range_count(), 20);
  for (const uint64_t age : {0, 10, 1000}) {
    const RangeSkip skip = ranges.skip_ranges({make_key(0), ""}, Direction::kForward, Lsn(100'000 - age));
    EXPECT_GE(skip.unknown_keys->begin, make_key(100'000 - 5 * age));
  }
}

TEST(EmptyRangesTest, InsertsKeepOnlyThePartsWithManyTombstones) {
  EmptyRanges ranges;
  const std::string mark = make_key(500'000);
  ranges.add_range({{}, Lsn(1)}, {&mark, 1});
  for (uint64_t number = 0; number < 1000; ++number) ranges.remove_key(make_key(number));
  EXPECT_EQ(ranges.get_range_count(), 1);
  EXPECT_EQ(ranges.skip_ranges({make_key(1000), ""}, Direction::kForward, Lsn(1)).unknown_keys, std::nullopt);
}

TEST(EmptyRangesTest, MemoryIsBounded) {
  EmptyRanges ranges;
  for (uint64_t i = 0; i < 50'000; ++i) add_marked_range(ranges, make_range(2 * i, 2 * i + 1), 1);
  EXPECT_LE(ranges.get_range_count(), 16'384);
}

TEST(EmptyRangesTest, SkipsOnlyKeysThatWereFoundEmptyByTheSnapshotAndNotRemovedSince) {
  constexpr uint64_t kKeyCount = 40;
  std::mt19937 random(1);
  const auto draw_range = [&] {
    return KeyRange{random() % 8 == 0 ? "" : make_key(random() % kKeyCount),
                    random() % 8 == 0 ? "" : make_key(random() % kKeyCount)};
  };
  EmptyRanges ranges;
  std::vector<uint64_t> first_empty_snapshots(kKeyCount, UINT64_MAX);
  size_t skipped_count = 0;
  for (uint64_t step = 10; step < 20'000; ++step) {
    const KeyRange keys = draw_range();
    const uint64_t snapshot = step - random() % 10;
    const Direction direction = random() % 2 == 0 ? Direction::kForward : Direction::kBackward;
    const uint64_t removed_number = random() % kKeyCount;
    ranges.remove_key(make_key(removed_number));
    first_empty_snapshots[removed_number] = UINT64_MAX;
    if (keys.is_empty()) continue;
    const auto unknown = ranges.skip_ranges(keys, direction, Lsn(snapshot)).unknown_keys;
    ASSERT_TRUE(!unknown || (!unknown->is_empty() && intersect_ranges(*unknown, keys) == *unknown));
    const bool is_added = random() % 4 == 0;
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const std::string key = make_key(number);
      if (!keys.contains(key)) continue;
      if (!unknown || (direction == Direction::kForward ? key < unknown->begin : !unknown->is_before_end(key))) {
        ASSERT_LE(first_empty_snapshots[number], snapshot) << "key " << number << " in step " << step;
        ++skipped_count;
      }
      if (is_added) first_empty_snapshots[number] = std::min(first_empty_snapshots[number], snapshot);
    }
    if (is_added) add_marked_range(ranges, keys, snapshot);
  }
  EXPECT_GT(skipped_count, 1000);
}

// Leaves count tombstones on the page servers.
Task<> create_tombstones(EngineFixture& fixture, uint64_t count = 100) {
  for (const char* const row : {"job", ""}) {
    const SessionPointer writer = fixture.begin_session();
    for (uint64_t number = 0; number < count; ++number) co_await write_text(*writer, make_key(number), row);
    co_await commit_durably(*writer);
  }
  co_await fixture.wait_until_versions_dropped();
}

Task<std::vector<std::string>> read_newest_range(EngineFixture& fixture) {
  const SessionPointer reader = fixture.begin_session();
  co_return co_await read_whole_range(*reader, kFirstTable);
}

TEST(EmptyRangeReadTest, RowThatCommitsAfterTheReadersSnapshotIsNotSkipped) {
  for (const bool is_dropped : {false, true}) {
    simulate_engine([&](EngineFixture& fixture) -> Task<> {
      co_await create_tombstones(fixture);
      const SessionPointer old_reader = fixture.begin_session(IsolationLevel::kRepeatableRead);
      co_await fixture.commit_row(make_key(50), "late");
      if (is_dropped) co_await fixture.wait_until_versions_dropped();
      EXPECT_TRUE((co_await read_whole_range(*old_reader, kFirstTable)).empty());
      EXPECT_EQ(co_await read_newest_range(fixture), std::vector{make_key(50) + "=late"});
    });
  }
}

// The page servers of the fixture end a response after 16 keys on average, so a pass takes about 125 requests.
constexpr uint64_t kLongPassKeyCount = 2000;

// Passes the tombstones in direction, while written_key gets a row whose version is dropped. Returns the page reads of
// a later pass, which must see that row.
uint64_t count_reads_after_long_pass(Direction direction, const std::string& written_key) {
  uint64_t read_count = 0;
  simulate_engine([&](EngineFixture& fixture) -> Task<> {
    co_await create_tombstones(fixture, kLongPassKeyCount);
    const KeyRange keys = make_range(0, kLongPassKeyCount);
    const SessionPointer reader = fixture.begin_session(IsolationLevel::kRepeatableRead);
    KeyRange remaining = keys;
    for (int i = 0; i < 10; ++i)
      remaining = *(co_await reader->read_range(kFirstTable, remaining, direction, 1))->remaining;
    co_await fixture.commit_row(written_key, "late");
    co_await fixture.wait_until_versions_dropped();
    EXPECT_TRUE((co_await read_whole_range(*reader, kFirstTable, remaining, direction)).empty());

    const uint64_t previous_count = fixture.get_metric("range_page_reads");
    const SessionPointer later_reader = fixture.begin_session();
    // This limit bypasses the range cache.
    const auto rows = co_await read_whole_range(*later_reader, kFirstTable, keys, direction, 1000);
    EXPECT_EQ(rows, std::vector<std::string>(keys.contains(written_key) ? 1 : 0, written_key + "=late"));
    read_count = fixture.get_metric("range_page_reads") - previous_count;
  });
  return read_count;
}

TEST(EmptyRangeReadTest, LongPassIsRememberedUpToTheFirstKeyThatWasWrittenAhead) {
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    const auto count_reads = [&](uint64_t distance) {
      const uint64_t number = direction == Direction::kForward ? distance : kLongPassKeyCount - 1 - distance;
      return count_reads_after_long_pass(direction, make_key(number));
    };
    EXPECT_LE(count_reads_after_long_pass(direction, make_key(2 * kLongPassKeyCount)), 10);
    EXPECT_LE(count_reads(5), 10);
    EXPECT_LE(count_reads(kLongPassKeyCount - 100), 20);
  }
}

TEST(EmptyRangeReadTest, InsertsAndLoadsAppearInASkippedRange) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await create_tombstones(fixture);
    for (int round = 0; round < 3; ++round) co_await read_newest_range(fixture);
    const uint64_t page_read_count = fixture.get_metric("range_page_reads");
    EXPECT_TRUE((co_await read_newest_range(fixture)).empty());
    EXPECT_EQ(fixture.get_metric("range_page_reads"), page_read_count);

    const SessionPointer writer = fixture.begin_session();
    co_await write_text(*writer, make_key(10), "new");
    std::vector expected = {make_key(10) + "=new"};
    EXPECT_EQ(co_await read_whole_range(*writer, kFirstTable), expected);
    co_await commit_durably(*writer);
    EXPECT_EQ(co_await read_newest_range(fixture), expected);

    const std::map<std::string, std::string> rows = {{make_key(60), "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
    EXPECT_TRUE(co_await fixture.propose_change(publish));
    expected.push_back(make_key(60) + "=loaded");
    EXPECT_EQ(co_await read_newest_range(fixture), expected);
  });
}

}  // namespace
}  // namespace sidedb
