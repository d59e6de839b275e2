// The eviction policy of ColumnCache under cyclic scans.
#include "storage/cache/column_cache.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

constexpr uint32_t kCapacityStripeCount = 160;
constexpr uint32_t kResidentStripeCount = 150;

class ColumnCacheTest : public testing::Test {
 public:
  // Returns the number of hits.
  uint32_t scan_column(uint32_t column, uint32_t stripe_count, CachePriority priority = CachePriority::kLow) {
    const ColumnId id(column);
    uint32_t hit_count = 0;
    for (uint32_t stripe = 0; stripe < stripe_count; ++stripe) {
      if (StripeColumnPointer found; cache.find_columns(1, stripe, {&id, 1}, {&found, 1})) {
        ++hit_count;
      } else {
        cache.insert_column({1, stripe, column}, chunks, priority, lifetime);
      }
      EXPECT_LE(cache.get_size_bytes(), kCapacityStripeCount * chunks->get_memory_bytes());
    }
    return hit_count;
  }

  StripeColumnPointer chunks = std::make_shared<StripeColumn>(std::string(64 << 10, 'x'));
  ColumnCache::SegmentLifetime lifetime = std::make_shared<bool>();
  ColumnCache cache{kCapacityStripeCount * chunks->get_memory_bytes()};
};

TEST_F(ColumnCacheTest, ScansThatExceedTheCapacityKeepAStableSubset) {
  for (int round = 0; round < 10; ++round) {
    const uint32_t hit_count = scan_column(1, 100) + scan_column(2, 100) + scan_column(3, 100);
    EXPECT_EQ(hit_count, round == 0 ? 0 : kResidentStripeCount);
  }
}

TEST_F(ColumnCacheTest, RepeatedScanReplacesColumnsThatAreNoLongerUsed) {
  scan_column(1, kCapacityStripeCount);
  EXPECT_EQ(scan_column(2, 60), 0);
  scan_column(2, 60);
  EXPECT_GE(scan_column(2, 60), 58);
}

TEST_F(ColumnCacheTest, SingleLargeScanReplacesNothing) {
  scan_column(1, kResidentStripeCount);
  scan_column(2, 10'000);
  EXPECT_TRUE(cache.contains_column({1, 9'999, 2}));
  EXPECT_EQ(scan_column(1, kResidentStripeCount), kResidentStripeCount);
}

TEST_F(ColumnCacheTest, HighPriorityReplacesLowPriorityAtOnce) {
  scan_column(1, 100);
  scan_column(2, 100, CachePriority::kHigh);
  for (int round = 0; round < 5; ++round) {
    EXPECT_GE(scan_column(1, 100), kResidentStripeCount - 100);
    EXPECT_EQ(scan_column(2, 100, CachePriority::kHigh), 100);
  }
}

TEST_F(ColumnCacheTest, IdleEntriesGiveUpTheirRoom) {
  scan_column(1, kResidentStripeCount, CachePriority::kHigh);
  for (uint32_t i = 0; i <= ColumnCache::kMaximumIdleCollections; ++i) cache.collect_entries();
  scan_column(2, 100);
  EXPECT_EQ(scan_column(2, 100), 100);
}

}  // namespace
}  // namespace sidedb
