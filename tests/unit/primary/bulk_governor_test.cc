#include "primary/bulk_governor.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace sidedb {
namespace {

// A machine whose transactions slow down in proportion once more than capacity_ bulk threads run.
class BulkBudgetTest : public testing::Test {
 protected:
  // Returns the mean number of running bulk threads.
  double run_ticks(int tick_count, double demand, int samples_per_tick = 1000) {
    double total_usage = 0;
    for (int tick = 0; tick < tick_count; ++tick) {
      const double usage = std::min(demand, budget_.get_thread_count());
      total_usage += usage;
      for (int i = 0; i < samples_per_tick; ++i) {
        const double slowdown = std::max(1.0, usage / capacity_);
        histogram_.record_latency(std::chrono::duration_cast<Duration>(unloaded_latency_ * slowdown * noise_(random_)));
      }
      LatencyCounts counts;
      histogram_.add_to_counts(counts);
      budget_.run_tick({counts}, demand);
    }
    return total_usage / tick_count;
  }

  BulkBudget budget_{1, 125};
  LatencyHistogram histogram_;
  std::mt19937 random_{1};
  std::lognormal_distribution<double> noise_{0, 0.3};
  Duration unloaded_latency_ = 1ms;
  double capacity_ = 16;
};

TEST_F(BulkBudgetTest, IsUnlimitedWithoutTransactions) {
  EXPECT_EQ(run_ticks(10, 200, 0), 200);
  run_ticks(10, 0);
  EXPECT_TRUE(std::isfinite(budget_.get_thread_count()));
  run_ticks(20, 0, 0);
  EXPECT_EQ(run_ticks(10, 200, 0), 200);
}

TEST_F(BulkBudgetTest, FollowsTheCapacityDownAndUp) {
  run_ticks(50, 0);
  for (const double capacity : {16.0, 2.0, 40.0}) {
    capacity_ = capacity;
    run_ticks(100, 200);
    EXPECT_NEAR(run_ticks(400, 200) / capacity, 1.25, 0.15) << capacity;
  }
}

TEST_F(BulkBudgetTest, RecoversWhenTransactionsSlowDownForAnotherReason) {
  run_ticks(50, 0);
  run_ticks(100, 200);
  unloaded_latency_ = 10ms;
  run_ticks(400, 200);
  EXPECT_GT(run_ticks(100, 200), capacity_);
}

TEST_F(BulkBudgetTest, StaysAtTheMinimumWhileABacklogDrains) {
  run_ticks(50, 0);
  run_ticks(100, 200);
  unloaded_latency_ = 5ms;
  run_ticks(20, 200);
  EXPECT_LE(run_ticks(100, 200), BulkBudget::kMinimumThreadCount);
}

TEST_F(BulkBudgetTest, MeasuresTheUnloadedLatencyWhenBulkWorkStartedFirst) {
  run_ticks(50, 200, 0);
  run_ticks(100, 200);
  EXPECT_NEAR(run_ticks(400, 200) / capacity_, 1.25, 0.15);
}

TEST_F(BulkBudgetTest, IgnoresTheInterferenceBeforeTheFirstReport) {
  run_ticks(50, 0);
  const Duration target = budget_.get_latency_target(0);
  unloaded_latency_ = 10ms;
  run_ticks(4, 0);
  run_ticks(1, 200);
  EXPECT_LT(budget_.get_latency_target(0), target * 1.1);
}

TEST_F(BulkBudgetTest, LeavesMostOfTheTimeToBulkWorkBesideOneTransactionPerSecond) {
  double total_usage = 0;
  for (int second = 0; second < 100; ++second) total_usage += run_ticks(1, 8, 1) + 9 * run_ticks(9, 8, 0);
  EXPECT_GT(total_usage / 1000, 0.75 * 8);
}

TEST_F(BulkBudgetTest, DoesNotGrowWhileItLimitsNothing) {
  run_ticks(50, 0);
  run_ticks(150, 4);
  EXPECT_LT(budget_.get_thread_count(), 6);
}

TEST(BulkGovernorTest, DividesTheBudgetByWeightAndPassesOnUnusedShares) {
  EXPECT_EQ(compute_duty_cycles({16, 16, 16, 8}, 8), (BulkClassValues{0.25, 0.125, 0.0625, 0.125}));
  EXPECT_EQ(compute_duty_cycles({0, 1, 8, 16}, 9), (BulkClassValues{1, 1, 0.5, 0.25}));
  EXPECT_EQ(compute_duty_cycles({1, 2, 3, 4}, INFINITY), (BulkClassValues{1, 1, 1, 1}));
  EXPECT_EQ(compute_duty_cycles({0, 2, 3, 4}, 0), BulkClassValues{});
  EXPECT_EQ(compute_duty_cycles({0, 0, 0, 1000}, 1)[3], kMinimumDutyCycle);
  EXPECT_EQ(compute_duty_cycles({4, 48, 0, 0}, BulkBudget::kMinimumThreadCount)[0], 0.25);  // repair keeps one thread
}

TEST(BulkGovernorTest, LimitsOnlyMachinesThatServeTransactionsAndForgetsSilentNodes) {
  const ClusterConfig cluster{{{"page", Role::kPageServer, "shared"},
                               {"local", Role::kLoader, "shared"},
                               {"remote", Role::kLoader, "separate"}}};
  BulkGovernor governor(cluster, Settings());
  LatencyHistogram histogram;
  TimePoint now;
  const auto run_tick = [&] {
    histogram.record_latency(1ms);
    ForegroundLatencies latencies;
    histogram.add_to_counts(latencies.transactions);
    governor.run_tick(latencies, now);
  };
  const auto report_load = [&](const NodeName& node, double demand) {
    return governor.accept_report({node, {{}, {}, {demand, 0, 1, 500}, {}}, 8}, now);
  };
  run_tick();
  EXPECT_EQ(report_load("remote", 8)->duty_cycles.at(2), 1);
  EXPECT_EQ(report_load("local", 7)->duty_cycles.at(2), 2.0 / 7);
  EXPECT_EQ(report_load("page", 1)->duty_cycles.at(2), 2.0 / 8);
  EXPECT_EQ(report_load("page", 1)->disk_share, 2.0 / 8);
  EXPECT_EQ(report_load("remote", 8)->disk_share, INFINITY);
  MetricValues metrics;
  governor.add_to_metrics(metrics);
  EXPECT_EQ(metrics["bulk_load_demand_millithreads"], 16'000);
  EXPECT_EQ(metrics["bulk_load_budget_millithreads"], 10'000);
  EXPECT_EQ(metrics["bulk_load_queue_delay_us"], 500);

  now += 2s;
  run_tick();
  EXPECT_EQ(report_load("page", 1)->duty_cycles.at(2), 1);
  EXPECT_TRUE(report_load("unknown", 1).has_error(ErrorCode::kUndefinedObject));
  EXPECT_TRUE(report_load("page", NAN).has_error(ErrorCode::kProtocolViolation));
  EXPECT_TRUE(governor.accept_report({"page", {}}, now).has_error(ErrorCode::kProtocolViolation));
}

TEST(BulkGovernorTest, GrowsTheBudgetForWorkThatOnlyWaitsForTheDiskUntilALargePublish) {
  BulkGovernor governor(ClusterConfig{{{"page", Role::kPageServer}}}, Settings());
  LatencyHistogram histogram;
  double disk_share = 0;
  for (int tick = 0; tick < 15; ++tick) {
    disk_share = governor.accept_report({"page", {{}, {0.1, 4}, {}, {}}, 8}, TimePoint())->disk_share;
    histogram.record_latency(1ms);
    ForegroundLatencies latencies;
    histogram.add_to_counts(latencies.transactions);
    governor.run_tick(latencies, TimePoint());
  }
  EXPECT_GE(disk_share, 4);

  const auto publish_load = [&](uint64_t row_count) {
    governor.observe_loads({.open_loads = {{LoadId(1), {.seal_lsn = Lsn(2), .seal = {.row_count = row_count}}}}});
    governor.observe_loads({});
    return governor.accept_report({"page", {{}, {0.1, 4}, {}, {}}, 8}, TimePoint())->disk_share;
  };
  EXPECT_GE(publish_load(1000), 4);
  EXPECT_EQ(publish_load(1'000'000), 2.0 / 8);
}

}  // namespace
}  // namespace sidedb
