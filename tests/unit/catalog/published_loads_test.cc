#include "catalog/published_loads.h"

#include <gtest/gtest.h>

#include <random>

#include "common/serialization.h"

namespace sidedb {
namespace {

TEST(PublishedLoadsTest, CopiesStayEqualToTheMapsOfTheirTime) {
  std::mt19937_64 random(1);
  std::vector<std::pair<PublishedLoads, std::map<std::string, PublishedLoad>>> versions(1);
  for (uint64_t i = 1; i <= 500; ++i) {
    auto [loads, expected_loads] = versions.back();
    const std::string label = std::to_string(random() % 1000);
    if (i % 100 == 0) {
      loads.erase_before(label);
      expected_loads.erase(expected_loads.begin(), expected_loads.lower_bound(label));
    } else if (expected_loads.emplace(label, PublishedLoad{LoadId(i)}).second) {
      ASSERT_EQ(loads.find_load(label), nullptr);
      loads.insert(loads.end(), {label, {LoadId(i)}});
      ASSERT_EQ(loads.find_load(label)->id, LoadId(i));
    }
    versions.emplace_back(loads, expected_loads);
  }
  for (const auto& [loads, expected_loads] : versions) {
    ASSERT_EQ(serialize(loads), serialize(expected_loads));
    ASSERT_EQ(serialize(*deserialize<PublishedLoads>(serialize(expected_loads))), serialize(expected_loads));
  }
}

TEST(PublishedLoadsTest, AChangedCopySharesItsEntries) {
  PublishedLoads loads;
  for (int64_t i = 0; i < 100'000; ++i) loads.insert(loads.end(), {format_generated_label(i * 1'000'000, 0), {}});
  PublishedLoads copy = loads;
  copy.insert(copy.end(), {"night", {}});
  EXPECT_EQ(copy.size(), loads.size() + 1);
  for (const auto& [label, load] : loads) ASSERT_EQ(copy.find_load(label), &load);
}

}  // namespace
}  // namespace sidedb
