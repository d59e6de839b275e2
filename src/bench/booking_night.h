// Runs the booking night against a cluster and returns its raw measurements. docs/benchmarks.md defines the method.
#pragma once

#include "bench/analyst_pool.h"
#include "bench/fault_monitor.h"
#include "bench/night_loader.h"
#include "cluster_admin/cluster_observer.h"

namespace sidedb {

struct NightMeasurements;

struct NightOptions {
  uint64_t table_rows = 10'000'000;
  double rate = 30'000;
  // If set, an overloaded first idle period is repeated, at rates down to this one, instead of ending the night.
  std::optional<double> minimum_rate;
  size_t analyst_count = 40;
  uint64_t refresh_count = 3;  // beside transactions; 0 runs no transactions
  size_t connection_count = 256;
  double idle_seconds = 30;
  bool is_interactive = false;
  bool uses_gateway = false;    // for the transactions
  bool measures_alone = false;  // also runs the analysts, and one more refresh, with nothing else
  // Generates each refresh just before its load, so that the input takes the disk space of only one. Off because that
  // work then falls into the loaded period; turn it on if the loaders' disks are small. See journal/real-size-night.md.
  bool limits_input_disk = false;
  std::function<void(const NightMeasurements&)> report_before_final_check;
};

// The nodes' counters at one time.
struct ClusterSample {
  double time = 0;
  NodeStatuses statuses;
  std::map<NodeName, ProcessUsage> usage;
};

struct NightPeriod {
  ClusterSample begin;
  ClusterSample end;

  double get_seconds() const { return end.time - begin.time; }
  bool contains(double time) const { return time >= begin.time && time < end.time; }
};

struct ProblemSummary {
  uint64_t count = 0;
  std::string first_message;
};

struct NightMeasurements {
  double start_unix_time = 0;  // the origin of all other times
  double initial_load_seconds = 0;
  double offered_rate = 0;
  NightPeriod first_idle;
  NightPeriod loaded;
  ClusterSample after_merges;  // of the refreshes, including those that outlasted the loaded period
  NightPeriod second_idle;
  std::vector<LoadRecord> refreshes;
  std::vector<QueryRecord> queries;
  std::vector<FaultRecord> faults;
  std::vector<ClusterSample> timeline;  // see TimelineSampler
  NightPeriod scans_alone;
  std::vector<QueryRecord> queries_alone;
  NightPeriod load_alone;
  LoadRecord refresh_alone;
  TransactionHistory transactions;  // by scheduled time
  uint64_t final_row_count = 0;     // of shipments
  ProblemSummary failed_transactions;
  ProblemSummary failed_queries;
  ProblemSummary failed_loads;  // attempts, which were repeated
  ProblemSummary wrong_answers;
};

// Blocks, and shows progress on stderr. driver belongs to loop.
Result<NightMeasurements> run_booking_night(const ClusterConfig& cluster, const NightOptions& options, EventLoop& loop,
                                            LoadDriver& driver);

}  // namespace sidedb
