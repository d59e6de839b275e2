#include "scan/scan_schedule.h"

#include <gmock/gmock.h>

namespace sidedb {
namespace {

using testing::ElementsAre;

// Shard i begins at the i-th letter, except the first.
ShardMap make_shard_map(const std::vector<std::vector<NodeName>>& replicas) {
  ShardMap map;
  for (size_t i = 0; i < replicas.size(); ++i) {
    const std::string begin(i == 0 ? 0 : 1, static_cast<char>('a' + i));
    if (i > 0) map.shards.back().range.end = begin;
    map.shards.push_back({ShardId(2 * i), {begin, ""}, replicas[i]});
  }
  return map;
}

// Reads each remaining range in one batch.
std::vector<std::string> read_remaining_ranges(ScanSchedule& schedule) {
  std::vector<std::string> ranges;
  while (std::optional<ScheduledRange> scheduled = schedule.take_range()) {
    ranges.push_back(scheduled->range.begin + "-" + scheduled->range.end);
    EXPECT_FALSE(schedule.is_finished());
    schedule.return_range(*std::move(scheduled), "", "");
  }
  EXPECT_TRUE(schedule.is_finished());
  return ranges;
}

TEST(ScanScheduleTest, ServersGetEqualSharesAndAlternate) {
  const ShardMap map = make_shard_map({{"y", "z"}, {"y", "z"}, {"x", "z"}, {"x", "z"}, {"x", "y"}, {"x", "y"}});
  ScanSchedule schedule(map, {}, 0);
  std::string servers;
  while (const std::optional<ScheduledRange> scheduled = schedule.take_range()) {
    EXPECT_EQ(scheduled->is_first, servers.size() < 3);
    servers += map.find_shard_for_key(scheduled->range.begin).replicas[scheduled->replica_index];
  }
  EXPECT_EQ(servers.substr(0, 3), servers.substr(3));
  EXPECT_THAT(servers.substr(3), testing::UnorderedElementsAre('x', 'y', 'z'));
}

TEST(ScanScheduleTest, ScanContinuesAtTheSharedKeyAndWrapsAround) {
  ScanSchedule schedule(make_shard_map({{"x"}, {"x"}, {"x"}}), {}, 0);
  schedule.return_range(schedule.take_range().value(), "a1", "b5");
  EXPECT_THAT(read_remaining_ranges(schedule), ElementsAre("b5-c", "c-", "a1-b", "b-b5"));
}

TEST(ScanScheduleTest, SharedKeyOutsideTheUnreadRangesIsIgnored) {
  for (const std::string_view shared_key : {"a0", "a1", "c5"}) {
    ScanSchedule schedule(make_shard_map({{"x"}, {"x"}, {"x"}}), {"a", "c"}, 0);
    schedule.return_range(schedule.take_range().value(), "a1", shared_key);
    EXPECT_THAT(read_remaining_ranges(schedule), ElementsAre("a1-b", "b-c"));
  }
}

TEST(ScanScheduleTest, EmptyRangeIsFinished) {
  ScanSchedule schedule(make_shard_map({{"x"}}), {"b", "a"}, 7);
  EXPECT_THAT(read_remaining_ranges(schedule), ElementsAre());
}

}  // namespace
}  // namespace sidedb
