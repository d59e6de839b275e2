#include "scan/scan_units.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace sidedb {
namespace {

constexpr uint64_t kBucketRowCount = 8000;
enum class KeyShape : uint8_t { kInteger, kUuid, kText };

std::string encode_integer(uint64_t value) {
  const uint64_t big_endian = __builtin_bswap64(value);
  return {reinterpret_cast<const char*>(&big_endian), sizeof big_endian};
}

// Each seed samples other keys of the same distribution, as another replica's segments would.
KeyHistogram make_histogram(KeyShape shape, uint64_t row_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  KeyHistogram histogram;
  for (uint64_t first_row = 0; first_row < row_count; first_row += kBucketRowCount) {
    const uint64_t row = first_row + random() % kBucketRowCount;
    histogram.push_back({shape == KeyShape::kInteger ? encode_integer(row | uint64_t{1} << 63)
                         : shape == KeyShape::kUuid  ? encode_integer(UINT64_MAX / row_count * row) + "12345678"
                                                     : fmt::format("order-{}", row),
                         kBucketRowCount});
  }
  std::ranges::sort(histogram, {}, &KeyBucket::first_key);
  return histogram;
}

std::vector<NodeName> make_workers(size_t worker_count) {
  std::vector<NodeName> workers;
  for (size_t i = 1; i <= worker_count; ++i) workers.push_back(fmt::format("scan-{}", i));
  return workers;
}

// The owner of each key of `keys` under the units for histogram.
std::vector<NodeName> list_owners(const KeyHistogram& keys, const KeyHistogram& histogram,
                                  const std::vector<NodeName>& workers) {
  const std::vector<ScanUnit> units = assign_scan_units(histogram, workers);
  std::vector<NodeName> owners;
  for (auto unit = units.begin(); const KeyBucket& bucket : keys) {
    while (!unit->range.contains(bucket.first_key)) ++unit;
    owners.push_back(workers[unit->workers.front()]);
  }
  return owners;
}

double compute_moved_fraction(const std::vector<NodeName>& before, const std::vector<NodeName>& after) {
  return std::transform_reduce(before.begin(), before.end(), after.begin(), 0.0, std::plus(), std::not_equal_to()) /
         static_cast<double>(before.size());
}

class ScanUnitsTest : public testing::TestWithParam<KeyShape> {};

TEST_P(ScanUnitsTest, UnitsCoverAllKeysAndBalanceTheWorkers) {
  constexpr uint64_t kRowCount = 200'000'000;
  const KeyHistogram histogram = make_histogram(GetParam(), kRowCount, 1);
  for (const size_t worker_count : {1, 5, 7, 40, 200}) {
    const std::vector<ScanUnit> units = assign_scan_units(histogram, make_workers(worker_count));
    std::vector<uint64_t> loads(worker_count);
    std::vector<uint32_t> all_workers(worker_count);
    std::iota(all_workers.begin(), all_workers.end(), 0);
    std::string next_key;
    for (const ScanUnit& unit : units) {
      ASSERT_EQ(std::exchange(next_key, unit.range.end), unit.range.begin);
      ASSERT_FALSE(unit.range.is_empty());
      ASSERT_TRUE(std::ranges::is_permutation(unit.workers, all_workers));
      loads[unit.workers.front()] += unit.row_count;
    }
    EXPECT_EQ(next_key, "");
    EXPECT_EQ(std::reduce(loads.begin(), loads.end()), kRowCount);
    EXPECT_LE(std::ranges::max(loads), kRowCount / worker_count * 105 / 100) << worker_count;
    EXPECT_LE(units.size(), 14 * worker_count);
  }
}

TEST_P(ScanUnitsTest, FewKeysMoveWithTheSampleOrTheMembership) {
  const KeyHistogram histogram = make_histogram(GetParam(), 600'000'000, 1);
  std::vector<NodeName> workers = make_workers(40);
  const std::vector<NodeName> owners = list_owners(histogram, histogram, workers);
  const KeyHistogram other_sample = make_histogram(GetParam(), 600'000'000, 2);
  EXPECT_LT(compute_moved_fraction(owners, list_owners(histogram, other_sample, workers)), 0.1);
  std::ranges::reverse(workers);
  EXPECT_EQ(list_owners(histogram, histogram, workers), owners);
  workers.pop_back();
  EXPECT_LT(compute_moved_fraction(owners, list_owners(histogram, histogram, workers)), 0.2);
}

INSTANTIATE_TEST_SUITE_P(Shapes, ScanUnitsTest, testing::Values(KeyShape::kInteger, KeyShape::kUuid, KeyShape::kText));

TEST(SmallScanUnitsTest, SmallTableIsOneUnit) {
  for (const KeyHistogram& histogram : {KeyHistogram(), make_histogram(KeyShape::kInteger, 80'000, 1)}) {
    const std::vector<ScanUnit> units = assign_scan_units(histogram, make_workers(3));
    ASSERT_EQ(units.size(), 1);
    EXPECT_EQ(units.front().range, KeyRange());
  }
}

TEST(SmallScanUnitsTest, KeysThatArePrefixesOrEqualAreDivided) {
  const KeyHistogram histogram{{"", 10}, {"a", 10}, {"a", 10}, {std::string("a\0", 2), 10}, {"ab", 10}};
  std::vector<uint64_t> row_counts;
  for (const ScanUnit& unit : assign_scan_units(histogram, make_workers(8), 1)) row_counts.push_back(unit.row_count);
  EXPECT_EQ(row_counts, (std::vector<uint64_t>{10, 20, 10, 10}));
}

}  // namespace
}  // namespace sidedb
