// Sets the rates of each machine's token buckets from the latency of transactions, and answers the nodes' bulk gates.
#pragma once

#include "common/cluster_config.h"
#include "primary/backlog_detector.h"
#include "primary/latency_target.h"
#include "primary/machine_budget.h"
#include "runtime/bulk_messages.h"

namespace sidedb {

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
  struct NodeUsage {
    std::vector<BulkUsage> classes;
    NetworkUsage network;
    TimePoint report_time;
  };

  struct Machine {
    bool serves_transactions = false;  // bulk work on other machines is not limited
    MachineBudget budget;
    std::map<NodeName, NodeUsage> nodes;

    double add_up_class(BulkClass bulk_class, double BulkUsage::* member) const;
    // Without scrubbing, which never ends and so belongs to the unloaded state.
    double add_up_work(double BulkUsage::* member) const;
    ResourceAmounts add_up_usage() const;
  };

  // Totals of one class in which older reports weigh less.
  struct QueueDelay {
    double job_count = 0;
    double microseconds = 0;
  };

  void adjust_limits(double excess_ratio);
  // Infinite without transactions, and zero during a probe.
  double get_limit(const Machine& machine, Resource resource) const;
  // Beside transactions, and outside a probe.
  double get_regular_limit(const Machine& machine, Resource resource) const;

  LatencyTarget latency_;
  BacklogDetector backlog_;
  uint64_t excess_tick_count_ = 0;           // consecutive ones
  std::map<std::string, Machine> machines_;  // by host
  std::map<NodeName, Machine*> members_;
  std::array<QueueDelay, kBulkClassCount> queue_delays_;
};

}  // namespace sidedb
