#include "primary/bulk_governor.h"

#include <algorithm>
#include <cmath>

namespace sidedb {
namespace {

constexpr Duration kReportLifetime = 1s;
constexpr double kQueueDelayDecay = 0.9;
constexpr double kMaximumUsage = 1e15;
// The change of a limit's logarithm in a tick without a slow transaction. With faster growth, the limit overshoots
// between two stalls.
constexpr double kGain = 0.05;
// The greatest decrease grows by this much with each consecutive tick above the target, up to kMaximumDecrease. A
// single stall often has another cause than bulk work.
constexpr double kDecreasePerExcessTick = 0.05;
constexpr double kMaximumDecrease = 0.4;
// A delay below this fraction of the target is noise. If all are, as when shared caches are the cause, all limits fall.
constexpr double kNoiseFractionOfTarget = 0.03;
// A resource that adds no delay sees this fraction of the excess ratio, and of the greatest decrease. So its limit
// still grows while another resource keeps the latency at its target.
constexpr double kBlamelessExcessFraction = 0.4;
constexpr double kBlamelessDecreaseFraction = 0.1;
// After this many consecutive ticks above the target, the suspects' lower limits have not helped, and all limits fall.
constexpr uint64_t kBackstopTicks = 8;
// When a backlog begins, every limit falls by this much, so that it does not return at once.
constexpr double kBacklogStep = -0.2;
// Reports arrive up to a tick after their samples.
constexpr uint64_t kReportDelayTicks = 1;
constexpr size_t kTransactionSignal = 0;
constexpr size_t kCommitSignal = 1;

}  // namespace

BulkGovernor::BulkGovernor(const ClusterConfig& cluster, const Settings& settings)
    : latency_(2, settings.latency_target_percent) {
  add_nodes(cluster);
}

void BulkGovernor::add_nodes(const ClusterConfig& cluster) {
  for (const NodeConfig* member : cluster.list_nodes()) {
    const NodeConfig& node = *member;
    Machine& machine = machines_[node.host];
    machine.serves_transactions |= serves_transactions(node.role);
    members_[node.name] = &machine;
  }
}

double BulkGovernor::Machine::add_up_class(BulkClass bulk_class, double BulkUsage::* member) const {
  double total = 0;
  for (const auto& [name, node] : nodes) total += node.classes[static_cast<size_t>(bulk_class)].*member;
  return total;
}

double BulkGovernor::Machine::add_up_work(double BulkUsage::* member) const {
  using enum BulkClass;
  double total = 0;
  for (const BulkClass bulk_class : {kRepair, kCompaction, kLoad, kScan}) total += add_up_class(bulk_class, member);
  return total;
}

ResourceAmounts BulkGovernor::Machine::add_up_usage() const {
  double network_bytes_per_second = 0;
  for (const auto& [name, node] : nodes) network_bytes_per_second += node.network.bytes_per_second;
  return {
      {add_up_work(&BulkUsage::used_cores), add_up_work(&BulkUsage::disk_bytes_per_second), network_bytes_per_second}};
}

double BulkGovernor::get_limit(const Machine& machine, Resource resource) const {
  if (!machine.serves_transactions || !latency_.has_transactions()) return INFINITY;
  return latency_.is_probing() && !backlog_.has_backlog() ? 0 : get_regular_limit(machine, resource);
}

double BulkGovernor::get_regular_limit(const Machine& machine, Resource resource) const {
  // Not zero, because the busy sessions may be waiting for DDL that needs bulk work.
  return backlog_.has_backlog() ? MachineBudget::kMinimumLimits[resource] : machine.budget.get_limit(resource);
}

void BulkGovernor::adjust_limits(double excess_ratio) {
  excess_tick_count_ = excess_ratio > 1 ? excess_tick_count_ + 1 : 0;
  const double greatest_decrease = std::min(kDecreasePerExcessTick * excess_tick_count_, kMaximumDecrease);
  const double noise_microseconds = 1 + kNoiseFractionOfTarget * (latency_.get_target(kTransactionSignal) / 1us);
  double greatest_microseconds = 0;
  for (const auto& [host, machine] : machines_) {
    for (const Resource resource : kResources) {
      // Once the most harmful resource is at its minimum, the next one must yield.
      if (machine.budget.get_limit(resource) <= MachineBudget::kMinimumLimits[resource]) continue;
      greatest_microseconds = std::max(greatest_microseconds, machine.budget.estimate_added_microseconds(resource));
    }
  }
  for (auto& [host, machine] : machines_) {
    for (const Resource resource : kResources) {
      const double added_microseconds = machine.budget.estimate_added_microseconds(resource);
      const double blame =
          excess_tick_count_ > kBackstopTicks
              ? 1
              : std::min(1.0, (added_microseconds + noise_microseconds) / (greatest_microseconds + noise_microseconds));
      const double step = kGain * (1 - excess_ratio * std::lerp(kBlamelessExcessFraction, 1.0, blame));
      machine.budget.adjust_limit(
          resource, std::max(step, -greatest_decrease * std::lerp(kBlamelessDecreaseFraction, 1.0, blame)),
          added_microseconds < noise_microseconds);
    }
  }
}

void BulkGovernor::run_tick(const ForegroundLatencies& latencies, TimePoint now) {
  const bool was_unloaded = latency_.get_unloaded_tick_count() >= kReportDelayTicks;
  const bool had_backlog = backlog_.has_backlog();
  backlog_.run_tick(latencies.occupancy, was_unloaded);
  LatencyTarget::BulkState bulk{.is_starved = true, .has_backlog = backlog_.has_backlog()};
  for (auto& [host, machine] : machines_) {
    std::erase_if(machine.nodes, [&](const auto& node) { return now - node.second.report_time > kReportLifetime; });
    if (!machine.serves_transactions) continue;
    const double paused_threads = machine.add_up_work(&BulkUsage::paused_threads);
    const bool has_waiting_streams = std::ranges::any_of(
        machine.nodes, [](const auto& node) { return node.second.network.waiting_stream_count > 0; });
    machine.budget.run_tick(machine.add_up_usage(), machine.add_up_work(&BulkUsage::demand) - paused_threads,
                            has_waiting_streams, was_unloaded);
    // Just after a probe, the reports show only waiting threads.
    bulk.has_work |= std::round(paused_threads + machine.add_up_work(&BulkUsage::disk_demand)) > 0;
    for (const Resource resource : kResources) {
      bulk.has_work |= machine.budget.is_used(resource);
      if (bulk.has_backlog && !had_backlog) machine.budget.adjust_limit(resource, kBacklogStep);
    }
    bulk.is_starved &= machine.budget.is_starved();
  }
  bulk.is_starved |= excess_tick_count_ > kBackstopTicks;
  latency_.run_tick({latencies.transactions, latencies.commits}, bulk);
  if (const std::optional<double> excess_ratio = latency_.get_excess_ratio()) adjust_limits(*excess_ratio);
  if (latency_.get_unloaded_tick_count() == LatencyTarget::kIdleTicks || !latency_.has_transactions()) {
    for (auto& [host, machine] : machines_) machine.budget.reset_limits();
  }
  for (QueueDelay& delay : queue_delays_) {
    delay = {delay.job_count * kQueueDelayDecay, delay.microseconds * kQueueDelayDecay};
  }
}

Result<ReportBulkUsage::Response> BulkGovernor::accept_report(const ReportBulkUsage& report, TimePoint now) {
  const auto member = members_.find(report.node);
  if (member == members_.end()) {
    return make_error(ErrorCode::kUndefinedObject, "the primary's cluster file has no node \"{}\"", report.node);
  }
  const auto is_valid = [](const BulkUsage& usage) {
    return std::ranges::all_of(std::array{usage.demand, usage.disk_demand, usage.used_cores, usage.paused_threads,
                                          usage.disk_bytes_per_second},
                               [](double value) { return value >= 0 && value <= kMaximumUsage; });
  };
  if (report.classes.size() != kBulkClassCount || !std::ranges::all_of(report.classes, is_valid)) {
    return make_error(ErrorCode::kProtocolViolation, "the report of {} does not have {} usages between 0 and {}",
                      report.node, kBulkClassCount, kMaximumUsage);
  }
  Machine& machine = *member->second;
  machine.nodes[report.node] = {report.classes,
                                std::isfinite(report.network.bytes_per_second) ? report.network : NetworkUsage(), now};
  machine.budget.set_core_count(std::max<uint32_t>(report.core_count, 1));
  machine.budget.add_delays(report.delays);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    queue_delays_[i].job_count += report.classes[i].started_job_count;
    queue_delays_[i].microseconds += report.classes[i].queue_delay_microseconds;
  }
  const auto traffic_node_count =
      std::ranges::count_if(machine.nodes, [](const auto& entry) { return entry.second.network.has_demand(); });
  return BulkLimits{get_limit(machine, Resource::kCpu), get_limit(machine, Resource::kDisk),
                    get_limit(machine, Resource::kNetwork) / std::max<double>(traffic_node_count, 1),
                    latency_.has_transactions() ? machine.budget.get_bulk_core_count() : BulkLimits().core_count};
}

void BulkGovernor::add_to_metrics(MetricValues& metrics) const {
  constexpr auto kLimitMetrics = std::to_array<std::tuple<Resource, const char*, double>>(
      {{Resource::kCpu, "bulk_limit_millithreads", 1000},
       {Resource::kDisk, "bulk_limit_disk_bytes_per_second", 1},
       {Resource::kNetwork, "bulk_limit_network_bytes_per_second", 1}});
  const auto keep_least_value = [&](const char* name, uint64_t value) {
    uint64_t& least_value = metrics.try_emplace(name, value).first->second;
    least_value = std::min(least_value, value);
  };
  for (const auto& [host, machine] : machines_) {
    for (const auto& [resource, name, scale] : kLimitMetrics) {
      if (!latency_.has_transactions() || !machine.budget.is_used(resource)) continue;
      keep_least_value(name, std::llround(scale * get_regular_limit(machine, resource)));
      if (resource == Resource::kCpu) keep_least_value("bulk_limit_cores", machine.budget.get_bulk_core_count());
    }
  }
  metrics["bulk_session_idle_percent"] = std::llround(100 * backlog_.get_idle_fraction());
  metrics["transaction_latency_target_us"] = latency_.get_target(kTransactionSignal) / 1us;
  metrics["commit_latency_target_us"] = latency_.get_target(kCommitSignal) / 1us;
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    const auto add_up_machines = [&](double BulkUsage::* member) {
      double total = 0;
      for (const auto& [host, machine] : machines_) total += machine.add_up_class(static_cast<BulkClass>(i), member);
      return total;
    };
    const auto set_metric = [&](std::string_view suffix, double value) {
      metrics[fmt::format("bulk_{}_{}", kBulkClassNames[i], suffix)] = std::llround(value);
    };
    const double demand = add_up_machines(&BulkUsage::demand);
    set_metric("demand_millithreads", 1000 * demand);
    set_metric("budget_millithreads", 1000 * std::max(demand - add_up_machines(&BulkUsage::paused_threads), 0.0));
    set_metric("used_millicores", 1000 * add_up_machines(&BulkUsage::used_cores));
    set_metric("disk_demand_millithreads", 1000 * add_up_machines(&BulkUsage::disk_demand));
    set_metric("disk_bytes_per_second", add_up_machines(&BulkUsage::disk_bytes_per_second));
    set_metric("queue_delay_us", queue_delays_[i].microseconds / std::max(queue_delays_[i].job_count, 1.0));
  }
}

}  // namespace sidedb
