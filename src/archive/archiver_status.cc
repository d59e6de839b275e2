#include "archive/archiver_status.h"

#include "runtime/wall_clock.h"

namespace sidedb {

ArchiverStatus& get_archiver_status() {
  static ArchiverStatus status;
  return status;
}

NodeStatus add_archiver_metrics(NodeStatus status) {
  const ArchiverStatus& archiver = get_archiver_status();
  const uint64_t epoch = archiver.epoch;
  if (epoch != 0) status.metrics[kBackupEpochMetric] = epoch;
  if (epoch == 0 || archiver.is_replaced) return status;
  status.metrics[kBackupLagMetric] = compute_age_seconds(archiver.restorable_time);
  status.metrics[kBackupHeadCountMetric] = archiver.head_count;
  status.metrics[kBackupHeadAgeMetric] = compute_age_seconds(archiver.head_time);
  return status;
}

uint64_t compute_age_seconds(int64_t unix_microseconds) {
  return std::max<int64_t>(get_unix_microseconds() - unix_microseconds, 0) / 1'000'000;
}

Status check_backup_lag(uint64_t lag_seconds) {
  constexpr uint64_t kMaximumLagSeconds = 60;  // also in deploy/monitoring/alerts.yml
  if (lag_seconds <= kMaximumLagSeconds) return Ok{};
  return make_error(ErrorCode::kUnavailable, "no commit of the last {} s can be restored", lag_seconds);
}

}  // namespace sidedb
