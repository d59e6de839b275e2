// Adjusts each machine's budget of bulk work, divides it among the classes, and answers the nodes' bulk gates.
#pragma once

#include "common/cluster_config.h"
#include "primary/backlog_detector.h"
#include "primary/latency_target.h"
#include "primary/machine_budget.h"
#include "runtime/bulk_messages.h"

namespace sidedb {

// Indexed by BulkClass.
using BulkClassValues = std::array<double, kBulkClassCount>;

struct WeightedDemand {
  double demand = 0;
  double weight = 1;
};

// Weighted max-min fairness: each of demands gets all of it or weight times the result, and together they get capacity.
// Infinite if capacity is enough for all.
double find_fair_level(std::vector<WeightedDemand> demands, double capacity);

// The threads that each class may run, of thread_count in all.
BulkClassValues divide_threads(const BulkClassValues& demands, double thread_count);

// The greatest share of a disk that each class may use, of share in all. Repair has a schedule of its own.
std::vector<double> divide_disk(const BulkClassValues& demands, double share);

// Belongs to one event loop.
class BulkGovernor {
 public:
  BulkGovernor(const ClusterConfig& cluster, const Settings& settings);

  // Call it when the cluster has new members.
  void add_nodes(const ClusterConfig& cluster);
  // Call it every LatencyTarget::kTickInterval.
  void run_tick(const ForegroundLatencies& latencies, TimePoint now);
  Result<ReportBulkUsage::Response> accept_report(const ReportBulkUsage& report, TimePoint now);
  void add_to_metrics(MetricValues& metrics) const;

 private:
  struct NodeDemand {
    BulkClassValues demands{};
    BulkClassValues disk_demands{};
    BulkClassValues used_cores{};
    NetworkUsage network;
    double weight = 1;  // within each class
    TimePoint report_time;
  };

  struct Machine {
    bool serves_transactions = false;  // bulk work on other machines is not limited
    MachineBudget budget;
    std::map<NodeName, NodeDemand> nodes;

    BulkClassValues add_up_demands(BulkClassValues NodeDemand::* member = &NodeDemand::demands) const;
    ResourceAmounts add_up_resource_demands() const;
  };

  // Totals of one class in which older reports weigh less.
  struct QueueDelay {
    double job_count = 0;
    double microseconds = 0;
  };

  void adjust_limits(double excess_ratio);
  // Infinite without transactions, and zero during a probe.
  double get_limit(const Machine& machine, Resource resource) const;
  BulkClassValues get_class_threads(const Machine& machine) const;
  std::vector<double> compute_duty_cycles(const Machine& machine, const NodeDemand& node) const;

  LatencyTarget latency_;
  BacklogDetector backlog_;
  uint64_t excess_tick_count_ = 0;           // consecutive ones
  std::map<std::string, Machine> machines_;  // by host
  std::map<NodeName, std::pair<Machine*, Role>> members_;
  std::array<QueueDelay, kBulkClassCount> queue_delays_;
};

}  // namespace sidedb
