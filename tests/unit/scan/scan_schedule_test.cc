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

std::vector<std::string> format_ranges(const ServerScan& server) {
  std::vector<std::string> ranges;
  ranges.reserve(server.ranges.size());
  for (const UnreadRange& unread : server.ranges) ranges.push_back(unread.range.begin + "-" + unread.range.end);
  return ranges;
}

TEST(ScanScheduleTest, ServersGetEqualSharesAndAlternate) {
  const ShardMap map = make_shard_map({{"y", "z"}, {"y", "z"}, {"x", "z"}, {"x", "z"}, {"x", "y"}, {"x", "y"}});
  ScanSchedule schedule(map, {KeyRange()}, 0);
  std::string servers;
  while (std::optional<ServerScan> server = schedule.take_server()) {
    const UnreadRange first = server->ranges.front();
    servers += map.find_shard_for_key(first.range.begin).replicas[first.replica_index];
    ASSERT_TRUE(server->remove_keys(first.range.begin, ""));
    EXPECT_GT(schedule.get_unfinished_server_count(), 0);
    schedule.return_server(*std::move(server));
  }
  EXPECT_EQ(schedule.get_unfinished_server_count(), 0);
  EXPECT_EQ(servers.substr(0, 3), servers.substr(3));
  EXPECT_THAT(servers.substr(3), testing::UnorderedElementsAre('x', 'y', 'z'));
}

TEST(ScanScheduleTest, FinishedServerTakesTheLastShardOfASlowOne) {
  const ShardMap map = make_shard_map({{"x", "y"}, {"x", "y"}, {"x", "y"}, {"x", "y"}});
  ScanSchedule schedule(map, {KeyRange()}, 0);
  ServerScan slow = schedule.take_server().value();
  ServerScan fast = schedule.take_server().value();
  ASSERT_THAT(format_ranges(slow), ElementsAre("-b", "b-c"));
  fast.ranges.clear();
  schedule.return_server(std::move(fast));
  ASSERT_TRUE(slow.remove_keys("", "a1"));
  schedule.return_server(std::move(slow));
  ASSERT_EQ(schedule.get_unfinished_server_count(), 1);
  slow = schedule.take_server().value();
  slow.fetch_duration = 1s;
  schedule.return_server(std::move(slow));

  fast = schedule.take_server().value();
  ASSERT_THAT(format_ranges(fast), ElementsAre("b-c"));
  EXPECT_EQ(fast.ranges.front().replica_index, 1);
  EXPECT_THAT(format_ranges(schedule.take_server().value()), ElementsAre("a1-b"));
}

TEST(ScanScheduleTest, ScanContinuesAfterTheBatchAndWrapsAround) {
  ServerScan server = ScanSchedule(make_shard_map({{"x"}, {"x"}, {"x"}}), {KeyRange()}, 0).take_server().value();
  ASSERT_TRUE(server.remove_keys("", "a1"));
  ASSERT_TRUE(server.remove_keys("b5", "b7"));
  EXPECT_THAT(format_ranges(server), ElementsAre("b7-c", "c-", "a1-b", "b-b5"));
  ASSERT_TRUE(server.remove_keys("c3", ""));
  EXPECT_THAT(format_ranges(server), ElementsAre("a1-b", "b-b5", "b7-c", "c-c3"));
}

TEST(ScanScheduleTest, BatchOutsideTheUnreadRangesIsRefused) {
  ServerScan server =
      ScanSchedule(make_shard_map({{"x"}, {"x"}, {"x"}}), {KeyRange{"a1", "c"}}, 0).take_server().value();
  for (const KeyRange& batch : std::vector<KeyRange>{{"a0", "a2"}, {"c", ""}, {"a1", "b1"}, {"a2", "a2"}}) {
    EXPECT_TRUE(server.remove_keys(batch.begin, batch.end).has_error(ErrorCode::kProtocolViolation));
  }
  EXPECT_THAT(format_ranges(server), ElementsAre("a1-b", "b-c"));
}

TEST(ScanScheduleTest, EmptyRangeIsFinished) {
  EXPECT_EQ(ScanSchedule(make_shard_map({{"x"}}), {KeyRange{"b", "a"}}, 7).get_unfinished_server_count(), 0);
}

}  // namespace
}  // namespace sidedb
