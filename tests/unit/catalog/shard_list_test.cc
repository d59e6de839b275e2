#include "catalog/shard_list.h"

#include <gtest/gtest.h>

#include <random>

#include "common/serialization.h"

namespace sidedb {
namespace {

TEST(ShardListTest, MatchesAVectorUnderRandomSplitsAndLeavesCopiesUnchanged) {
  std::mt19937_64 random(1);
  std::vector<Shard> expected{{ShardId(1)}};
  ShardList list{expected.front()};
  std::vector<std::pair<ShardList, std::string>> copies;
  for (uint64_t last_id = 1; last_id < 2000; last_id += 2) {
    const std::string key = std::to_string(random());
    const auto parent = std::ranges::find_if(expected, [&](const Shard& shard) { return shard.range.contains(key); });
    ASSERT_EQ(list.find_by_key(key) - list.begin(), parent - expected.begin());
    ASSERT_TRUE(list.find_by_id(parent->id) == list.find_by_key(key));
    const Shard children[] = {{ShardId(last_id + 1), {parent->range.begin, key}},
                              {ShardId(last_id + 2), {key, parent->range.end}}};
    list.replace_shard(parent->id, children);
    ASSERT_TRUE(list.find_by_id(parent->id) == list.end());
    expected.insert(expected.erase(parent), std::begin(children), std::end(children));
    if (last_id % 100 == 99) copies.emplace_back(list, serialize(expected));
  }
  for (const auto& [copy, expected_bytes] : copies) {
    EXPECT_EQ(serialize(copy), expected_bytes);
    EXPECT_EQ(serialize(*deserialize<ShardList>(expected_bytes)), expected_bytes);
  }
}

TEST(ShardListTest, ACopySharesTheShardsThatAreFarFromAChange) {
  ShardList list;
  for (uint64_t id = 1; id <= 1000; ++id) list.insert(list.end(), {ShardId(id)});
  ShardList copy = list;
  copy.replace_shard(ShardId(1), std::vector<Shard>{{ShardId(1001)}});
  EXPECT_EQ(&copy.back(), &list.back());
  EXPECT_EQ(list.front().id, ShardId(1));
}

}  // namespace
}  // namespace sidedb
