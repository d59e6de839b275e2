#include "catalog/shared_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/serialization.h"

namespace sidedb {
namespace {

TEST(SharedMapTest, BehavesLikeAStandardMapAndLeavesItsCopiesUnchanged) {
  std::mt19937 random(1);
  SharedMap<int, int> map;
  std::map<int, int> model;
  std::vector<std::pair<SharedMap<int, int>, std::string>> copies;
  for (int step = 0; step < 20'000; ++step) {
    const int key = static_cast<int>(random() % 1000);
    // Phases of growth alternate with phases that empty whole chunks.
    if (step / 5000 % 2 == 0) {
      map[key] = model[key] = step;
    } else {
      ASSERT_EQ(map.erase(key), model.erase(key));
    }
    const int probe = static_cast<int>(random() % 1000);
    ASSERT_EQ(map.contains(probe), model.contains(probe));
    ASSERT_EQ(std::distance(map.begin(), map.lower_bound(probe)),
              std::distance(model.begin(), model.lower_bound(probe)));
    if (step % 100 == 0) copies.emplace_back(map, serialize(model));
  }
  for (const auto& [copy, expected_bytes] : copies) {
    EXPECT_EQ(serialize(copy), expected_bytes);
    EXPECT_TRUE((*deserialize<SharedMap<int, int>>(expected_bytes) == copy));
  }
  EXPECT_FALSE(copies[1].first == copies[2].first);
}

TEST(SharedMapTest, ChangeOfACopySharesTheDistantEntries) {
  SharedMap<int, int> map;
  for (int key = 0; key < 1000; ++key) map[key] = key;
  SharedMap<int, int> copy = map;
  copy[999] = 0;
  EXPECT_EQ(&copy.at(0), &map.at(0));
  EXPECT_EQ(map.at(999), 999);
}

}  // namespace
}  // namespace sidedb
