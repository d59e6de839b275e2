#include "page_server/history_retention.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

class HistoryRetentionTest : public testing::Test {
 protected:
  static TimePoint make_time(int seconds) { return TimePoint() + std::chrono::seconds(seconds); }

  // Applies LSN 100 * t at each second t up to end_seconds.
  void advance_time(int end_seconds) {
    while (now_seconds_ < end_seconds) {
      ++now_seconds_;
      retention_.update_horizon(Lsn(100 * now_seconds_), make_time(now_seconds_));
    }
  }

  Status renew_lease(uint64_t holder, uint64_t lsn) {
    return retention_.renew_lease(holder, Lsn(lsn), make_time(now_seconds_));
  }

  int now_seconds_ = 0;
  HistoryRetention retention_{{.read_lease_ms = 10'000, .minimum_history_ms = 5'000}, Lsn(50), make_time(0)};
};

TEST_F(HistoryRetentionTest, PausesForOneLeaseLengthThenTrailsByTheMinimumWindow) {
  advance_time(9);
  EXPECT_EQ(retention_.get_horizon(), Lsn(50));
  advance_time(10);
  EXPECT_EQ(retention_.get_horizon(), Lsn(500));
}

TEST_F(HistoryRetentionTest, LeaseHoldsTheHorizonUntilItExpires) {
  advance_time(10);
  ASSERT_TRUE(renew_lease(1, 600));
  advance_time(19);
  EXPECT_EQ(retention_.get_horizon(), Lsn(600));
  advance_time(20);
  EXPECT_EQ(retention_.get_horizon(), Lsn(1500));
}

TEST_F(HistoryRetentionTest, ReleaseAffectsOnlyItsHolder) {
  advance_time(10);
  ASSERT_TRUE(renew_lease(1, 600));
  ASSERT_TRUE(renew_lease(2, 700));
  ASSERT_TRUE(renew_lease(1, 0));
  advance_time(15);
  EXPECT_EQ(retention_.get_horizon(), Lsn(700));
}

TEST_F(HistoryRetentionTest, LeaseBeforeTheHorizonFailsButSuspendsCollection) {
  advance_time(10);
  EXPECT_TRUE(renew_lease(1, 499).has_error(ErrorCode::kSnapshotTooOld));
  advance_time(15);
  EXPECT_EQ(retention_.get_horizon(), Lsn(500));
  EXPECT_EQ(retention_.get_collection_horizon(), Lsn(499));
}

}  // namespace
}  // namespace sidedb
