#include "primary/bulk_budget.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sidedb {
namespace {

constexpr double kTailFraction = 0.01;
// At low transaction rates, one slow sample is not evidence of interference.
constexpr double kMinimumAllowedSamples = 0.5;
// The change of the budget's logarithm in a tick without a slow sample, and the limit of a decrease.
constexpr double kGain = 0.05;
constexpr double kSlowStartGain = 0.25;
constexpr double kMaximumDecrease = 0.2;
// The weight that the unloaded samples keep in each tick.
constexpr double kUnloadedDecay = 0.97;
constexpr double kLoadedDecay = 0.997;
// Loaded ticks between two probes. The shorter period applies at the minimum budget, which may mean a stale target.
constexpr uint64_t kProbePeriodTicks = 200;
constexpr uint64_t kMinimumProbePeriodTicks = 20;
constexpr uint64_t kProbeTicks = 4;
constexpr uint64_t kIdleTicks = 20;

Duration find_tail_latency(const std::vector<double>& weights) {
  double tail_weight = kTailFraction * std::accumulate(weights.begin(), weights.end(), 0.0);
  for (size_t bucket = weights.size(); bucket-- > 0;) {
    tail_weight -= weights[bucket];
    if (tail_weight < 0) return LatencyHistogram::get_upper_bound(bucket);
  }
  return {};
}

}  // namespace

double BulkBudget::get_thread_count() const {
  if (ticks_without_samples_ >= kIdleTicks) return INFINITY;
  return remaining_probe_ticks_ > 0 ? 0 : thread_count_;
}

bool BulkBudget::is_probe_due() const {
  if (ticks_without_samples_ > 0 || loaded_tick_count_ == 0) return false;
  if (std::ranges::none_of(signals_, [](const Signal& signal) { return signal.target > 0s; })) return true;
  return loaded_tick_count_ >= (thread_count_ > kMinimumThreadCount ? kProbePeriodTicks : kMinimumProbePeriodTicks);
}

void BulkBudget::run_tick(const std::vector<LatencyCounts>& cumulative_counts, double demand) {
  const bool is_probing = remaining_probe_ticks_ > 0;
  // Nodes learn of a probe during its first tick.
  const bool is_unloaded = demand <= kMinimumThreadCount || (is_probing && remaining_probe_ticks_ < kProbeTicks);
  loaded_tick_count_ = is_unloaded ? 0 : loaded_tick_count_ + 1;
  ++ticks_without_samples_;
  double excess_ratio = 0;
  for (size_t i = 0; i < signals_.size(); ++i) {
    excess_ratio = std::max(excess_ratio, add_samples(signals_[i], cumulative_counts[i], is_unloaded));
  }

  if (is_probing) {
    --remaining_probe_ticks_;
  } else if (is_probe_due()) {
    remaining_probe_ticks_ = kProbeTicks;
    is_in_slow_start_ |= thread_count_ == kMinimumThreadCount;
  } else if (!is_unloaded) {
    adjust_thread_count(excess_ratio, demand);
  }
}

double BulkBudget::add_samples(Signal& signal, const LatencyCounts& cumulative_counts, bool is_unloaded) {
  signal.previous_counts.resize(cumulative_counts.size());
  signal.unloaded_weights.resize(cumulative_counts.size());
  uint64_t sample_count = 0;
  uint64_t slow_count = 0;
  for (size_t bucket = 0; bucket < cumulative_counts.size(); ++bucket) {
    const uint64_t count = cumulative_counts[bucket] - signal.previous_counts[bucket];
    sample_count += count;
    if (signal.target > 0s && count > 0 && LatencyHistogram::get_upper_bound(bucket) > signal.target) {
      slow_count += count;
    }
    double& weight = signal.unloaded_weights[bucket];
    weight = is_unloaded ? weight * kUnloadedDecay + count : weight * kLoadedDecay;
    if (weight < 1e-6) weight = 0;
  }
  signal.previous_counts = cumulative_counts;
  signal.target = std::chrono::duration_cast<Duration>(find_tail_latency(signal.unloaded_weights) * target_ratio_);
  if (sample_count > 0) ticks_without_samples_ = 0;
  return slow_count / std::max(kTailFraction * sample_count, kMinimumAllowedSamples);
}

void BulkBudget::adjust_thread_count(double excess_ratio, double demand) {
  if (excess_ratio > 1) {
    is_in_slow_start_ = false;
    const double decrease = std::min(kGain * (excess_ratio - 1), kMaximumDecrease);
    thread_count_ = std::max(thread_count_ * std::exp(-decrease), kMinimumThreadCount);
  } else if (demand > get_thread_count()) {
    thread_count_ *= std::exp((is_in_slow_start_ ? kSlowStartGain : kGain) * (1 - excess_ratio));
  }
}

}  // namespace sidedb
