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
constexpr uint64_t kLargeLoadRowCount = 100'000;
constexpr size_t kRequestSignal = 0;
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
    : budget_(2, settings.latency_target_percent) {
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

double BulkGovernor::get_thread_count(const Machine& machine) const {
  return machine.serves_transactions ? budget_.get_thread_count() : INFINITY;
}

BulkClassValues BulkGovernor::get_duty_cycles(const Machine& machine) const {
  return compute_duty_cycles(machine.add_up_demands(), get_thread_count(machine));
}

void BulkGovernor::observe_loads(const Catalog& catalog) {
  for (const LoadId load : std::exchange(large_sealed_loads_, {})) {
    if (catalog.find_open_load(load) == nullptr) budget_.restart_slow_start();
  }
  for (const auto& [id, load] : catalog.open_loads) {
    if (load.seal_lsn && load.seal.row_count >= kLargeLoadRowCount) large_sealed_loads_.push_back(id);
  }
}

double BulkGovernor::get_network_rate(const Machine& machine) const {
  const double thread_count = get_thread_count(machine);
  if (thread_count == 0 || std::isinf(thread_count)) return thread_count;
  const auto node_count =
      std::ranges::count_if(machine.nodes, [](const auto& node) { return node.second.network.has_demand(); });
  return network_budget_.get_bytes_per_second() / std::max<double>(node_count, 1);
}

void BulkGovernor::run_tick(const ForegroundLatencies& latencies, TimePoint now) {
  double greatest_demand = 0;
  double greatest_traffic = 0;
  for (auto& [host, machine] : machines_) {
    std::erase_if(machine.nodes, [&](const auto& node) { return now - node.second.report_time > kReportLifetime; });
    if (!machine.serves_transactions) continue;
    double traffic = 0;
    for (const auto& [name, node] : machine.nodes) traffic += node.network.bytes_per_second;
    greatest_traffic = std::max(greatest_traffic, traffic);
    // Traffic is bulk work even if a slow link leaves its threads nearly idle.
    if (traffic >= NetworkBudget::kMinimumBytesPerSecond / 2) greatest_demand = std::max(greatest_demand, 1.0);
    // A whole disk counts as much as all cores.
    greatest_demand =
        std::max({greatest_demand, add_up_classes(machine.add_up_demands()),
                  add_up_classes(machine.add_up_demands(&NodeDemand::disk_demands)) * machine.core_count});
  }
  budget_.run_tick({latencies.transactions, latencies.commits}, greatest_demand);
  if (std::isfinite(budget_.get_thread_count())) network_budget_.run_tick(budget_.get_last_step(), greatest_traffic);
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
  machine->second->core_count = std::max<uint32_t>(report.core_count, 1);
  for (size_t i = 0; i < kBulkClassCount; ++i) {
    node.demands[i] = report.classes[i].demand;
    node.disk_demands[i] = report.classes[i].disk_demand;
    queue_delays_[i].job_count += report.classes[i].started_job_count;
    queue_delays_[i].microseconds += report.classes[i].queue_delay_microseconds;
  }
  const BulkClassValues duty_cycles = get_duty_cycles(*machine->second);
  return BulkLimits{{duty_cycles.begin(), duty_cycles.end()},
                    get_thread_count(*machine->second) / machine->second->core_count,
                    get_network_rate(*machine->second)};
}

void BulkGovernor::add_to_metrics(MetricValues& metrics) const {
  if (std::isfinite(budget_.get_thread_count())) {
    metrics["bulk_budget_millithreads"] = std::llround(1000 * budget_.get_thread_count());
    metrics["bulk_network_bytes_per_second"] = std::llround(network_budget_.get_bytes_per_second());
  }
  metrics["request_latency_target_us"] = budget_.get_latency_target(kRequestSignal) / 1us;
  metrics["commit_latency_target_us"] = budget_.get_latency_target(kCommitSignal) / 1us;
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
