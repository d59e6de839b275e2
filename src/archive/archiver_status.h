// What a controller or loader reports about its archiver, as metrics of its NodeStatus. See docs/monitoring.md.
#pragma once

#include <atomic>

#include "common/result.h"
#include "runtime/node.h"

namespace sidedb {

// The epoch under which the node may still write to an archive.
constexpr const char* kBackupEpochMetric = "backup_epoch";
// These three are absent once the node has noticed the end of that epoch.
constexpr const char* kBackupLagMetric = "backup_lag_seconds";
constexpr const char* kBackupHeadCountMetric = "backup_written_heads";
constexpr const char* kBackupHeadAgeMetric = "backup_head_age_seconds";

// Times are in microseconds since 1970. Thread-safe.
struct ArchiverStatus {
  std::atomic<uint64_t> epoch = 0;  // zero if the node does not archive
  std::atomic<bool> is_replaced = false;
  std::atomic<int64_t> restorable_time = 0;  // during the first base of a backup, the time of the last head
  std::atomic<uint64_t> head_count = 0;      // in this epoch
  std::atomic<int64_t> head_time = 0;        // or that of the claim, before the first head
};

// That of this process.
ArchiverStatus& get_archiver_status();
NodeStatus add_archiver_metrics(NodeStatus status);

// Zero for a time in the future.
uint64_t compute_age_seconds(int64_t unix_microseconds);
// Fails if a backup with this lag is `failing`.
Status check_backup_lag(uint64_t lag_seconds);

}  // namespace sidedb
