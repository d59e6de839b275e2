#include "primary/network_budget.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

// Latency is above its target whenever the rate exceeds capacity.
void run_ticks(NetworkBudget& budget, int tick_count, double capacity, double demand = INFINITY) {
  for (int tick = 0; tick < tick_count; ++tick) {
    const double rate = budget.get_bytes_per_second();
    budget.run_tick(rate > capacity ? -0.2 : 0.05, std::min({rate, capacity, demand}));
  }
}

TEST(NetworkBudgetTest, FollowsTheCapacityOfTheLink) {
  NetworkBudget budget;
  for (const double capacity : {400e6, 20e6, 200e6}) {
    run_ticks(budget, 60, capacity);
    EXPECT_NEAR(budget.get_bytes_per_second(), capacity, 0.2 * capacity);
  }
}

TEST(NetworkBudgetTest, StaysNearTheDemand) {
  NetworkBudget budget;
  run_ticks(budget, 1000, INFINITY, 100e6);
  EXPECT_GT(budget.get_bytes_per_second(), 100e6);
  EXPECT_LT(budget.get_bytes_per_second(), 200e6);
}

TEST(NetworkBudgetTest, IgnoresLatencyWithoutTrafficAndKeepsAMinimum) {
  NetworkBudget budget;
  const double initial_rate = budget.get_bytes_per_second();
  run_ticks(budget, 100, 5e6, 0);
  EXPECT_EQ(budget.get_bytes_per_second(), initial_rate);
  run_ticks(budget, 100, 5e6);
  EXPECT_EQ(budget.get_bytes_per_second(), NetworkBudget::kMinimumBytesPerSecond);
}

}  // namespace
}  // namespace sidedb
