// Restarts a node whose caches come from commits that the log no longer has, as after a restore of all log directories.
#pragma once

#include "common/cluster_config.h"
#include "common/error_reason.h"
#include "protocol/log_entry.h"
#include "runtime/environment.h"

namespace sidedb {

// With kObjectNotInPrerequisiteState: the log has lost commits that this process has read. Only a new process can go
// on.
constexpr ErrorReason kLogHistoryChanged{"check_log_history"};

// Enables every HistoryGuard of this process, which must run a node without durable state, and reads the log once a
// second on the current loop. cluster must live as long as the process.
void start_guarding_history(const ClusterConfig& cluster);

// Enables them for a command, whose reads of the log then fail instead of restarting it.
void enable_history_checks();

// The latest committed position that one LogReader has returned. Belongs to that reader's loop.
class HistoryGuard {
 public:
  // Zero unless the guards are enabled.
  LogPosition get_position() const { return position_; }
  void record_position(LogPosition committed);

  // Fails if log_end, the greatest end among a majority of log nodes, precedes known_position, which get_position()
  // returned before they were asked. Restarts the node if that lasts.
  Status check_log_end(LogPosition log_end, LogPosition known_position);
  // Returns the result of a ConfirmPosition request for get_position(). Restarts the node if the log lacks it.
  static Status check_confirmation(Status status);

 private:
  LogPosition position_;
  std::optional<TimePoint> restart_time_;
};

}  // namespace sidedb
