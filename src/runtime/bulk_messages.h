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

enum class BulkClass : uint8_t { kRepair, kCompaction, kLoad, kScan };

// Indexed by BulkClass.
constexpr auto kBulkClassNames = std::to_array<std::string_view>({"repair", "compaction", "load", "scan"});
constexpr size_t kBulkClassCount = kBulkClassNames.size();

// Bulk work is limited only on the machines that have a node of such a role.
inline bool serves_transactions(Role role) {
  return role != Role::kLoader && role != Role::kScanWorker && role != Role::kController;
}

// A duty cycle is the fraction of the time in which a thread that has a job may run it. The minimum keeps a pause
// within about two seconds. Zero is allowed too, for the moments in which the primary measures its unloaded latency.
constexpr double kMinimumDutyCycle = 1.0 / 1024;

// One class on one node, since its previous report.
struct BulkUsage {
  double demand = 0;       // the mean number of threads that ran a job or were paused in one
  double disk_demand = 0;  // the mean number of threads that made a disk request or waited for its turn
  uint64_t started_job_count = 0;
  uint64_t queue_delay_microseconds = 0;  // the sum of the started jobs' waits for a thread
  double used_cores = 0;                  // the mean number on which its threads ran
};

// The bulk traffic between one node and other machines, since its previous report.
struct NetworkUsage {
  double bytes_per_second = 0;        // in the busier direction
  uint64_t waiting_stream_count = 0;  // at the time of the report

  bool has_demand() const { return bytes_per_second > 0 || waiting_stream_count > 0; }
};

struct BulkLimits {
  std::vector<double> duty_cycles;             // of each class
  double disk_share = INFINITY;                // of all classes on the machine; see DiskSchedule::reserve_interval()
  double network_bytes_per_second = INFINITY;  // of the node; see NetworkPacer::set_rate()
  uint32_t core_count = UINT32_MAX;            // see Environment::confine_bulk_threads()
  std::vector<double> class_disk_shares;       // the part of disk_share that each class may use; empty for no limit
};

// Sent to the primary's RPC address while a node has bulk work, or serves transactions.
struct ReportBulkUsage {
  static constexpr std::string_view kMethod = "primary.report_bulk_usage";
  using Response = BulkLimits;

  NodeName node;
  std::vector<BulkUsage> classes;
  uint32_t core_count = 1;  // of the node's machine
  NetworkUsage network;
  ForegroundDelays delays;  // since the previous report
};

}  // namespace sidedb
