#include "primary/record_times.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

TEST(RecordTimesTest, NeverReturnsALaterRecordAndLosesPrecisionWithAge) {
  constexpr int64_t kRecordInterval = 200;
  constexpr int64_t kEndTime = 600'000'000;
  RecordTimes times;
  for (int64_t time = kRecordInterval; time <= kEndTime; time += kRecordInterval) times.add_record(Lsn(time), time);
  EXPECT_EQ(times.find_lsn(0), std::nullopt);
  for (const auto& [age, maximum_error] : {std::pair(1'000'000, 0), {100'000'000, 4096}, {500'000'000, 131'072}}) {
    const int64_t error = kEndTime - age - static_cast<int64_t>(times.find_lsn(kEndTime - age).value_or(Lsn()).value);
    EXPECT_GE(error, 0);
    EXPECT_LE(error, maximum_error);
  }
}

TEST(RecordTimesTest, AClockThatStepsBackDoesNotMakeARecordOlder) {
  RecordTimes times;
  times.add_record(Lsn(1), 1000);
  times.add_record(Lsn(2), 9000);
  times.add_record(Lsn(3), 2000);
  EXPECT_EQ(times.find_lsn(5000), Lsn(1));
}

TEST(RecordTimesTest, LoggedTimesCoverTheTombstoneHistory) {
  Catalog catalog{.recorded_times = {{Lsn(10), 100'000'000}, {Lsn(20), 700'000'000}}};
  EXPECT_EQ(find_logged_lsn_at_time(catalog, 800'000'000)->lsn, Lsn(20));
  EXPECT_EQ(find_logged_lsn_at_time(catalog, 701'000'000)->lsn, Lsn(10));
  EXPECT_EQ(find_logged_lsn_at_time(catalog, 0)->lsn, Lsn(1));
  catalog.tombstone_horizon = Lsn(5);
  EXPECT_TRUE(find_logged_lsn_at_time(catalog, 0).has_error(ErrorCode::kInvalidParameterValue));
}

}  // namespace
}  // namespace sidedb
