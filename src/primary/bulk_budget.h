// The feedback controller that sizes the budget of bulk work from the latency of transactions. A pure state machine;
// journal/isolation.md has the reasons for its rules.
#pragma once

#include <deque>
#include <vector>

#include "primary/metrics.h"

namespace sidedb {

class BulkBudget {
 public:
  static constexpr Duration kTickInterval = 100ms;
  static constexpr double kMinimumThreadCount = 0.5;

  // target_percent: the accepted 95th percentile of each signal, relative to the one without bulk work.
  BulkBudget(size_t signal_count, uint64_t target_percent)
      : signals_(signal_count), target_ratio_(target_percent / 100.0) {}

  // cumulative_counts has one histogram for each signal, with all samples so far. demand is the mean number of
  // bulk threads that had a job, on the machine with the most.
  void run_tick(const std::vector<LatencyCounts>& cumulative_counts, double demand);
  // Returns to a small budget that grows quickly, for when the conditions that the budget was found in have changed.
  void restart_slow_start();

  // How many bulk threads may run on one machine, on average. Infinite while there are no transactions, and zero
  // during a probe, which measures the unloaded latency.
  double get_thread_count() const;
  // The change that the last tick asks of the logarithm of any budget that is in full use.
  double get_last_step() const { return last_step_; }
  // Zero until the signal has been measured without bulk work.
  Duration get_latency_target(size_t signal) const { return signals_[signal].target; }

 private:
  static constexpr double kInitialThreadCount = 2;

  struct Signal {
    LatencyCounts previous_counts;
    std::vector<double> unloaded_weights;          // by bucket; older samples weigh less
    std::deque<LatencyCounts> unconfirmed_counts;  // of the latest unloaded ticks
    Duration target{};
    Duration outlier_target{};
  };

  void update_target(Signal& signal, LatencyCounts counts, bool is_unloaded) const;
  void adjust_thread_count(double excess_ratio, double demand);
  bool is_probe_due() const;
  bool is_near_minimum() const { return thread_count_ < 2 * kMinimumThreadCount; }

  std::vector<Signal> signals_;
  double target_ratio_;
  double thread_count_ = kInitialThreadCount;
  double last_step_ = 0;
  bool is_in_slow_start_ = true;
  uint64_t ticks_without_samples_ = UINT32_MAX;
  // Each counts consecutive ticks.
  uint64_t loaded_tick_count_ = 0;
  uint64_t unloaded_tick_count_ = 0;
  uint64_t excess_tick_count_ = 0;

  uint64_t remaining_probe_ticks_ = 0;
};

}  // namespace sidedb
