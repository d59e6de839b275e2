// What a node's BulkGate and the primary's BulkGovernor exchange.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace sidedb {

enum class BulkClass : uint8_t { kRepair, kCompaction, kLoad, kScan };

// Indexed by BulkClass.
constexpr auto kBulkClassNames = std::to_array<std::string_view>({"repair", "compaction", "load", "scan"});
constexpr size_t kBulkClassCount = kBulkClassNames.size();

// A duty cycle is the fraction of the time in which a thread that has a job may run it. The minimum keeps requests
// within their timeouts. Zero is allowed too, for the moments in which the primary measures its unloaded latency.
constexpr double kMinimumDutyCycle = 1.0 / 32;

// One class on one node, since its previous report.
struct BulkUsage {
  double demand = 0;  // the mean number of threads that ran a job or were paused in one
  uint64_t started_job_count = 0;
  uint64_t queue_delay_microseconds = 0;  // the sum of the started jobs' waits for a thread
};

// Sent to the primary's RPC address while a node has bulk work.
struct ReportBulkUsage {
  static constexpr std::string_view kMethod = "primary.report_bulk_usage";
  using Response = std::vector<double>;  // the duty cycle of each class

  NodeName node;
  std::vector<BulkUsage> classes;
};

}  // namespace sidedb
