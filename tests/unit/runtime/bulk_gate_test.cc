#include "runtime/bulk_gate.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/core_affinity.h"
#include "runtime/rpc.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr size_t kScanIndex = static_cast<size_t>(BulkClass::kScan);
// The CPU time that an idle queue has saved.
constexpr Duration kBurstTime = 4ms;

void use_cpu_time(Duration duration) {
  const Duration end = get_environment().get_thread_cpu_time() + duration;
  while (get_environment().get_thread_cpu_time() < end) continue;
}

// Runs the jobs of one gate against a primary whose answer the test chooses.
class BulkGateTest : public testing::Test {
 protected:
  BulkGateTest() {
    primary_.add_handler<ReportBulkUsage>([this](ReportBulkUsage report) -> Task<Result<BulkLimits>> {
      const bool has_demand = report.classes.at(kScanIndex).demand > 0;
      ++(has_demand ? scan_report_count_ : idle_report_count_);
      reported_disk_rate_ = report.classes[kScanIndex].disk_bytes_per_second;
      if (is_standby_) co_return Error{ErrorCode::kNotPrimary, "standby"};
      co_return BulkLimits{has_demand ? 1.0 / 64 : 0, has_demand ? 100e6 : 0, INFINITY, core_count_};
    });
    run_synchronously(loop_, [&]() -> Task<> {
      NodeConfig& primary = cluster_.nodes.emplace_back();
      do {
        primary.port = (*environment_->get_network().listen({primary.host, 0}))->get_port();
      } while (!primary_.listen(primary.get_rpc_address()));
      co_return;
    });
  }
  ~BulkGateTest() override { environment_->stop(); }

  Executor& start_scan_pool(Priority priority = Priority::kForeground) {
    gate_ = run_synchronously(
        loop_, [&]() -> Task<std::shared_ptr<BulkGate>> { co_return BulkGate::start_gate(cluster_, config_); });
    return gate_->create_thread_pool("scan", 1, priority, BulkClass::kScan);
  }

  // The length of the pause that follows 2 ms of work.
  Duration measure_pause(Executor& pool) {
    return run_synchronously(loop_, [&] {
      return run_blocking(pool, [] {
        use_cpu_time(2ms);
        const TimePoint start_time = get_monotonic_time();
        pace_bulk_thread();
        return Duration(get_monotonic_time() - start_time);
      });
    });
  }

  const uint64_t bucket_key_ = getpid();
  ClusterConfig cluster_;
  NodeConfig config_{.name = "scan-1", .role = Role::kScanWorker};
  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& loop_ = environment_->create_event_loop("test", Priority::kForeground);
  RpcServer primary_;
  std::shared_ptr<BulkGate> gate_;
  std::atomic<int> scan_report_count_ = 0;
  std::atomic<int> idle_report_count_ = 0;
  std::atomic<double> reported_disk_rate_ = 0;  // the latest
  std::atomic<bool> is_standby_ = false;
  std::atomic<uint32_t> core_count_ = UINT32_MAX;
};

// Each loop ends as soon as its condition holds; the test's timeout reports a gate that never reaches it.
TEST_F(BulkGateTest, AppliesTheLimitAndDropsItWithoutAPrimary) {
  Executor& pool = start_scan_pool();
  while (scan_report_count_ < 2 || measure_pause(pool) < 60ms) measure_pause(pool);
  is_standby_ = true;
  while (measure_pause(pool) > 10ms) continue;
}

TEST_F(BulkGateTest, ReportsItsDiskRequestsInBytesPerSecond) {
  Executor& pool = start_scan_pool();
  const auto disk = std::make_unique<TokenBucketTable>();
  const auto request_disk = [&] {
    const BulkDiskRequest request(*disk, BulkDiskRequest::kMaximumBytes);
    std::this_thread::sleep_for(1ms);
    return Ok{};
  };
  std::vector<double> rates;
  while (rates.size() < 5) {
    run_synchronously(loop_, [&] { return run_blocking(pool, request_disk); });
    if (const double rate = reported_disk_rate_.exchange(0); rate >= 1e6) rates.push_back(rate);
  }
  // One report can be far too high, if its thread is preempted between reading the clock and the counter.
  std::ranges::sort(rates);
  EXPECT_LT(rates[2], 4e8);
}

TEST_F(BulkGateTest, ConfinesOnlyBulkThreadsAndReleasesThemWithoutAPrimary) {
  const size_t allowed_count = count_allowed_cores();
  const cpu_set_t first_core = *select_allowed_cores(0, 1);
  for (core_count_ = 1; !CPU_ISSET(core_count_ - 1, &first_core);) ++core_count_;
  Executor& pool = start_scan_pool(Priority::kBulk);
  const auto count_bulk_cores = [&] {
    measure_pause(pool);
    return run_synchronously(loop_, [&] { return run_blocking(pool, count_allowed_cores); });
  };
  while (count_bulk_cores() != 1) continue;
  EXPECT_EQ(count_allowed_cores(), allowed_count);
  is_standby_ = true;
  while (count_bulk_cores() != allowed_count) continue;
}

TEST_F(BulkGateTest, RunsAJobAfterBecomingIdleDuringASuspension) {
  Executor& pool = start_scan_pool();
  while (scan_report_count_ == 0) measure_pause(pool);
  do {
    std::this_thread::sleep_for(50ms);
  } while (idle_report_count_ == 0);
  measure_pause(pool);
}

TEST_F(BulkGateTest, DisabledGateHasForegroundPriorityAndSendsNoReport) {
  config_.settings.disable_isolation = 1;
  Executor& pool = start_scan_pool();
  EXPECT_EQ(gate_->get_priority(), Priority::kForeground);
  for (int i = 0; i < 20; ++i) measure_pause(pool);
  EXPECT_EQ(scan_report_count_, 0);
}

TEST_F(BulkGateTest, PausesInProportionToTheRunningTimeWithoutWaits) {
  BulkClassState state{.bucket_key = bucket_key_, .core_limit = 0.25, .report_surge = [] {}};
  const Duration elapsed = run_synchronously(loop_, [&]() -> Task<Duration> {
    const TimePoint start_time = get_monotonic_time();
    run_paced_job(state, start_time, [&] {
      use_cpu_time(10ms);
      const BulkThreadWait wait;
      EXPECT_EQ(state.active_thread_count, 0);
      std::this_thread::sleep_for(50ms);
    });
    co_return get_monotonic_time() - start_time;
  });
  const Duration running_time(state.running_nanoseconds);
  const Duration paused_time(state.paused_nanoseconds);
  EXPECT_GE(running_time, 10ms);
  EXPECT_GE(paused_time + 1ms, 4 * (10ms - kBurstTime));
  EXPECT_LE(running_time + paused_time, elapsed - 50ms);
}

TEST_F(BulkGateTest, PausesACoroutineInProportionToItsRunningTime) {
  BulkClassState state{.bucket_key = bucket_key_, .core_limit = 0.25, .report_surge = [] {}};
  const TimePoint start_time = environment_->get_monotonic_time();
  run_synchronously(loop_, [&] { return pace_bulk_coroutine(state, 10ms, [] { return false; }); });
  EXPECT_GE(environment_->get_monotonic_time() - start_time + 1ms, 4 * (10ms - kBurstTime));
  EXPECT_EQ(Duration(state.running_nanoseconds), 10ms);
  EXPECT_GE(Duration(state.paused_nanoseconds) + 1ms, 4 * (10ms - kBurstTime));
}

TEST_F(BulkGateTest, InterruptEndsTheSuspensionOfACoroutine) {
  BulkClassState state{.bucket_key = bucket_key_, .core_limit = 0, .report_surge = [] {}};
  int check_count = 0;
  run_synchronously(loop_, [&] { return pace_bulk_coroutine(state, 2ms, [&] { return ++check_count == 4; }); });
  EXPECT_EQ(check_count, 4);
}

TEST_F(BulkGateTest, InterruptEndsTheSuspensionOfAThread) {
  BulkClassState state{.bucket_key = bucket_key_, .core_limit = 0, .report_surge = [] {}};
  std::atomic<bool> is_interrupted = false;
  const std::jthread interrupter([&] {
    while (state.paused_nanoseconds == 0) std::this_thread::sleep_for(1ms);
    is_interrupted = true;
  });
  run_synchronously(loop_, [&]() -> Task<> {
    set_pause_interrupt(&is_interrupted);
    run_paced_job(state, get_monotonic_time(), [] { use_cpu_time(3ms); });
    set_pause_interrupt(nullptr);
    co_return;
  });
  EXPECT_GE(Duration(state.cpu_nanoseconds), 3ms);
}

TEST_F(BulkGateTest, DiskRequestsWaitForTheirBytesAndOverhead) {
  constexpr size_t kCostBytes = BulkDiskRequest::kMaximumBytes + BulkDiskRequest::kOverheadBytes;
  BulkClassState state{.disk_limit = 50 * kCostBytes, .report_surge = [] {}};
  const auto disk = std::make_unique<TokenBucketTable>();
  run_synchronously(loop_, [&]() -> Task<> {
    run_paced_job(state, get_monotonic_time(), [&] {
      for (int i = 0; i < 4; ++i) const BulkDiskRequest request(*disk, BulkDiskRequest::kMaximumBytes);
    });
    co_return;
  });
  EXPECT_GE(Duration(state.disk_nanoseconds), 20ms);
  EXPECT_GE(Duration(state.disk_nanoseconds + state.running_nanoseconds), 50ms);
  EXPECT_EQ(state.disk_cost_bytes, 4 * kCostBytes);
}

// At these limits alone, the job would outlast the test's timeout.
TEST_F(BulkGateTest, RepairGetsCpuTimeAndDiskRequestsUnderAnyPositiveLimit) {
  BulkClassState state{.queue = {BulkClass::kRepair, /*is_page_server=*/true},
                       .bucket_key = bucket_key_,
                       .core_limit = 1e-6,
                       .disk_limit = 1,
                       .report_surge = [] {}};
  const auto disk = std::make_unique<TokenBucketTable>();
  run_synchronously(loop_, [&]() -> Task<> {
    run_paced_job(state, get_monotonic_time(), [&] {
      for (int i = 0; i < 10; ++i) {
        use_cpu_time(3ms);
        pace_bulk_thread();
        const BulkDiskRequest request(*disk, BulkDiskRequest::kMaximumBytes);
      }
    });
    co_return;
  });
  EXPECT_GE(Duration(state.cpu_nanoseconds), 30ms);
  EXPECT_EQ(state.disk_cost_bytes, 10 * (BulkDiskRequest::kMaximumBytes + BulkDiskRequest::kOverheadBytes));
}

}  // namespace
}  // namespace sidedb
