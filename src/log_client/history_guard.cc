#include "log_client/history_guard.h"

#include "log_client/log_reader.h"

namespace sidedb {
namespace {

constexpr Duration kReadInterval = 1s;
// A primary that has kept running may still resend the missing records from its memory.
constexpr Duration kRestartDelay = 2s;

std::atomic<bool> is_enabled = false;
std::atomic<bool> is_node = false;

Task<> read_log_periodically(const ClusterConfig& cluster) {
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  for (;; co_await sleep_for(kReadInterval)) std::ignore = co_await reader->read_latest_lsn(kReadInterval);
}

}  // namespace

void start_guarding_history(const ClusterConfig& cluster) {
  enable_history_checks();
  is_node = true;
  spawn(read_log_periodically(cluster));
}

void enable_history_checks() { is_enabled = true; }

Status HistoryGuard::check_confirmation(Status status) {
  if (!status.has_error(ErrorCode::kObjectNotInPrerequisiteState)) return status;
  if (is_node) get_environment().restart_node(status.get_error().message);
  return add_reason(status.get_error(), kLogHistoryChanged);
}

void HistoryGuard::record_position(LogPosition committed) {
  if (is_enabled) position_ = std::max(position_, committed);
}

Status HistoryGuard::check_log_end(LogPosition log_end, LogPosition known_position) {
  if (log_end >= known_position) {
    restart_time_.reset();
    return Ok{};
  }
  const Error error =
      make_error(ErrorCode::kUnavailable, "the log ends at LSN {} of term {}, but had committed LSN {} of term {}",
                 log_end.lsn, log_end.term, known_position.lsn, known_position.term);
  if (!restart_time_) restart_time_ = get_monotonic_time() + kRestartDelay;
  if (is_node && get_monotonic_time() >= *restart_time_) get_environment().restart_node(error.message);
  return error;
}

}  // namespace sidedb
