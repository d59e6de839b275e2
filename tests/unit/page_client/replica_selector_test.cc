#include "page_client/replica_selector.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

// Starts request_count requests that all exceed the hedge delay, and returns the number that may be hedged.
int count_hedges(ReplicaSelector& selector, int request_count) {
  int hedge_count = 0;
  for (int i = 0; i < request_count; ++i) {
    selector.record_start("page-1", TimePoint());
    hedge_count += selector.try_start_hedge(1, selector.get_hedge_delay()) ? 1 : 0;
  }
  return hedge_count;
}

TEST(ReplicaSelectorTest, HedgesABurstOfRequestsAndThenASmallShare) {
  ReplicaSelector selector(2ms, 50ms);
  EXPECT_EQ(count_hedges(selector, 40), 40);
  EXPECT_NEAR(count_hedges(selector, 10'000), 300, 20);
}

TEST(ReplicaSelectorTest, HedgesAVeryLateRequestWithoutABudget) {
  ReplicaSelector selector(2ms, 50ms);
  EXPECT_TRUE(selector.try_start_hedge(1000, 2ms));
  EXPECT_FALSE(selector.try_start_hedge(1, 50ms));
  EXPECT_TRUE(selector.try_start_hedge(1, 1s));
}

}  // namespace
}  // namespace sidedb
