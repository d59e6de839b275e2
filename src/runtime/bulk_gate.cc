#include "runtime/bulk_gate.h"

#include <algorithm>

#include "common/bytes.h"
#include "runtime/failover_channel.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

constexpr Duration kReportInterval = 100ms;
// The reports of a worker host only feed the metrics, and there can be hundreds of such nodes.
constexpr Duration kWorkerHostReportInterval = 700ms;
constexpr Duration kIdleReportInterval = 1h;
// A node that serves transactions reports its delays too. While it has none, it looks for them this often.
constexpr Duration kIdleDelayInterval = 1s;
// Timers and heartbeats wake the threads of an idle node less often.
constexpr double kMinimumCpuWaitsPerSecond = 1000;
// A longer round trip is a stall of the primary or a new connection, and says nothing about the network.
constexpr Duration kMaximumRoundTrip = 50ms;
constexpr Duration kReportTimeout = 500ms;
// The last limits stay in force this long without an answer, because silence may mean an overloaded primary.
constexpr Duration kLimitLifetime = 2s;

bool has_demand(const std::vector<BulkUsage>& usage) {
  return std::ranges::any_of(
      usage, [](const BulkUsage& class_usage) { return class_usage.demand + class_usage.disk_demand > 0; });
}

ForegroundDelays subtract_delays(ForegroundDelays delays, const ForegroundDelays& previous) {
  for (const auto kind :
       {&ForegroundDelays::cpu_waits, &ForegroundDelays::disk_reads, &ForegroundDelays::disk_writes}) {
    (delays.*kind).microseconds -= (previous.*kind).microseconds;
    (delays.*kind).count -= (previous.*kind).count;
  }
  delays.cpu_microseconds -= previous.cpu_microseconds;
  return delays;
}

bool shows_transactions(const ForegroundDelays& delays, Duration interval) {
  return delays.disk_reads.count + delays.disk_writes.count > 0 ||
         delays.cpu_waits.count > kMinimumCpuWaitsPerSecond * (interval / 1.0s);
}

}  // namespace

bool is_on_worker_host(const ClusterConfig& cluster, const NodeConfig& config) {
  return !serves_transactions(config.role) && std::ranges::none_of(cluster.list_nodes(), [&](const NodeConfig* node) {
    return serves_transactions(node->role) && node->host == config.host;
  });
}

BulkGate::BulkGate(Environment& environment, const ClusterConfig& cluster, const NodeConfig& config)
    : environment_(environment), is_enabled_(config.settings.disable_isolation == 0) {
  // The address of its first primary tells a cluster from the others on the machine.
  const std::vector<const NodeConfig*> candidates = cluster.list_primary_candidates();
  const NodeConfig& primary = candidates.empty() ? config : *candidates.front();
  const uint64_t bucket_key = compute_checksum(config.host, compute_checksum(primary.host, primary.port));
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    classes_[i].queue = {static_cast<BulkClass>(i), config.role == Role::kPageServer};
    classes_[i].bucket_key = bucket_key;
    classes_[i].report_surge = [this] { surge_notifier_.notify(); };
  }
}

std::shared_ptr<BulkGate> BulkGate::start_gate(const ClusterConfig& cluster, const NodeConfig& config) {
  std::shared_ptr<BulkGate> gate(new BulkGate(get_environment(), cluster, config));
  spawn_on(get_environment().create_event_loop("bulk-gate", Priority::kForeground),
           [gate, &cluster, config] { return gate->report_usage(cluster, config); });
  return gate;
}

Executor& BulkGate::create_thread_pool(std::string_view name, size_t thread_count, Priority priority,
                                       BulkClass bulk_class) {
  Executor& threads = environment_.create_thread_pool(name, thread_count, priority);
  return is_enabled_ ? pools_.emplace_back(threads, classes_[static_cast<size_t>(bulk_class)]) : threads;
}

void BulkGate::GatedPool::post(Callback callback) {
  threads_.post([this, callback = std::move(callback), post_time = get_environment().get_monotonic_time()]() mutable {
    run_paced_job(state_, post_time, std::move(callback));
  });
}

Task<> BulkGate::report_usage(const ClusterConfig& cluster, NodeConfig config) {
  FailoverChannel primary(cluster, Role::kPrimary);
  const uint32_t core_count = environment_.count_machine_cores();
  TimePoint report_time = get_monotonic_time();
  TimePoint answer_time = report_time;
  const Duration idle_interval = serves_transactions(config.role) ? kIdleDelayInterval : kIdleReportInterval;
  ForegroundDelays total_delays;
  DelayTotal round_trip;
  bool was_idle = true;
  for (Duration interval = idle_interval;;) {
    const bool is_surge = co_await surge_notifier_.wait_for(interval);
    const TimePoint previous_time = std::exchange(report_time, get_monotonic_time());
    const Duration elapsed_time = report_time - previous_time;
    ReportBulkUsage report{config.name, take_usage(elapsed_time, is_surge), core_count,
                           network_.take_usage(elapsed_time)};
    if (serves_transactions(config.role)) {
      const ForegroundDelays previous_delays = std::exchange(total_delays, environment_.get_foreground_delays());
      report.delays = subtract_delays(total_delays, previous_delays);
      report.delays.round_trips = std::exchange(round_trip, {});
    }
    // An idle gate does not report, so it must not keep a limit of zero.
    const bool is_idle =
        !has_demand(report.classes) && !report.network.has_demand() && !shows_transactions(report.delays, elapsed_time);
    const bool is_worker_host = is_on_worker_host(cluster, config);
    // A node that serves transactions has been added to the host.
    if (!is_worker_host && restore_bulk_priority()) environment_.confine_bulk_threads(core_count_);
    const Duration busy_interval = is_worker_host ? kWorkerHostReportInterval : kReportInterval;
    interval = is_idle && !is_surge ? idle_interval : busy_interval;
    if (std::exchange(was_idle, is_idle) && is_idle) continue;
    const TimePoint send_time = get_monotonic_time();
    // A total timeout of zero makes one attempt; the next report goes to the next candidate.
    const Result<BulkLimits> limits = co_await primary.call(report, kReportTimeout, 0s);
    const bool is_answered = limits.is_ok();
    if (is_answered) {
      answer_time = get_monotonic_time();
      round_trip = {static_cast<uint64_t>(std::min(answer_time - send_time, kMaximumRoundTrip) / 1us), 1};
    }
    const bool is_outdated = get_monotonic_time() - answer_time > kLimitLifetime;
    // The cores stay restricted while the gate is idle, because the start of a job is the greatest burst.
    if (is_answered || is_outdated) confine_threads(is_answered ? limits->core_count : BulkLimits().core_count);
    if (is_idle || is_outdated) {
      apply_limits({}, report.classes, busy_interval);
    } else if (is_answered) {
      apply_limits(*limits, report.classes, busy_interval);
    }
  }
}

std::vector<BulkUsage> BulkGate::take_usage(Duration interval, bool is_surge) {
  const double interval_nanoseconds = std::max<Duration>(interval, 1ms).count();
  std::vector<BulkUsage> usage;
  for (BulkClassState& state : classes_) {
    const double paused_threads = state.paused_nanoseconds.exchange(0) / interval_nanoseconds;
    const double mean_demand = state.running_nanoseconds.exchange(0) / interval_nanoseconds + paused_threads;
    // A thread that has not reached pace_bulk_thread() in the interval has not added its time yet.
    const bool counts_threads = is_surge || mean_demand == 0;
    usage.push_back({std::max<double>(mean_demand, counts_threads ? state.active_thread_count.load() : 0),
                     state.disk_nanoseconds.exchange(0) / interval_nanoseconds, state.started_job_count.exchange(0),
                     state.queue_delay_nanoseconds.exchange(0) / 1000,
                     state.cpu_nanoseconds.exchange(0) / interval_nanoseconds, paused_threads,
                     state.disk_cost_bytes.exchange(0) / (interval_nanoseconds / 1e9)});
  }
  return usage;
}

void BulkGate::confine_threads(uint32_t core_count) {
  if (is_enabled_ && std::exchange(core_count_, core_count) != core_count)
    environment_.confine_bulk_threads(core_count);
}

void BulkGate::apply_limits(const BulkLimits& limits, const std::vector<BulkUsage>& usage, Duration report_interval) {
  network_.set_rate(limits.network_bytes_per_second > 0 ? limits.network_bytes_per_second : 0);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    classes_[i].core_limit = limits.cores > 0 ? limits.cores : 0;
    classes_[i].disk_limit = limits.disk_bytes_per_second > 0 ? limits.disk_bytes_per_second : 0;
    const double active_threads = usage[i].demand - usage[i].paused_threads + usage[i].disk_demand;
    classes_[i].expected_nanoseconds = static_cast<int64_t>(active_threads * report_interval.count());
  }
}

}  // namespace sidedb
