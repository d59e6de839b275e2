#include "primary/bulk_governor.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sidedb {
namespace {

// Repair restores durability, and reads get slower until compaction has run.
constexpr BulkClassValues kClassWeights = {4, 2, 1, 1};
// Repair gets this many threads on a machine even if the budget is smaller: until it ends, a failure may lose data.
constexpr double kMinimumRepairThreadCount = 1;
constexpr Duration kReportLifetime = 1s;
constexpr double kQueueDelayDecay = 0.9;
constexpr double kMaximumDemand = 1e6;
// The change of a limit's logarithm in a tick without a slow transaction. With faster growth, the limit overshoots
// between two stalls.
constexpr double kGain = 0.05;
// The greatest decrease grows by this much with each consecutive tick above the target, up to kMaximumDecrease. A
// single stall often has another cause than bulk work.
constexpr double kDecreasePerExcessTick = 0.1;
constexpr double kMaximumDecrease = 0.4;
// A resource is a suspect if it adds at least this fraction of the target to a transaction, and at least
// kSuspectFractionOfGreatest of what the most harmful resource of any machine adds.
constexpr double kSuspectFractionOfTarget = 0.03;
constexpr double kSuspectFractionOfGreatest = 0.5;
// At this excess ratio, even the limits of resources that are no suspects stop growing.
constexpr double kExcessWithoutGrowth = 1.5;
// Without a suspect, all limits fall at this fraction of the speed: shared caches, for example, show in no delay.
constexpr double kBackstopFactor = 0.5;
// Reports arrive up to a tick after their samples.
constexpr uint64_t kReportDelayTicks = 1;
constexpr size_t kTransactionSignal = 0;
constexpr size_t kCommitSignal = 1;

double add_up_classes(const BulkClassValues& values) { return std::accumulate(values.begin(), values.end(), 0.0); }

}  // namespace

BulkClassValues compute_duty_cycles(const BulkClassValues& demands, double thread_count) {
  if (thread_count == 0) return {};
  std::array<size_t, kBulkClassCount> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return demands[index] / kClassWeights[index]; });
  double remaining_weight = add_up_classes(kClassWeights);
  BulkClassValues duty_cycles{};
  for (const size_t index : order) {
    const double granted = std::min(demands[index], thread_count * kClassWeights[index] / remaining_weight);
    duty_cycles[index] = demands[index] > 0 ? std::max(granted / demands[index], kMinimumDutyCycle) : 1;
    thread_count -= granted;
    remaining_weight -= kClassWeights[index];
  }
  constexpr auto kRepair = static_cast<size_t>(BulkClass::kRepair);
  duty_cycles[kRepair] =
      std::max(duty_cycles[kRepair], 1 / std::max(demands[kRepair] / kMinimumRepairThreadCount, 1.0));
  return duty_cycles;
}

BulkGovernor::BulkGovernor(const ClusterConfig& cluster, const Settings& settings)
    : latency_(2, settings.latency_target_percent) {
  add_nodes(cluster);
}

void BulkGovernor::add_nodes(const ClusterConfig& cluster) {
  for (const NodeConfig* member : cluster.list_nodes()) {
    const NodeConfig& node = *member;
    Machine& machine = machines_[node.host];
    machine.serves_transactions |= serves_transactions(node.role);
    machine_of_node_[node.name] = &machine;
  }
}

BulkClassValues BulkGovernor::Machine::add_up_demands(BulkClassValues NodeDemand::* member) const {
  BulkClassValues demands{};
  for (const auto& [name, node] : nodes) std::ranges::transform(demands, node.*member, demands.begin(), std::plus());
  return demands;
}

ResourceAmounts BulkGovernor::Machine::add_up_resource_demands() const {
  double bytes_per_second = 0;
  for (const auto& [name, node] : nodes) bytes_per_second += node.network.bytes_per_second;
  return {
      {add_up_classes(add_up_demands()), add_up_classes(add_up_demands(&NodeDemand::disk_demands)), bytes_per_second}};
}

double BulkGovernor::get_limit(const Machine& machine, Resource resource) const {
  if (!machine.serves_transactions || !latency_.has_transactions()) return INFINITY;
  return latency_.is_probing() ? 0 : machine.budget.get_limit(resource);
}

BulkClassValues BulkGovernor::get_duty_cycles(const Machine& machine) const {
  return compute_duty_cycles(machine.add_up_demands(), get_limit(machine, Resource::kCpu));
}

void BulkGovernor::adjust_limits(double excess_ratio) {
  excess_tick_count_ = excess_ratio > 1 ? excess_tick_count_ + 1 : 0;
  const double step =
      std::max(kGain * (1 - excess_ratio), -std::min(kDecreasePerExcessTick * excess_tick_count_, kMaximumDecrease));
  double greatest_microseconds = 0;
  for (const auto& [host, machine] : machines_) {
    for (const Resource resource : kResources) {
      greatest_microseconds = std::max(greatest_microseconds, machine.budget.estimate_added_microseconds(resource));
    }
  }
  const double suspect_microseconds =
      std::max<double>(kSuspectFractionOfTarget * (latency_.get_target(kTransactionSignal) / 1.0us),
                       kSuspectFractionOfGreatest * greatest_microseconds);
  // While a suspect keeps the latency near its target, the other limits must still grow.
  const double other_step = greatest_microseconds > suspect_microseconds
                                ? kGain * std::max(1 - excess_ratio / kExcessWithoutGrowth, 0.0)
                                : std::max(step, kBackstopFactor * step);
  for (auto& [host, machine] : machines_) {
    for (const Resource resource : kResources) {
      const bool is_suspect = machine.budget.estimate_added_microseconds(resource) > suspect_microseconds;
      machine.budget.adjust_limit(resource, is_suspect ? step : other_step);
    }
  }
}

void BulkGovernor::run_tick(const ForegroundLatencies& latencies, TimePoint now) {
  const bool was_unloaded = latency_.get_unloaded_tick_count() >= kReportDelayTicks;
  LatencyTarget::BulkState bulk{.is_starved = true};
  for (auto& [host, machine] : machines_) {
    std::erase_if(machine.nodes, [&](const auto& node) { return now - node.second.report_time > kReportLifetime; });
    if (!machine.serves_transactions) continue;
    machine.budget.run_tick(machine.add_up_resource_demands(), was_unloaded);
    bulk.has_work |= std::ranges::any_of(kResources, std::bind_front(&MachineBudget::is_used, &machine.budget));
    bulk.is_starved &= machine.budget.is_starved();
  }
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
  const auto machine = machine_of_node_.find(report.node);
  if (machine == machine_of_node_.end()) {
    return make_error(ErrorCode::kUndefinedObject, "the primary's cluster file has no node \"{}\"", report.node);
  }
  const auto is_valid = [](const BulkUsage& usage) {
    return std::ranges::all_of(std::array{usage.demand, usage.disk_demand},
                               [](double demand) { return demand >= 0 && demand <= kMaximumDemand; });
  };
  if (report.classes.size() != kBulkClassCount || !std::ranges::all_of(report.classes, is_valid)) {
    return make_error(ErrorCode::kProtocolViolation, "the report of {} does not have {} demands between 0 and {}",
                      report.node, kBulkClassCount, kMaximumDemand);
  }
  NodeDemand& node = machine->second->nodes[report.node];
  node.report_time = now;
  node.network = std::isfinite(report.network.bytes_per_second) ? report.network : NetworkUsage();
  machine->second->budget.set_core_count(std::max<uint32_t>(report.core_count, 1));
  machine->second->budget.add_delays(report.delays);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    node.demands[i] = report.classes[i].demand;
    node.disk_demands[i] = report.classes[i].disk_demand;
    queue_delays_[i].job_count += report.classes[i].started_job_count;
    queue_delays_[i].microseconds += report.classes[i].queue_delay_microseconds;
  }
  const BulkClassValues duty_cycles = get_duty_cycles(*machine->second);
  const auto traffic_node_count = std::ranges::count_if(
      machine->second->nodes, [](const auto& entry) { return entry.second.network.has_demand(); });
  return BulkLimits{{duty_cycles.begin(), duty_cycles.end()},
                    get_limit(*machine->second, Resource::kDisk),
                    get_limit(*machine->second, Resource::kNetwork) / std::max<double>(traffic_node_count, 1)};
}

void BulkGovernor::add_to_metrics(MetricValues& metrics) const {
  constexpr auto kLimitMetrics = std::to_array<std::tuple<Resource, const char*, double>>(
      {{Resource::kCpu, "bulk_limit_millithreads", 1000},
       {Resource::kDisk, "bulk_limit_disk_permille", 1000},
       {Resource::kNetwork, "bulk_limit_network_bytes_per_second", 1}});
  for (const auto& [resource, name, scale] : kLimitMetrics) {
    double least_limit = INFINITY;
    for (const auto& [host, machine] : machines_) {
      if (machine.budget.is_used(resource)) least_limit = std::min(least_limit, machine.budget.get_limit(resource));
    }
    if (latency_.has_transactions() && std::isfinite(least_limit)) metrics[name] = std::llround(scale * least_limit);
  }
  metrics["transaction_latency_target_us"] = latency_.get_target(kTransactionSignal) / 1us;
  metrics["commit_latency_target_us"] = latency_.get_target(kCommitSignal) / 1us;
  BulkClassValues total_demands{};
  BulkClassValues total_budgets{};
  BulkClassValues total_disk_demands{};
  for (const auto& [host, machine] : machines_) {
    const BulkClassValues demands = machine.add_up_demands();
    const BulkClassValues disk_demands = machine.add_up_demands(&NodeDemand::disk_demands);
    const BulkClassValues duty_cycles = get_duty_cycles(machine);
    for (size_t i = 0; i < kBulkClassCount; ++i) {
      total_demands[i] += demands[i];
      total_disk_demands[i] += disk_demands[i];
      total_budgets[i] += demands[i] * duty_cycles[i];
    }
  }
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    const std::string_view name = kBulkClassNames[i];
    const QueueDelay& delay = queue_delays_[i];
    metrics[fmt::format("bulk_{}_demand_millithreads", name)] = std::llround(1000 * total_demands[i]);
    metrics[fmt::format("bulk_{}_budget_millithreads", name)] = std::llround(1000 * total_budgets[i]);
    metrics[fmt::format("bulk_{}_disk_demand_millithreads", name)] = std::llround(1000 * total_disk_demands[i]);
    metrics[fmt::format("bulk_{}_queue_delay_us", name)] =
        std::llround(delay.microseconds / std::max(delay.job_count, 1.0));
  }
}

}  // namespace sidedb
