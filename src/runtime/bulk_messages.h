// What a node's BulkGate and the primary's BulkGovernor exchange.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/cluster_config.h"
#include "runtime/foreground_delays.h"

namespace sidedb {

enum class BulkClass : uint8_t { kRepair, kCompaction, kLoad, kScan, kScrub };

// Indexed by BulkClass.
constexpr auto kBulkClassNames = std::to_array<std::string_view>({"repair", "compaction", "load", "scan", "scrub"});
constexpr size_t kBulkClassCount = kBulkClassNames.size();

// Bulk work is limited only on the machines that have a node of such a role.
inline bool serves_transactions(Role role) {
  return role != Role::kLoader && role != Role::kScanWorker && role != Role::kController;
}

// One class on one node, since its previous report.
struct BulkUsage {
  double demand = 0;       // the mean number of threads that ran a job or were paused in one
  double disk_demand = 0;  // the mean number of threads that made a disk request or waited for its turn
  uint64_t started_job_count = 0;
  uint64_t queue_delay_microseconds = 0;  // the sum of the started jobs' waits for a thread
  double used_cores = 0;                  // the mean number on which its threads ran
  double paused_threads = 0;              // the part of demand that waited for tokens
  double disk_bytes_per_second = 0;       // including the fixed cost of each request
};

// The bulk traffic between one node and other machines, since its previous report.
struct NetworkUsage {
  double bytes_per_second = 0;        // in the busier direction
  uint64_t waiting_stream_count = 0;  // at the time of the report

  bool has_demand() const { return bytes_per_second > 0 || waiting_stream_count > 0; }
};

// The first two are for all bulk work of the machine. They are zero while the primary measures its unloaded latency.
struct BulkLimits {
  double cores = INFINITY;                     // CPU seconds per second
  double disk_bytes_per_second = INFINITY;     // of each disk
  double network_bytes_per_second = INFINITY;  // of the node; see NetworkPacer::set_rate()
  uint32_t core_count = UINT32_MAX;            // see Environment::confine_bulk_threads()
};

// Sent to the primary's RPC address while a node has bulk work, or serves transactions.
struct ReportBulkUsage {
  static constexpr std::string_view kMethod = "primary.report_bulk_work";
  using Response = BulkLimits;

  NodeName node;
  std::vector<BulkUsage> classes;
  uint32_t core_count = 1;  // of the node's machine
  NetworkUsage network;
  ForegroundDelays delays;  // since the previous report
};

}  // namespace sidedb
