// Divides the budget of bulk work among the classes on each machine, and answers the nodes' bulk gates.
#pragma once

#include "catalog/catalog.h"
#include "common/cluster_config.h"
#include "primary/bulk_budget.h"
#include "primary/network_budget.h"
#include "runtime/bulk_messages.h"

namespace sidedb {

// Indexed by BulkClass.
using BulkClassValues = std::array<double, kBulkClassCount>;

// Weighted max-min fairness: a class gets its demand or its share of thread_count, and the others divide what it
// leaves.
BulkClassValues compute_duty_cycles(const BulkClassValues& demands, double thread_count);

// Belongs to one event loop.
class BulkGovernor {
 public:
  BulkGovernor(const ClusterConfig& cluster, const Settings& settings);

  // Call it when the cluster has new members.
  void add_nodes(const ClusterConfig& cluster);
  // Call it before each tick. Transactions read more pages after a large publish, so the budget starts small again.
  void observe_loads(const Catalog& catalog);
  // Call it every BulkBudget::kTickInterval.
  void run_tick(const ForegroundLatencies& latencies, TimePoint now);
  Result<ReportBulkUsage::Response> accept_report(const ReportBulkUsage& report, TimePoint now);
  void add_to_metrics(MetricValues& metrics) const;

 private:
  struct NodeDemand {
    BulkClassValues demands{};
    BulkClassValues disk_demands{};
    NetworkUsage network;
    TimePoint report_time;
  };

  struct Machine {
    bool serves_transactions = false;  // bulk work on other machines is not limited
    uint32_t core_count = 1;
    std::map<NodeName, NodeDemand> nodes;

    BulkClassValues add_up_demands(BulkClassValues NodeDemand::* member = &NodeDemand::demands) const;
  };

  // Totals of one class in which older reports weigh less.
  struct QueueDelay {
    double job_count = 0;
    double microseconds = 0;
  };

  double get_thread_count(const Machine& machine) const;
  BulkClassValues get_duty_cycles(const Machine& machine) const;
  // For each of the machine's nodes that has traffic.
  double get_network_rate(const Machine& machine) const;

  BulkBudget budget_;
  std::vector<LoadId> large_sealed_loads_;
  NetworkBudget network_budget_;
  std::map<std::string, Machine> machines_;  // by host
  std::map<NodeName, Machine*> machine_of_node_;
  std::array<QueueDelay, kBulkClassCount> queue_delays_;
};

}  // namespace sidedb
