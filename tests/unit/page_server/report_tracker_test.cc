#include "page_server/reports/report_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sidedb {
namespace {

TEST(ReportTrackerTest, SendsBoundedPagesAndThenOnlyChanges) {
  ReportTracker tracker(10);
  ServerReport report;
  for (uint64_t id = 1; id <= kMaximumReplicaChanges + 1; ++id)
    report.replicas.push_back({MapId(1), ShardId(id), true, 1000});
  const ReplicaChanges first = tracker.extract_changes(report, 0, 1);
  EXPECT_TRUE(first.is_reset && first.has_more);
  EXPECT_EQ(first.changed.size(), kMaximumReplicaChanges);
  const ReplicaChanges second = tracker.extract_changes(report, 1, 2);
  EXPECT_FALSE(second.is_reset || second.has_more);
  EXPECT_EQ(second.changed.size(), 1);

  report.replicas[0].size_bytes += 10;
  report.replicas[1].size_bytes *= 2;
  report.replicas[2].is_complete = false;
  report.replicas[3].requests_per_second = 100;
  report.replicas.pop_back();
  const ReplicaChanges third = tracker.extract_changes(report, 2, 3);
  ASSERT_EQ(third.changed.size(), 3);
  EXPECT_EQ(third.changed.front().shard, ShardId(2));
  EXPECT_THAT(third.removed, testing::ElementsAre(ShardId(kMaximumReplicaChanges + 1)));

  // The third response was lost.
  const ReplicaChanges repeated = tracker.extract_changes(report, 2, 4);
  EXPECT_TRUE(repeated.is_reset);
  EXPECT_EQ(repeated.changed.size(), report.replicas.size());
}

}  // namespace
}  // namespace sidedb
