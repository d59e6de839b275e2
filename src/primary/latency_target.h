// Compares the latency of transactions with the one that they have without bulk work, and decides when to measure that
// again. A pure state machine; journal/isolation.md has the reasons for its rules.
#pragma once

#include <deque>
#include <vector>

#include "primary/metrics.h"

namespace sidedb {

// The last of values, or their median if that is less: a rise counts once it has lasted, and a fall at once. Zero if
// values is empty.
double find_sustained_value(const std::deque<double>& values);

class LatencyTarget {
 public:
  static constexpr Duration kTickInterval = 100ms;
  static constexpr uint64_t kIdleTicks = 20;

  // target_percent: the accepted 95th percentile of each signal, relative to the one without bulk work.
  LatencyTarget(size_t signal_count, uint64_t target_percent)
      : signals_(signal_count), target_ratio_(target_percent / 100.0) {}

  struct BulkState {
    bool has_work = false;     // on a machine that serves transactions
    bool is_starved = false;   // its budgets are near their minimum or keep falling, so the targets may be out of date
    bool has_backlog = false;  // latencies then say nothing about bulk work, or about the unloaded state
  };
  // cumulative_counts has one histogram for each signal, with all samples so far.
  void run_tick(const std::vector<LatencyCounts>& cumulative_counts, BulkState bulk);

  // False after kIdleTicks without a transaction.
  bool has_transactions() const { return ticks_without_samples_ < kIdleTicks; }
  // During a probe, bulk work is suspended to measure the unloaded latency.
  bool is_probing() const { return remaining_probe_ticks_ > 0; }
  // The consecutive ticks in which no bulk work ran.
  uint64_t get_unloaded_tick_count() const { return unloaded_tick_count_; }
  // The last tick's samples above a target, over the number that its percentile allows. Nullopt unless bulk work ran
  // beside transactions.
  std::optional<double> get_excess_ratio() const { return excess_ratio_; }
  // Zero until the signal has been measured without bulk work.
  Duration get_target(size_t signal) const { return signals_[signal].target; }

 private:
  struct Signal {
    LatencyCounts previous_counts;
    std::vector<double> unloaded_weights;          // by bucket; older samples weigh less
    std::deque<LatencyCounts> unconfirmed_counts;  // of the latest unloaded ticks
    Duration target{};
    Duration outlier_target{};
  };

  void update_target(Signal& signal, LatencyCounts counts) const;
  bool is_probe_due(BulkState bulk) const;

  std::vector<Signal> signals_;
  double target_ratio_;
  std::optional<double> excess_ratio_;
  std::deque<double> recent_tail_ratios_;  // of the 95th percentile, in the latest loaded ticks
  uint64_t ticks_without_samples_ = UINT32_MAX;
  uint64_t loaded_tick_count_ = 0;  // since the unloaded latency was measured
  uint64_t unloaded_tick_count_ = 0;
  uint64_t remaining_probe_ticks_ = 0;
};

}  // namespace sidedb
