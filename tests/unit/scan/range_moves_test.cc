#include "scan/fragments/range_moves.h"

#include <gmock/gmock.h>

#include "scan/fragments/shrinkable_scan.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kMillion = 1'000'000;

TEST(RangeMovesTest, SlowFragmentEndsTogetherWithItsReceivers) {
  const FragmentProgress fragments[] = {{kMillion, 10e6}, {50 * kMillion, 1e6}};
  const double idle_speeds[] = {6e6, 3e6};
  const std::vector<RangeMove> moves = plan_range_moves(fragments, idle_speeds, 1s);
  EXPECT_THAT(moves[0].receivers, IsEmpty());
  EXPECT_THAT(moves[1].receivers, ElementsAre(0, 1));
  EXPECT_NEAR(moves[1].row_count, 45 * kMillion, 100);
}

TEST(RangeMovesTest, FragmentsWithoutProgressShareTheReceivers) {
  const FragmentProgress fragments[] = {{10 * kMillion, 0}, {10 * kMillion, 0}};
  const double idle_speeds[] = {1e6, 1e6, 1e6, 1e6};
  for (const RangeMove& move : plan_range_moves(fragments, idle_speeds, 1s)) {
    EXPECT_EQ(move.receivers.size(), 2);
    EXPECT_NEAR(move.row_count, 10 * kMillion, 100);
  }
}

TEST(RangeMovesTest, SmallMovesAndSmallGainsAreOmitted) {
  const double idle_speeds[] = {1e6, 1e6};
  const FragmentProgress few_rows[] = {{kMinimumMovedRowCount / 2, 0}};
  EXPECT_THAT(plan_range_moves(few_rows, idle_speeds, 1s)[0].receivers, IsEmpty());
  const FragmentProgress many_rows[] = {{9 * kMillion, 1e6}};
  EXPECT_THAT(plan_range_moves(many_rows, idle_speeds, 5s)[0].receivers, ElementsAre(0, 1));
  EXPECT_THAT(plan_range_moves(many_rows, idle_speeds, 7s)[0].receivers, IsEmpty());
}

TEST(RangeMovesTest, SlicesCoverTheirRangesAndGoToPreferredWorkers) {
  const ScanUnit unit{{"", ""}, 40, {0, 7, 5, 3}, {{"b", 10}, {"d", 10}, {"f", 10}, {"h", 10}}};
  const std::vector<KeyRange> ranges = subtract_ranges({KeyRange()}, std::vector<KeyRange>{{"c", "e"}});
  EXPECT_THAT(ranges, ElementsAre(KeyRange{"", "c"}, KeyRange{"e", ""}));
  std::vector<UnitSlice> slices;
  append_unit_slices(unit, ranges, slices);
  EXPECT_EQ(list_slice_ranges(slices), ranges);
  EXPECT_EQ(sum_row_counts(slices), 30);

  const uint32_t workers[] = {3, 5};
  const double speeds[] = {2, 1};
  const std::vector<std::vector<UnitSlice>> parts = divide_slices(slices, workers, speeds);
  EXPECT_THAT(list_slice_ranges(parts[1]), ElementsAre(KeyRange{"", "c"}));
  EXPECT_THAT(list_slice_ranges(parts[0]), ElementsAre(KeyRange{"e", ""}));
}

}  // namespace
}  // namespace sidedb
