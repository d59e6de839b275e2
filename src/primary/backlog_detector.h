// Detects that transactions queue in their clients. The primary cannot see that wait: a connection pool with a backlog
// shows only as sessions that are never idle for longer than a round trip. A pure state machine; see
// journal/bug-backlog-not-detected.md.
#pragma once

#include "primary/metrics.h"

namespace sidedb {

class BacklogDetector {
 public:
  // Sessions that stay saturated for this long after the estimated backlog has drained belong to a closed-loop client.
  static constexpr uint64_t kMaximumUnexplainedTicks = 100;
  // A closed-loop client that has become slower for good looks like a backlog that never drains.
  static constexpr uint64_t kMaximumBacklogTicks = 3000;
  // A backlog ends after this many consecutive ticks with idle sessions.
  static constexpr uint64_t kDrainedTicks = 3;

  // total has all time so far. is_unloaded: no bulk work ran in the tick.
  void run_tick(const SessionOccupancy& total, bool is_unloaded);
  bool has_backlog() const { return backlog_.tick_count > 0; }
  // The fraction of the last tick in which the sessions that ran transactions had none, without their round trips.
  double get_idle_fraction() const { return idle_fraction_; }

 private:
  struct Backlog {
    uint64_t tick_count = 0;
    uint64_t unexplained_tick_count = 0;
    uint64_t unsaturated_tick_count = 0;  // consecutive ones
    double transaction_count = 0;         // those that arrived at the earlier rate, minus those that have ended
  };

  SessionOccupancy previous_total_;
  double idle_fraction_ = 1;
  double unloaded_gap_fraction_ = 1;  // like idle_fraction_, but with the round trips
  double arrivals_per_tick_ = 0;      // the mean before the backlog
  Backlog backlog_;
};

}  // namespace sidedb
