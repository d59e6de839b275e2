#include "log_node/record_times.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

constexpr int64_t kSecond = 1'000'000;

std::pair<uint64_t, uint64_t> find_bounds(const RecordTimes& times, int64_t time) {
  const LsnBounds bounds = times.find_position(time);
  return {bounds.lower.value, bounds.upper.value};
}

std::pair<uint64_t, uint64_t> make_bounds(uint64_t lower, uint64_t upper) { return {lower, upper}; }

TEST(RecordTimesTest, BoundsContainTheTruePositionAndAreExactForRecentTimesAndWholeSeconds) {
  // Record i has one byte, and is written at i * kRecordInterval.
  constexpr int64_t kRecordInterval = 250;
  constexpr int64_t kEndTime = 400 * kSecond;
  RecordTimes times;
  for (int64_t i = 1; i <= kEndTime / kRecordInterval; ++i) times.add_record(Lsn(i), 1, i * kRecordInterval);
  RecordTimes restored_times;
  restored_times.restore_intervals(*times.copy_stored_intervals());

  for (int64_t time = 0; time <= kEndTime + kSecond; time += 12'500) {
    const uint64_t expected_lsn = std::min(time, kEndTime) / kRecordInterval;
    const auto [lower, upper] = find_bounds(times, time);
    ASSERT_LE(lower, expected_lsn);
    ASSERT_GE(upper, expected_lsn);
    const bool is_exact =
        time % kSecond == 0 || time > kEndTime - 40 * kSecond || (time % 1000 == 0 && time > kEndTime - 170 * kSecond);
    ASSERT_TRUE(lower == upper || !is_exact) << time;
    if (time % kSecond != 0) continue;
    ASSERT_EQ(find_bounds(restored_times, time), make_bounds(expected_lsn, expected_lsn));
  }
  EXPECT_EQ(find_bounds(times, kSecond * 3 / 2), make_bounds(4000, 8000));
}

TEST(RecordTimesTest, RecordsWithoutATimeMakeOnlyEarlierTimesUncertain) {
  RecordTimes times;
  times.add_record(Lsn(10), 10, 0);
  times.add_record(Lsn(20), 10, 5 * kSecond);
  times.add_record(Lsn(30), 10, 9 * kSecond);
  EXPECT_EQ(find_bounds(times, 4 * kSecond), make_bounds(0, 20));
  EXPECT_EQ(find_bounds(times, 6 * kSecond), make_bounds(20, 20));
}

TEST(RecordTimesTest, AReplayAfterARestoreMakesItsRecordsExactAgain) {
  const auto add_records = [](RecordTimes& times, int64_t first_lsn) {
    for (int64_t lsn = first_lsn; lsn <= 9; ++lsn) times.add_record(Lsn(lsn), 1, kSecond + lsn * 10);
  };
  RecordTimes times;
  add_records(times, 1);
  RecordTimes restored_times;
  restored_times.restore_intervals(*times.copy_stored_intervals());
  add_records(restored_times, 5);
  EXPECT_EQ(find_bounds(restored_times, kSecond + 75), make_bounds(7, 7));
  EXPECT_EQ(find_bounds(restored_times, kSecond + 25), make_bounds(0, 9));
}

TEST(RecordTimesTest, AClockThatIsSetBackMakesItsRecordsUncertain) {
  RecordTimes times;
  times.add_record(Lsn(1), 1, 100 * kSecond);
  times.add_record(Lsn(2), 1, 9000 * kSecond);
  times.add_record(Lsn(3), 1, 200 * kSecond);
  times.add_record(Lsn(4), 1, 300 * kSecond);
  times.add_record(Lsn(5), 1, 300 * kSecond - 1);
  EXPECT_EQ(find_bounds(times, 150 * kSecond), make_bounds(1, 3));
  EXPECT_EQ(find_bounds(times, 300 * kSecond - 1), make_bounds(3, 3));
  EXPECT_EQ(find_bounds(times, 300 * kSecond), make_bounds(5, 5));
}

TEST(RecordTimesTest, ARecordPrecedesATimeOnlyIfItWasDurableByThen) {
  RecordTimes times;
  times.add_record(Lsn(1), 1, 100 * kSecond);
  times.add_record(Lsn(2), 1, 110 * kSecond, 0, {Lsn(1), 101 * kSecond});
  times.add_record(Lsn(3), 1, 120 * kSecond, 0, {Lsn(1), 101 * kSecond});
  times.add_record(Lsn(4), 1, 130 * kSecond, 0, {Lsn(3), 125 * kSecond});
  RecordTimes restored_times;
  restored_times.restore_intervals(*times.copy_stored_intervals());
  for (const RecordTimes* source : {&times, &restored_times}) {
    EXPECT_EQ(find_bounds(*source, 115 * kSecond), make_bounds(1, 1));
    EXPECT_EQ(find_bounds(*source, 124 * kSecond), make_bounds(1, 1));
    EXPECT_EQ(find_bounds(*source, 125 * kSecond), make_bounds(3, 3));
  }
}

TEST(RecordTimesTest, TheLastRecordsOfATermAreUncertainUntilTheyAreKnownToBeDurable) {
  for (const int64_t durable_time : {111 * kSecond, 120 * kSecond + 20}) {
    RecordTimes times;
    times.add_record(Lsn(1), 1, 100 * kSecond);
    times.add_record(Lsn(2), 1, 110 * kSecond, 0, {Lsn(1), 101 * kSecond});
    times.add_record(Lsn(3), 1, 120 * kSecond + 10);
    times.add_record(Lsn(4), 1, 120 * kSecond + 30, 0, {Lsn(3), durable_time});
    const bool is_durable_early = durable_time < 120 * kSecond;
    EXPECT_EQ(find_bounds(times, 120 * kSecond + 15), is_durable_early ? make_bounds(3, 3) : make_bounds(1, 2));
    EXPECT_EQ(find_bounds(times, 120 * kSecond + 25), make_bounds(3, 3));
    RecordTimes restored_times;
    restored_times.restore_intervals(*times.copy_stored_intervals());
    for (const RecordTimes* source : {&times, &restored_times}) {
      EXPECT_EQ(find_bounds(*source, 110 * kSecond), make_bounds(1, is_durable_early ? 1 : 2));
      EXPECT_EQ(find_bounds(*source, 115 * kSecond), make_bounds(is_durable_early ? 2 : 1, 2));
    }
  }
}

TEST(RecordTimesTest, TheLastCommitTimeOfATermDoesNotApplyToItsOtherRecordsInFlight) {
  RecordTimes times;
  times.add_record(Lsn(1), 1, 100 * kSecond);
  times.add_record(Lsn(2), 1, 110 * kSecond, 0, {Lsn(1), 101 * kSecond});
  times.add_record(Lsn(3), 1, 111 * kSecond, 0, {Lsn(1), 101 * kSecond});
  times.add_record(Lsn(4), 1, 120 * kSecond);
  times.add_record(Lsn(5), 1, 121 * kSecond, 0, {Lsn(4), 115 * kSecond});
  EXPECT_EQ(find_bounds(times, 114 * kSecond), make_bounds(1, 3));
  EXPECT_TRUE(times.find_position(114 * kSecond).is_between_records);
  EXPECT_EQ(find_bounds(times, 115 * kSecond), make_bounds(3, 3));
}

TEST(RecordTimesTest, RepeatedTimesStayUncertainIfOnlyTheirSecondOccurrenceIsReplayed) {
  const auto add_records = [](RecordTimes& times, uint64_t first_lsn) {
    const std::vector<int64_t> seconds = {100, 130, 110, 115, 120, 150};
    for (uint64_t lsn = first_lsn; lsn <= seconds.size(); ++lsn)
      times.add_record(Lsn(lsn), 1, seconds[lsn - 1] * kSecond);
  };
  RecordTimes times;
  add_records(times, 1);
  RecordTimes restored_times;
  restored_times.restore_intervals(*times.copy_stored_intervals());
  add_records(restored_times, 4);
  EXPECT_EQ(find_bounds(restored_times, 125 * kSecond), make_bounds(1, 5));
}

TEST(RecordTimesTest, ALargeStepBackMakesOnlyTheTimesNearEarlierRecordsUncertain) {
  constexpr int64_t kHour = 3600 * kSecond;
  RecordTimes times;
  uint64_t lsn = 0;
  // The clock is briefly far behind, and later briefly far ahead.
  for (const int64_t time :
       {100 * kHour, 100 * kHour + 10 * kSecond, kHour, 101 * kHour, 9000 * kHour, 102 * kHour, 104 * kHour}) {
    times.add_record(Lsn(++lsn), 1, time, time);
  }
  RecordTimes restored_times;
  restored_times.restore_intervals(*times.copy_stored_intervals(), times.copy_abandoned_times());
  for (const RecordTimes* source : {&times, &restored_times}) {
    EXPECT_EQ(find_bounds(*source, 100 * kHour + 5 * kSecond), make_bounds(0, 3));
    EXPECT_EQ(find_bounds(*source, 103 * kHour), make_bounds(6, 6));
  }
}

TEST(RecordTimesTest, TimesThatAClockRepeatsAreUncertain) {
  RecordTimes times;
  uint64_t lsn = 0;
  for (const int64_t seconds : {100, 130, 140, 120, 125, 150}) times.add_record(Lsn(++lsn), 1, seconds * kSecond);
  EXPECT_EQ(find_bounds(times, 110 * kSecond), make_bounds(1, 1));
  EXPECT_EQ(find_bounds(times, 127 * kSecond), make_bounds(1, 5));
  EXPECT_EQ(find_bounds(times, 145 * kSecond), make_bounds(5, 5));
  // This node's clock confirms the reading before a step of hours.
  times.add_record(Lsn(7), 1, 9000 * kSecond, 9000 * kSecond);
  times.add_record(Lsn(8), 1, 200 * kSecond, 9001 * kSecond);
  EXPECT_EQ(find_bounds(times, 8999 * kSecond), make_bounds(6, 8));
}

}  // namespace
}  // namespace sidedb
