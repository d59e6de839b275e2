// Detects that transactions queue in their clients. The primary cannot see that wait: a connection pool with a backlog
// shows only as sessions that are never idle. A pure state machine; see journal/bulk-scheduling.md.
#pragma once

#include "primary/metrics.h"

namespace sidedb {

class BacklogDetector {
 public:
  // Sessions that stay busy for this long without bulk work belong to a closed-loop client or an overloaded cluster.
  static constexpr uint64_t kMaximumBacklogTicks = 100;

  // total has all time so far. is_unloaded: no bulk work ran in the tick.
  void run_tick(const SessionOccupancy& total, bool is_unloaded);
  bool has_backlog() const { return backlog_tick_count_ > 0; }
  // The fraction of the last tick in which the sessions that ran transactions had none.
  double get_idle_fraction() const { return idle_fraction_; }

 private:
  SessionOccupancy previous_total_;
  double idle_fraction_ = 1;
  double unloaded_idle_fraction_ = 1;
  uint64_t backlog_tick_count_ = 0;  // consecutive ones
};

}  // namespace sidedb
