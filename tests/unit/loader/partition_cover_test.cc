#include "bulk_load/driver/partition_cover.h"

#include <gtest/gtest.h>

#include <random>

namespace sidedb {
namespace {

TEST(PartitionCoverTest, IsExactForFewRanges) {
  const std::vector<PartitionSize> sizes{{0}, {3}, {1}, {0}, {0}, {9}};
  const std::vector<PartitionCover::Range> expected_ranges{{11, 13}, {15, 16}};
  EXPECT_EQ(PartitionCover::cover_entries(sizes, 10).ranges, expected_ranges);
}

TEST(PartitionCoverTest, CoversScatteredEntriesAndKeepsTheLargestGap) {
  std::mt19937 generator(1);
  std::vector<PartitionSize> sizes(20'000);
  for (size_t i = 0; i < sizes.size(); ++i) sizes[i].entry_count = i / 1000 == 7 ? 0 : generator() % 2;
  const PartitionCover cover = PartitionCover::cover_entries(sizes, 0);
  EXPECT_EQ(cover.ranges.size(), PartitionCover::kMaximumRangeCount);
  for (size_t i = 0; i < sizes.size(); ++i) ASSERT_TRUE(sizes[i].entry_count == 0 || cover.contains(i)) << i;
  EXPECT_FALSE(cover.contains(7500));
}

}  // namespace
}  // namespace sidedb
