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
    const std::string end(i + 1 == replicas.size() ? 0 : 1, static_cast<char>('b' + i));
    map.shards.insert(map.shards.end(), {ShardId(2 * i), {begin, end}, replicas[i]});
  }
  return map;
}

std::vector<std::string> format_unread_ranges(const ScanSchedule& schedule, const KeyRange& range = {}) {
  std::vector<std::string> ranges;
  for (const KeyRange& part : schedule.list_unread_parts({&range, 1}, 100))
    ranges.push_back(part.begin + "-" + part.end);
  return ranges;
}

TEST(ScanScheduleTest, ServersGetEqualShares) {
  const ShardMap map = make_shard_map({{"y", "z"}, {"y", "z"}, {"x", "z"}, {"x", "z"}, {"x", "y"}, {"x", "y"}});
  const ScanSchedule schedule(map, {KeyRange()});
  std::string servers;
  for (const Shard& shard : map.shards)
    servers += shard.replicas[schedule.find_range(shard.range.begin)->shard->replica_index];
  EXPECT_THAT(servers, testing::UnorderedElementsAre('x', 'x', 'y', 'y', 'z', 'z'));
}

TEST(ScanScheduleTest, RangesAreDividedAtShardsAndJoinedWithinThem) {
  ScanSchedule schedule(make_shard_map({{"x"}, {"x"}, {"x"}}), {{"b5", ""}, {"a1", "a2"}, {"a2", "b1"}, {"b3", "b2"}});
  EXPECT_THAT(format_unread_ranges(schedule), ElementsAre("a1-b", "b-b1", "b5-c", "c-"));
  EXPECT_THAT(format_unread_ranges(schedule, {"b0", "b6"}), ElementsAre("b0-b1", "b5-b6"));
  EXPECT_EQ(schedule.find_range("b1"), nullptr);
  EXPECT_EQ(schedule.take_range({"b7", ""}).range, (KeyRange{"b7", "c"}));
  const UnreadRange taken = schedule.take_range({"c3", "c4"});
  EXPECT_THAT(format_unread_ranges(schedule, {"b5", ""}), ElementsAre("b5-b7", "c-c3", "c4-"));
  schedule.return_range(taken);
  EXPECT_THAT(format_unread_ranges(schedule, {"b5", ""}), ElementsAre("b5-b7", "c-"));
}

}  // namespace
}  // namespace sidedb
