#include "page_server/history/history_retention.h"

#include <gmock/gmock.h>

#include <random>

#include "page_client/read_lease.h"

namespace sidedb {
namespace {

using testing::ElementsAre;

LsnRange make_range(uint64_t begin, uint64_t end) { return {Lsn(begin), Lsn(end)}; }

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
    return retention_.renew_lease(holder, Lsn(lsn), {}, make_time(now_seconds_));
  }

  Status renew_exact_lease(uint64_t holder, uint64_t lsn) {
    return retention_.renew_lease(holder, Lsn(lsn), make_lease_request(holder, {Lsn(lsn)}).gaps,
                                  make_time(now_seconds_));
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

TEST_F(HistoryRetentionTest, GapsOpenBetweenLeasedPositionsAndTrailTheWindowByOneLeaseLength) {
  for (int seconds = 1; seconds <= 30; ++seconds) {
    ASSERT_TRUE(renew_exact_lease(1, 100));
    ASSERT_TRUE(renew_exact_lease(2, 700));
    advance_time(seconds);
  }
  EXPECT_EQ(retention_.get_horizon(), Lsn(100));
  EXPECT_THAT(retention_.compute_collection_gaps().ranges, ElementsAre(make_range(101, 700), make_range(701, 1500)));
  EXPECT_TRUE(renew_lease(3, 900).has_error(ErrorCode::kSnapshotTooOld));
  advance_time(35);
  EXPECT_THAT(retention_.get_gaps().ranges, ElementsAre(make_range(101, 700), make_range(701, 1500)));
  EXPECT_THAT(retention_.compute_collection_gaps().ranges, ElementsAre(make_range(101, 700), make_range(701, 900)));
}

TEST_F(HistoryRetentionTest, LeaseOfManyPositionsIsBoundedAndCoversAllOfThem) {
  std::vector<Lsn> positions;
  for (uint64_t i = 1000; i >= 10; --i) positions.insert(positions.end(), 2, Lsn(i * i));
  RenewReadLease lease = make_lease_request(1, positions, Lsn(900'000));
  EXPECT_EQ(lease.lsn, Lsn(100));
  EXPECT_EQ(lease.gaps.ranges.size(), kMaximumLeaseGaps);
  EXPECT_LE(lease.gaps.ranges.back().end, Lsn(900'000));
  for (const Lsn lsn : positions) EXPECT_FALSE(lease.gaps.contains(lsn));
  EXPECT_TRUE(retention_.renew_lease(1, lease.lsn, lease.gaps, make_time(0)));
  lease.gaps.add_range(make_range(101, 102));
  EXPECT_TRUE(
      retention_.renew_lease(1, lease.lsn, lease.gaps, make_time(0)).has_error(ErrorCode::kProgramLimitExceeded));
}

TEST(LsnSetTest, MatchesASetOfPositions) {
  constexpr uint64_t kPositionCount = 40;
  std::mt19937_64 random(1);
  LsnSet actual;
  std::array<bool, kPositionCount + 8> expected{};
  for (int step = 0; step < 5000; ++step) {
    const uint64_t begin = 1 + random() % kPositionCount;
    const uint64_t end = begin - 1 + random() % 8;
    const bool is_added = random() % 2 == 0;
    is_added ? actual.add_range(make_range(begin, end)) : actual.remove_range(make_range(begin, end));
    for (uint64_t i = begin; i < end; ++i) expected[i] = is_added;
    size_t range_count = 0;
    for (uint64_t i = 1; i < expected.size(); ++i) {
      ASSERT_EQ(actual.contains(Lsn(i)), expected[i]);
      range_count += expected[i] && !expected[i - 1];
    }
    ASSERT_EQ(actual.ranges.size(), range_count);
  }
}

}  // namespace
}  // namespace sidedb
