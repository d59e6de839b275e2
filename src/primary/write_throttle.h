// Limits each session's write rate while page servers are behind. All sessions have the same limit, so only the
// heaviest writers reach it. See journal/write-flow-control.md.
#pragma once

#include <atomic>

#include "primary/sequencer.h"

namespace sidedb {

// Thread-safe. All sizes are those of WriteSet::estimate_memory_bytes().
class WriteThrottle {
 public:
  explicit WriteThrottle(uint64_t memory_bytes);

  // The durable commits that page servers have not applied.
  void set_backlog(CommitBytes backlog);
  uint64_t get_backlog_bytes() const { return total_backlog_bytes_.load(std::memory_order_relaxed); }
  // In bytes per second; nullopt if there is no limit. The backlog of large commits slows only large ones.
  std::optional<double> compute_rate_limit(bool is_large) const;

 private:
  const double maximum_backlog_bytes_;
  std::atomic<uint64_t> small_backlog_bytes_ = 0;
  std::atomic<uint64_t> total_backlog_bytes_ = 0;
};

// What one session has committed beyond its rate limit.
class WriteDebt {
 public:
  explicit WriteDebt(const WriteThrottle& throttle) : throttle_(throttle) {}

  void add_commit(const WriteSet& writes);
  bool needs_delay() { return debt_bytes_ > 0 && compute_delay() > Duration(); }
  // Repays the debt up to now, and returns for how long the session must wait at the current rate limit.
  Duration compute_delay();

 private:
  const WriteThrottle& throttle_;
  double debt_bytes_ = 0;
  bool is_last_commit_large_ = false;
  TimePoint commit_time_;
  TimePoint repayment_time_;
};

}  // namespace sidedb
