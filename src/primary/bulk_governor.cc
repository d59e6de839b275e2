#include "primary/bulk_governor.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sidedb {
namespace {

// Repair restores durability.
constexpr BulkClassValues kClassWeights = {2, 1, 1, 1};
// The classes' parts of a disk overlap a little, so that its whole share is used.
constexpr double kClassDiskHeadroom = 1.25;
// Within a class, a page server works for many loaders or scan workers, which all wait if it is paused.
constexpr double kPageServerWeight = 8;
// These keep a node's requests within their timeouts, however small the budget is.
constexpr double kMinimumNodeThreadCount = 1.0 / 16;
constexpr double kGreatestMinimumDutyCycle = 1.0 / 32;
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

double find_class_level(const BulkClassValues& demands, double capacity) {
  std::vector<WeightedDemand> classes(kBulkClassCount);
  for (size_t i = 0; i < kBulkClassCount; ++i) classes[i] = {demands[i], kClassWeights[i]};
  return find_fair_level(std::move(classes), capacity);
}

}  // namespace

double find_fair_level(std::vector<WeightedDemand> demands, double capacity) {
  std::ranges::sort(demands, {}, [](const WeightedDemand& entry) { return entry.demand / entry.weight; });
  double remaining_weight = 0;
  for (const WeightedDemand& entry : demands) remaining_weight += entry.weight;
  for (const auto& [demand, weight] : demands) {
    if (demand / weight > capacity / remaining_weight) return capacity / remaining_weight;
    capacity -= demand;
    remaining_weight -= weight;
  }
  return INFINITY;
}

BulkClassValues divide_threads(const BulkClassValues& demands, double thread_count) {
  if (thread_count == 0) return {};
  const double level = find_class_level(demands, thread_count);
  BulkClassValues threads{};
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    const double floor = i == static_cast<size_t>(BulkClass::kRepair) ? kMinimumRepairThreadCount : 0;
    threads[i] = std::min(demands[i], std::max(level * kClassWeights[i], floor));
  }
  return threads;
}

std::vector<double> divide_disk(const BulkClassValues& demands, double share) {
  const double level = find_class_level(demands, share);
  std::vector<double> shares(kBulkClassCount, INFINITY);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    if (i != static_cast<size_t>(BulkClass::kRepair)) shares[i] = kClassDiskHeadroom * level * kClassWeights[i];
  }
  return shares;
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
    members_[node.name] = {&machine, node.role};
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
  // Not zero, because the busy sessions may be waiting for DDL that needs bulk work.
  if (backlog_.has_backlog()) return MachineBudget::kMinimumLimits[resource];
  return latency_.is_probing() ? 0 : machine.budget.get_limit(resource);
}

BulkClassValues BulkGovernor::get_class_threads(const Machine& machine) const {
  return divide_threads(machine.add_up_demands(), get_limit(machine, Resource::kCpu));
}

std::vector<double> BulkGovernor::compute_duty_cycles(const Machine& machine, const NodeDemand& node) const {
  std::vector<double> duty_cycles(kBulkClassCount, get_limit(machine, Resource::kCpu) > 0 ? 1 : 0);
  const BulkClassValues class_threads = get_class_threads(machine);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    const double demand = node.demands[i];
    if (demand == 0 || duty_cycles[i] == 0) continue;
    std::vector<WeightedDemand> demands;
    for (const auto& [name, other] : machine.nodes) {
      if (other.demands[i] > 0) demands.push_back({other.demands[i], other.weight});
    }
    const double minimum = std::clamp(kMinimumNodeThreadCount / demand, kMinimumDutyCycle, kGreatestMinimumDutyCycle);
    duty_cycles[i] =
        std::clamp(find_fair_level(std::move(demands), class_threads[i]) * node.weight / demand, minimum, 1.0);
  }
  return duty_cycles;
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
  backlog_.run_tick(latencies.occupancy, was_unloaded);
  LatencyTarget::BulkState bulk{.is_starved = true, .has_backlog = backlog_.has_backlog()};
  for (auto& [host, machine] : machines_) {
    std::erase_if(machine.nodes, [&](const auto& node) { return now - node.second.report_time > kReportLifetime; });
    if (!machine.serves_transactions) continue;
    machine.budget.run_tick(machine.add_up_resource_demands(),
                            add_up_classes(machine.add_up_demands(&NodeDemand::used_cores)), was_unloaded);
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
  const auto member = members_.find(report.node);
  if (member == members_.end()) {
    return make_error(ErrorCode::kUndefinedObject, "the primary's cluster file has no node \"{}\"", report.node);
  }
  const auto is_valid = [](const BulkUsage& usage) {
    return std::ranges::all_of(std::array{usage.demand, usage.disk_demand, usage.used_cores},
                               [](double demand) { return demand >= 0 && demand <= kMaximumDemand; });
  };
  if (report.classes.size() != kBulkClassCount || !std::ranges::all_of(report.classes, is_valid)) {
    return make_error(ErrorCode::kProtocolViolation, "the report of {} does not have {} demands between 0 and {}",
                      report.node, kBulkClassCount, kMaximumDemand);
  }
  Machine& machine = *member->second.first;
  NodeDemand& node = machine.nodes[report.node];
  node.weight = member->second.second == Role::kPageServer ? kPageServerWeight : 1;
  node.report_time = now;
  node.network = std::isfinite(report.network.bytes_per_second) ? report.network : NetworkUsage();
  machine.budget.set_core_count(std::max<uint32_t>(report.core_count, 1));
  machine.budget.add_delays(report.delays);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    node.demands[i] = report.classes[i].demand;
    node.used_cores[i] = report.classes[i].used_cores;
    node.disk_demands[i] = report.classes[i].disk_demand;
    queue_delays_[i].job_count += report.classes[i].started_job_count;
    queue_delays_[i].microseconds += report.classes[i].queue_delay_microseconds;
  }
  const auto traffic_node_count =
      std::ranges::count_if(machine.nodes, [](const auto& entry) { return entry.second.network.has_demand(); });
  return BulkLimits{
      compute_duty_cycles(machine, node), get_limit(machine, Resource::kDisk),
      get_limit(machine, Resource::kNetwork) / std::max<double>(traffic_node_count, 1),
      latency_.has_transactions() ? machine.budget.get_bulk_core_count() : BulkLimits().core_count,
      divide_disk(machine.add_up_demands(&NodeDemand::disk_demands), get_limit(machine, Resource::kDisk))};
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
  for (const auto& [host, machine] : machines_) {
    if (!latency_.has_transactions() || !machine.budget.is_used(Resource::kCpu)) continue;
    uint64_t& least_count = metrics.try_emplace("bulk_limit_cores", UINT64_MAX).first->second;
    least_count = std::min<uint64_t>(least_count, machine.budget.get_bulk_core_count());
  }
  metrics["bulk_session_idle_percent"] = std::llround(100 * backlog_.get_idle_fraction());
  metrics["transaction_latency_target_us"] = latency_.get_target(kTransactionSignal) / 1us;
  metrics["commit_latency_target_us"] = latency_.get_target(kCommitSignal) / 1us;
  BulkClassValues total_demands{};
  BulkClassValues total_budgets{};
  BulkClassValues total_disk_demands{};
  for (const auto& [host, machine] : machines_) {
    const BulkClassValues demands = machine.add_up_demands();
    const BulkClassValues disk_demands = machine.add_up_demands(&NodeDemand::disk_demands);
    const BulkClassValues class_threads = get_class_threads(machine);
    for (size_t i = 0; i < kBulkClassCount; ++i) {
      total_demands[i] += demands[i];
      total_disk_demands[i] += disk_demands[i];
      total_budgets[i] += class_threads[i];
    }
  }
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    const std::string_view name = kBulkClassNames[i];
    const QueueDelay& delay = queue_delays_[i];
    metrics[fmt::format("bulk_{}_demand_millithreads", name)] = std::llround(1000 * total_demands[i]);
    for (const auto& [host, machine] : machines_) {
      metrics[fmt::format("bulk_{}_used_millicores", name)] +=
          std::llround(1000 * machine.add_up_demands(&NodeDemand::used_cores)[i]);
    }
    metrics[fmt::format("bulk_{}_budget_millithreads", name)] = std::llround(1000 * total_budgets[i]);
    metrics[fmt::format("bulk_{}_disk_demand_millithreads", name)] = std::llround(1000 * total_disk_demands[i]);
    metrics[fmt::format("bulk_{}_queue_delay_us", name)] =
        std::llround(delay.microseconds / std::max(delay.job_count, 1.0));
  }
}

}  // namespace sidedb
