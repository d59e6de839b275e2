#include "primary/bulk_governor.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace sidedb {
namespace {

constexpr double kPoolMicrosecondsPerTick = 256 * 100'000;

std::vector<BulkUsage> make_load_usage(const BulkUsage& usage) { return {{}, {}, usage, {}, {}}; }

// Machines on which a resource delays transactions once bulk work uses more of it than its capacity.
class BulkBudgetTest : public testing::Test {
 protected:
  struct SimulatedMachine {
    NodeName node;
    ResourceAmounts demands;
    ResourceAmounts capacities{{16, 500e6, 100e6}};
    double unrelated_round_trip_microseconds = 0;  // that transactions do not meet
    double upload_duty_cycle = 1;                  // the fraction of the time in which its streams have data
    ResourceAmounts usage;
    ResourceAmounts mean_usage;  // during the last run_ticks()
  };

  // Returns the mean number of running bulk threads on the first machine.
  double run_ticks(int tick_count, double thread_demand, int samples_per_tick = 1000) {
    machines_[0].demands[Resource::kCpu] = thread_demand;
    samples_.clear();
    for (SimulatedMachine& machine : machines_) machine.mean_usage = {};
    for (int tick = 0; tick < tick_count; ++tick) {
      double slowdown = 1;
      for (SimulatedMachine& machine : machines_) {
        slowdown = std::max(slowdown, exchange_report(machine));
        for (const Resource resource : kResources) machine.mean_usage[resource] += machine.usage[resource] / tick_count;
      }
      for (int i = 0; i < samples_per_tick; ++i) {
        const double tail_threads = i % 25 == 0 ? machines_[0].usage[Resource::kCpu] : 0;
        samples_.push_back(std::chrono::duration_cast<Duration>(unloaded_latency_ * slowdown * noise_(random_) +
                                                                tail_delay_per_thread_ * tail_threads));
        histogram_.record_latency(samples_.back());
      }
      const double busy_fraction = samples_per_tick > 0 ? 1 - idle_fraction_ - round_trip_fraction_ : 0;
      occupancy_.transaction_count += samples_per_tick;
      occupancy_.busy_microseconds += static_cast<uint64_t>(busy_fraction * kPoolMicrosecondsPerTick);
      occupancy_.round_trip_microseconds += static_cast<uint64_t>(round_trip_fraction_ * kPoolMicrosecondsPerTick);
      occupancy_.idle_microseconds += static_cast<uint64_t>(idle_fraction_ * kPoolMicrosecondsPerTick);
      ForegroundLatencies latencies{.occupancy = occupancy_};
      histogram_.add_to_counts(latencies.transactions);
      governor_.run_tick(latencies, TimePoint());
    }
    return machines_[0].mean_usage[Resource::kCpu];
  }

  // Returns the factor by which the machine slows transactions.
  double exchange_report(SimulatedMachine& machine) {
    const auto get_slowdown = [&](Resource resource) {
      return std::max(1.0, machine.usage[resource] / machine.capacities[resource]);
    };
    const auto measure_delay = [&](Resource resource, double unloaded_microseconds) {
      double slowdown = shows_delays_ ? get_slowdown(resource) : 1;
      if (do_cores_delay_only_the_disk_) slowdown = resource == Resource::kDisk ? get_slowdown(Resource::kCpu) : 1;
      return DelayTotal{static_cast<uint64_t>(100 * unloaded_microseconds * slowdown), 100};
    };
    const auto [threads, disk_bytes_per_second, bytes_per_second] = machine.demands.values;
    const double cores = machine.usage[Resource::kCpu];
    // Threads wait for tokens only if the cores can supply the limit.
    const BulkUsage usage{.demand = threads,
                          .disk_demand = disk_bytes_per_second > 0 ? 1.0 : 0,
                          .used_cores = std::min(cores, available_cores_),
                          .paused_threads = cores > available_cores_ ? 0 : std::max(threads - cores, 0.0),
                          .disk_bytes_per_second = machine.usage[Resource::kDisk]};
    DelayTotal round_trips = measure_delay(Resource::kNetwork, 500);
    round_trips.microseconds += static_cast<uint64_t>(round_trips.count * machine.unrelated_round_trip_microseconds);
    const BulkLimits limits = *governor_.accept_report(
        {machine.node,
         make_load_usage(usage),
         64,
         {machine.usage[Resource::kNetwork], bytes_per_second > machine.usage[Resource::kNetwork]},
         {measure_delay(Resource::kCpu, 100), measure_delay(Resource::kDisk, 1000), {}, round_trips}},
        TimePoint());
    machine.usage = {{std::min(threads, limits.cores), std::min(disk_bytes_per_second, limits.disk_bytes_per_second),
                      std::min(bytes_per_second, machine.upload_duty_cycle * limits.network_bytes_per_second)}};
    return std::max({get_slowdown(Resource::kCpu), get_slowdown(Resource::kDisk), get_slowdown(Resource::kNetwork)});
  }

  Duration find_p99_latency() {
    const auto percentile = samples_.begin() + samples_.size() * 99 / 100;
    std::ranges::nth_element(samples_, percentile);
    return *percentile;
  }

  uint64_t get_metric(const std::string& name) const {
    MetricValues metrics;
    governor_.add_to_metrics(metrics);
    return metrics[name];
  }

  std::array<SimulatedMachine, 2> machines_{{{"page-1"}, {"page-2"}}};
  const ClusterConfig cluster_{{{"page-1", Role::kPageServer, "first"}, {"page-2", Role::kPageServer, "second"}}};
  BulkGovernor governor_{cluster_, Settings{.latency_target_percent = 125}};
  LatencyHistogram histogram_;
  std::mt19937 random_{1};
  std::lognormal_distribution<double> noise_{0, 0.3};
  Duration unloaded_latency_ = 1ms;
  Duration tail_delay_per_thread_{};  // of 4% of the transactions
  std::vector<Duration> samples_;     // of the last run_ticks()
  SessionOccupancy occupancy_;
  double idle_fraction_ = 0.5;
  double round_trip_fraction_ = 0;
  bool shows_delays_ = true;
  bool do_cores_delay_only_the_disk_ = false;
  double available_cores_ = INFINITY;
  double& thread_capacity_ = machines_[0].capacities[Resource::kCpu];
};

TEST_F(BulkBudgetTest, IsUnlimitedWithoutTransactions) {
  EXPECT_NEAR(run_ticks(10, 200, 0), 200, 1e-6);
  run_ticks(10, 0);
  EXPECT_LT(run_ticks(1, 200), 200);
  run_ticks(20, 0, 0);
  EXPECT_NEAR(run_ticks(10, 200, 0), 200, 1e-6);
}

TEST_F(BulkBudgetTest, FollowsTheCapacityDownAndUpEvenIfNoDelayShowsTheCause) {
  run_ticks(50, 0);
  for (const bool shows_delays : {true, false}) {
    shows_delays_ = shows_delays;
    for (const double capacity : {16.0, 2.0, 40.0}) {
      thread_capacity_ = capacity;
      run_ticks(100, 48);
      EXPECT_NEAR(run_ticks(400, 48) / capacity, 1.2, 0.15) << capacity;
    }
  }
}

TEST_F(BulkBudgetTest, LimitsOnlyTheMachineAndResourceThatDelayTransactions) {
  for (SimulatedMachine& machine : machines_) machine.capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  const ResourceAmounts demands{{12, 2e9, 400e6}};
  for (const Resource scarce_resource : kResources) {
    for (SimulatedMachine& machine : machines_) machine.demands = demands;
    machines_[1].capacities = {{INFINITY, INFINITY, INFINITY}};
    machines_[1].capacities[scarce_resource] = demands[scarce_resource] / 10;
    run_ticks(300, 12);
    run_ticks(400, 12);
    for (const Resource resource : kResources) {
      EXPECT_GT(machines_[0].mean_usage[resource] / demands[resource], 0.85);
      const double fraction = machines_[1].mean_usage[resource] / demands[resource];
      EXPECT_NEAR(fraction, resource == scarce_resource ? 0.12 : 0.93, resource == scarce_resource ? 0.02 : 0.08);
    }
  }
}

TEST_F(BulkBudgetTest, LimitsCoresThatShowOnlyAsDiskDelaysBeforeTheDiskIsAtItsMinimum) {
  do_cores_delay_only_the_disk_ = true;
  thread_capacity_ = 4;
  run_ticks(50, 0);
  machines_[0].demands[Resource::kDisk] = 400e6;
  run_ticks(50, 48);
  EXPECT_LT(run_ticks(300, 48) / thread_capacity_, 1.3);
  EXPECT_GT(machines_[0].mean_usage[Resource::kDisk], 4 * MachineBudget::kMinimumLimits[Resource::kDisk]);
}

TEST_F(BulkBudgetTest, KeepsThe99thPercentileBelowTwiceItsUnloadedValueIfThe95thIsUnaffected) {
  governor_ = BulkGovernor(cluster_, Settings());
  thread_capacity_ = INFINITY;
  noise_ = std::lognormal_distribution<double>(0, 0.1);
  tail_delay_per_thread_ = 100us;
  run_ticks(50, 0);
  const Duration unloaded_p99 = find_p99_latency();
  EXPECT_GT(run_ticks(500, 48), 4);
  EXPECT_LT(find_p99_latency() / (1.0 * unloaded_p99), 1.7);
}

TEST_F(BulkBudgetTest, KeepsMostOfItsThroughputBesideStallsWithAnotherCause) {
  run_ticks(50, 0);
  run_ticks(100, 200);
  double total_usage = 0;
  for (int second = 0; second < 50; ++second) {
    for (int i = 0; i < 1000; ++i) histogram_.record_latency(50ms);
    total_usage += run_ticks(10, 200) + run_ticks(7, 200);
  }
  EXPECT_GT(total_usage / 100, thread_capacity_);
}

TEST_F(BulkBudgetTest, RecoversWhenTransactionsSlowDownForAnotherReason) {
  run_ticks(50, 0);
  run_ticks(100, 200);
  unloaded_latency_ = 10ms;
  run_ticks(400, 200);
  EXPECT_GT(run_ticks(100, 200), thread_capacity_);
}

TEST_F(BulkBudgetTest, StaysAtTheMinimumWhileABacklogDrains) {
  run_ticks(50, 0);
  run_ticks(100, 16);
  unloaded_latency_ = 5ms;
  run_ticks(25, 16);
  EXPECT_LE(run_ticks(100, 16), MachineBudget::kMinimumLimits[Resource::kCpu]);
}

TEST_F(BulkBudgetTest, YieldsToABacklogThatOnlyBusySessionsShow) {
  run_ticks(50, 0);
  run_ticks(90, 16);
  const uint64_t target = get_metric("transaction_latency_target_us");
  idle_fraction_ = 0.03;
  run_ticks(1, 16);
  EXPECT_LE(run_ticks(10, 16), MachineBudget::kMinimumLimits[Resource::kCpu] + 1e-6);
  unloaded_latency_ = 5ms;
  run_ticks(80, 16);
  EXPECT_EQ(get_metric("transaction_latency_target_us"), target);
  idle_fraction_ = 0.5;
  unloaded_latency_ = 1ms;
  EXPECT_GT(run_ticks(20, 16), 8);
}

TEST_F(BulkBudgetTest, AClosedLoopClientDoesNotStarveBulkWork) {
  run_ticks(50, 0);
  run_ticks(50, 16);
  idle_fraction_ = 0.03;
  run_ticks(BacklogDetector::kMaximumUnexplainedTicks + 1, 16);
  EXPECT_GT(run_ticks(500, 16), 13);
}

TEST_F(BulkBudgetTest, AClosedLoopClientBelowTheEarlierRateDoesNotStarveBulkWork) {
  run_ticks(50, 0);
  run_ticks(50, 16);
  idle_fraction_ = 0.03;
  run_ticks(BacklogDetector::kMaximumBacklogTicks + 1, 16, 100);
  EXPECT_GT(run_ticks(500, 16, 100), 13);
}

TEST_F(BulkBudgetTest, YieldsToABacklogOfClientsWithALongRoundTrip) {
  round_trip_fraction_ = 0.15;
  run_ticks(50, 0);
  run_ticks(50, 16);
  round_trip_fraction_ = 0.35;
  idle_fraction_ = 0.02;
  run_ticks(1, 16, 2000);
  EXPECT_LE(run_ticks(50, 16, 2000), MachineBudget::kMinimumLimits[Resource::kCpu] + 1e-6);
  EXPECT_EQ(get_metric("bulk_limit_millithreads"), 500);
}

TEST_F(BulkBudgetTest, StaysAtTheMinimumUntilALongBacklogHasDrained) {
  run_ticks(50, 0);
  run_ticks(50, 16);
  const uint64_t target = get_metric("transaction_latency_target_us");
  idle_fraction_ = 0.03;
  unloaded_latency_ = 20ms;
  run_ticks(1, 16, 500);
  // Half of the transactions are served for 35 s, with a stall and a tick of idle sessions. They drain in another 35 s.
  for (const auto& [tick_count, samples_per_tick, idle_fraction] :
       {std::tuple(200, 500, 0.03), {10, 0, 0}, {50, 500, 0.03}, {1, 500, 0.5}, {90, 500, 0.03}, {350, 1500, 0.03}}) {
    idle_fraction_ = idle_fraction;
    EXPECT_LE(run_ticks(tick_count, 16, samples_per_tick), MachineBudget::kMinimumLimits[Resource::kCpu] + 1e-6);
  }
  EXPECT_EQ(get_metric("transaction_latency_target_us"), target);
  idle_fraction_ = 0.5;
  unloaded_latency_ = 1ms;
  EXPECT_GT(run_ticks(20, 16), 8);
}

TEST_F(BulkBudgetTest, ASuspectDoesNotProtectTheOtherLimits) {
  for (SimulatedMachine& machine : machines_) machine.capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  for (SimulatedMachine& machine : machines_) machine.demands[Resource::kNetwork] = 400e6;
  run_ticks(95, 0);
  // The second machine's delay grows so fast that it remains the suspect.
  unloaded_latency_ = 10ms;
  for (int tick = 0; tick < 30; ++tick) {
    machines_[1].unrelated_round_trip_microseconds = 1000 * (tick + 1);
    machines_[1].upload_duty_cycle = 0.05;
    run_ticks(1, 0);
  }
  EXPECT_LE(machines_[0].usage[Resource::kNetwork], MachineBudget::kMinimumLimits[Resource::kNetwork]);
}

TEST_F(BulkBudgetTest, OneSlowRoundTripDoesNotSingleOutAMachine) {
  for (SimulatedMachine& machine : machines_) machine.capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  for (SimulatedMachine& machine : machines_) machine.demands[Resource::kNetwork] = 400e6;
  run_ticks(80, 0);
  unloaded_latency_ = 3ms;
  machines_[1].unrelated_round_trip_microseconds = 50'000;
  run_ticks(1, 0);
  machines_[1].unrelated_round_trip_microseconds = 0;
  run_ticks(6, 0);
  EXPECT_NEAR(machines_[1].usage[Resource::kNetwork] / machines_[0].usage[Resource::kNetwork], 1, 0.01);
}

TEST_F(BulkBudgetTest, StopsLoweringALimitThatDoesNotReduceItsDelay) {
  // The first machine's cores slow transactions, but only the second machine reports a delay.
  shows_delays_ = false;
  machines_[1].capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  machines_[1].demands[Resource::kNetwork] = 400e6;
  run_ticks(20, 16);
  machines_[1].unrelated_round_trip_microseconds = 5000;
  run_ticks(40, 48);
  run_ticks(30, 48);
  EXPECT_GT(machines_[1].mean_usage[Resource::kNetwork], 40e6);
}

TEST_F(BulkBudgetTest, ReturnsToItsDemandWithinTwoSecondsOfASlowdownWithAnotherCause) {
  machines_[0].capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  machines_[0].demands[Resource::kNetwork] = 400e6;
  for (int i = 0; i < 5; ++i) {
    run_ticks(40, 0);
    unloaded_latency_ = 5ms;
    run_ticks(8, 0);
    unloaded_latency_ = 1ms;
    run_ticks(20, 0);
    EXPECT_GT(get_metric("bulk_limit_network_bytes_per_second"), 400e6);
  }
}

TEST_F(BulkBudgetTest, ReachesTenTimesTheInitialNetworkLimitInTwoSeconds) {
  machines_[0].capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  machines_[0].demands[Resource::kNetwork] = 1e9;
  machines_[0].upload_duty_cycle = 0.5;
  run_ticks(20, 0);
  EXPECT_GT(get_metric("bulk_limit_network_bytes_per_second"), 320e6);
}

TEST_F(BulkBudgetTest, MeasuresTheUnloadedLatencyWhenBulkWorkStartedFirst) {
  run_ticks(50, 200, 0);
  run_ticks(100, 200);
  EXPECT_NEAR(run_ticks(400, 200) / thread_capacity_, 1.2, 0.15);
}

TEST_F(BulkBudgetTest, MeasuresTheUnloadedLatencyBesideBulkWorkWithShortPauses) {
  for (int i = 0; i < 10; ++i) {
    run_ticks(5, 200);
    run_ticks(1, 0);
  }
  EXPECT_GT(get_metric("transaction_latency_target_us"), 0);
}

TEST_F(BulkBudgetTest, IgnoresTheInterferenceBeforeTheFirstReport) {
  run_ticks(50, 0);
  const uint64_t target = get_metric("transaction_latency_target_us");
  unloaded_latency_ = 10ms;
  run_ticks(4, 0);
  run_ticks(1, 200);
  EXPECT_LT(get_metric("transaction_latency_target_us"), target * 1.1);
}

TEST_F(BulkBudgetTest, LeavesMostOfTheTimeToBulkWorkBesideOneTransactionPerSecond) {
  double total_usage = 0;
  for (int second = 0; second < 100; ++second) total_usage += run_ticks(1, 8, 1) + 9 * run_ticks(9, 8, 0);
  EXPECT_GT(total_usage / 1000, 0.75 * 8);
}

TEST_F(BulkBudgetTest, StaysNearTheCpuTimeThatBulkWorkGets) {
  thread_capacity_ = INFINITY;
  available_cores_ = 4;
  run_ticks(50, 0);
  run_ticks(100, 200);
  EXPECT_NEAR(run_ticks(100, 200), 4.8, 0.7);
}

TEST_F(BulkBudgetTest, StaysNearTheDemand) {
  machines_[0].capacities = {{INFINITY, INFINITY, INFINITY}};
  run_ticks(50, 0);
  machines_[0].demands = {{0, 1e9, 100e6}};
  run_ticks(150, 20);
  EXPECT_NEAR(get_metric("bulk_limit_millithreads"), 24'000, 1000);
  EXPECT_NEAR(get_metric("bulk_limit_disk_bytes_per_second"), 1.2e9, 0.05e9);
  // Its fast growth overshoots by the steps of one report's delay.
  EXPECT_NEAR(get_metric("bulk_limit_network_bytes_per_second"), 130e6, 15e6);
}

TEST(BulkGovernorTest, ConfinesBulkWorkToTheCoresThatTransactionsDoNotNeed) {
  BulkGovernor governor(ClusterConfig{{{"page", Role::kPageServer}}}, Settings());
  LatencyHistogram histogram;
  const auto run_ticks = [&](double transaction_cores, double bulk_threads, int transaction_count) {
    uint32_t core_count = 0;
    double bulk_cores = 0;
    for (int tick = 0; tick < 100; ++tick) {
      const ForegroundDelays delays{.cpu_microseconds = static_cast<uint64_t>((transaction_cores + bulk_cores) * 1e5)};
      const BulkLimits limits = *governor.accept_report(
          {"page",
           make_load_usage(
               {.demand = bulk_threads, .used_cores = bulk_cores, .paused_threads = bulk_threads - bulk_cores}),
           32,
           {},
           delays},
          TimePoint());
      core_count = limits.core_count;
      bulk_cores = std::min(bulk_threads, limits.cores);
      for (int i = 0; i < transaction_count; ++i) histogram.record_latency(1ms);
      ForegroundLatencies latencies;
      histogram.add_to_counts(latencies.transactions);
      governor.run_tick(latencies, TimePoint());
    }
    return core_count;
  };
  EXPECT_EQ(run_ticks(0.1, 0, 1), 32);
  EXPECT_NEAR(run_ticks(8, 0, 1), 18, 2);
  EXPECT_NEAR(run_ticks(8, 12, 1), 18, 2);  // the CPU time of bulk work itself does not count
  EXPECT_EQ(run_ticks(30, 0, 1), 8);
  EXPECT_GE(run_ticks(20, 20, 0), 32);
}

TEST_F(BulkBudgetTest, StallsHardlyLowerALimitThatIsNotReached) {
  machines_[0].capacities = {{INFINITY, 100e6, INFINITY}};
  run_ticks(50, 0);
  run_ticks(100, 16);
  machines_[0].demands[Resource::kDisk] = 1e9;
  for (int second = 0; second < 30; ++second) {
    for (int i = 0; i < 1000; ++i) histogram_.record_latency(50ms);
    run_ticks(10, 1);
  }
  EXPECT_GT(get_metric("bulk_limit_millithreads"), 15'000);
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
    return governor.accept_report({node, make_load_usage({demand, 0, 1, 500, 0, demand / 4}), 8}, now);
  };
  run_tick();
  EXPECT_EQ(report_load("remote", 8)->cores, INFINITY);
  EXPECT_EQ(report_load("remote", 8)->disk_bytes_per_second, INFINITY);
  EXPECT_EQ(report_load("local", 7)->cores, 0.8);
  EXPECT_EQ(report_load("page", 1)->cores, 0.8);
  EXPECT_EQ(report_load("page", 1)->disk_bytes_per_second, 200e6);
  MetricValues metrics;
  governor.add_to_metrics(metrics);
  EXPECT_EQ(metrics["bulk_load_demand_millithreads"], 16'000);
  EXPECT_EQ(metrics["bulk_load_budget_millithreads"], 12'000);
  EXPECT_EQ(metrics["bulk_load_queue_delay_us"], 500);

  now += 2s;
  run_tick();
  governor.add_to_metrics(metrics);
  EXPECT_EQ(metrics["bulk_load_demand_millithreads"], 0);
  EXPECT_TRUE(report_load("unknown", 1).has_error(ErrorCode::kUndefinedObject));
  EXPECT_TRUE(report_load("page", NAN).has_error(ErrorCode::kProtocolViolation));
  EXPECT_TRUE(governor.accept_report({"page", {}}, now).has_error(ErrorCode::kProtocolViolation));
}

// In this model, the usage over the capacity is the factor by which bulk work slows every transaction.
TEST_F(BulkBudgetTest, ExpectedFailureYieldsToTransactionsThatLeaveLessThanTheMinimumLimit) {
  governor_ = BulkGovernor(cluster_, Settings());
  thread_capacity_ = MachineBudget::kMinimumLimits[Resource::kCpu] / 4;
  run_ticks(50, 0);
  const double latency_ratio = run_ticks(500, 48) / thread_capacity_;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(latency_ratio, 2), "latency_ratio");
}

// The waits are in the client, whose pool still has idle connections. The primary sees only busier sessions.
TEST_F(BulkBudgetTest, ExpectedFailureYieldsToAClientThatBulkWorkDelays) {
  governor_ = BulkGovernor(cluster_, Settings());
  constexpr double kClientCapacityCores = 4;
  constexpr double kUnloadedBusyFraction = 0.2;
  thread_capacity_ = INFINITY;
  idle_fraction_ = 1 - kUnloadedBusyFraction;
  run_ticks(50, 0);
  double latency_ratio = 0;
  for (int tick = 0; tick < 500; ++tick) {
    const double slowdown = std::max(run_ticks(1, 16) / kClientCapacityCores, 1.0);
    idle_fraction_ = 1 - kUnloadedBusyFraction * slowdown;
    latency_ratio += slowdown / 500;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(latency_ratio, 2), "latency_ratio");
}

}  // namespace
}  // namespace sidedb
