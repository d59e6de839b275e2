#include "primary/latency_target.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sidedb {
namespace {

// The 95th percentile: a single stall moves the 99th of a few seconds too much.
constexpr double kTailFraction = 0.05;
// Rare long stalls, as on a rate-limited disk, miss that percentile. The 99th has a looser target of its own.
constexpr double kOutlierFraction = 0.01;
// Times the target of the 95th. With the default target_percent, the product stays below the promised ratio of 2.
constexpr double kMinimumOutlierFactor = 1.125;
// A flush or the host slows single ticks whatever the limits are. So the 95th counts with its median in this many.
constexpr size_t kMedianTicks = 5;
// At low transaction rates, one slow sample is not evidence of interference.
constexpr double kMinimumAllowedSamples = 0.5;
// The weight that the unloaded samples keep in each tick.
constexpr double kWeightDecay = 0.97;
constexpr double kNegligibleWeight = 1e-6;
// In a tick of a probe. A backlog of transactions outlasts the probe, and would never drain if its latency became the
// target at once.
constexpr double kMaximumTargetGrowth = 1.08;
// Loaded ticks between two probes. The shorter period applies without a target, and while bulk work is starved.
constexpr uint64_t kProbePeriodTicks = 100;
constexpr uint64_t kMinimumProbePeriodTicks = 20;
constexpr uint64_t kProbeTicks = 4;
// Bulk work delays transactions before it is reported, so the ticks just before it do not count as unloaded.
constexpr size_t kConfirmationTicks = 5;

Duration find_tail_latency(const std::vector<double>& weights, double tail_fraction) {
  double tail_weight = tail_fraction * std::accumulate(weights.begin(), weights.end(), 0.0);
  for (size_t bucket = weights.size(); bucket-- > 0;) {
    tail_weight -= weights[bucket];
    if (tail_weight < 0) return LatencyHistogram::get_upper_bound(bucket);
  }
  return {};
}

// The number of samples above target, over the number that the percentile allows.
double compute_excess_ratio(const LatencyCounts& counts, Duration target, double tail_fraction) {
  if (target == 0s) return 0;
  uint64_t sample_count = 0;
  uint64_t slow_count = 0;
  for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
    sample_count += counts[bucket];
    if (counts[bucket] > 0 && LatencyHistogram::get_upper_bound(bucket) > target) slow_count += counts[bucket];
  }
  return slow_count / std::max(tail_fraction * sample_count, kMinimumAllowedSamples);
}

}  // namespace

double find_sustained_value(const std::deque<double>& values) {
  if (values.empty()) return 0;
  std::vector<double> sorted_values(values.begin(), values.end());
  std::ranges::sort(sorted_values);
  return std::min(values.back(), sorted_values[sorted_values.size() / 2]);
}

bool LatencyTarget::is_probe_due(BulkState bulk) const {
  if (ticks_without_samples_ > 0 || bulk.has_backlog) return false;
  const bool has_target = std::ranges::any_of(signals_, [](const Signal& signal) { return signal.target > 0s; });
  return loaded_tick_count_ >= (bulk.is_starved || !has_target ? kMinimumProbePeriodTicks : kProbePeriodTicks);
}

void LatencyTarget::run_tick(const std::vector<LatencyCounts>& cumulative_counts, BulkState bulk) {
  // Nodes learn of a probe during its first tick.
  const bool is_unloaded =
      !bulk.has_backlog && (!bulk.has_work || (is_probing() && remaining_probe_ticks_ < kProbeTicks));
  unloaded_tick_count_ = is_unloaded ? unloaded_tick_count_ + 1 : 0;
  // A pause that is too short to measure anything does not postpone the probe.
  if (!is_unloaded) ++loaded_tick_count_;
  if (is_probing() || unloaded_tick_count_ > kConfirmationTicks) loaded_tick_count_ = 0;
  ++ticks_without_samples_;
  double tail_ratio = 0;
  double outlier_ratio = 0;
  for (size_t i = 0; i < signals_.size(); ++i) {
    Signal& signal = signals_[i];
    LatencyCounts counts = cumulative_counts[i];
    signal.previous_counts.resize(counts.size());
    std::ranges::transform(counts, signal.previous_counts, counts.begin(), std::minus());
    signal.previous_counts = cumulative_counts[i];
    if (std::ranges::any_of(counts, std::identity())) ticks_without_samples_ = 0;
    tail_ratio = std::max(tail_ratio, compute_excess_ratio(counts, signal.target, kTailFraction));
    outlier_ratio = std::max(outlier_ratio, compute_excess_ratio(counts, signal.outlier_target, kOutlierFraction));
    update_target(signal, std::move(counts));
  }

  excess_ratio_.reset();
  if (is_probing()) {
    --remaining_probe_ticks_;
  } else if (is_probe_due(bulk)) {
    remaining_probe_ticks_ = kProbeTicks;
  } else if (!is_unloaded && !bulk.has_backlog && has_transactions()) {
    recent_tail_ratios_.push_back(tail_ratio);
    if (recent_tail_ratios_.size() > kMedianTicks) recent_tail_ratios_.pop_front();
    excess_ratio_ = std::max(find_sustained_value(recent_tail_ratios_), outlier_ratio);
  }
}

void LatencyTarget::update_target(Signal& signal, LatencyCounts counts) const {
  signal.unloaded_weights.resize(counts.size());
  for (double& weight : signal.unloaded_weights) weight = weight < kNegligibleWeight ? 0 : weight * kWeightDecay;
  if (unloaded_tick_count_ == 0) return signal.unconfirmed_counts.clear();
  signal.unconfirmed_counts.push_back(std::move(counts));
  const size_t confirmation_ticks = is_probing() ? 0 : kConfirmationTicks;
  for (; signal.unconfirmed_counts.size() > confirmation_ticks; signal.unconfirmed_counts.pop_front()) {
    std::ranges::transform(signal.unloaded_weights, signal.unconfirmed_counts.front(), signal.unloaded_weights.begin(),
                           std::plus());
  }
  const auto compute_target = [&](double tail_fraction, double ratio, Duration previous_target) {
    const auto target = find_tail_latency(signal.unloaded_weights, tail_fraction) * ratio;
    const bool is_growth_limited = previous_target > 0s && unloaded_tick_count_ < kIdleTicks;
    return std::chrono::duration_cast<Duration>(
        is_growth_limited ? std::min(target, previous_target * kMaximumTargetGrowth) : target);
  };
  signal.target = compute_target(kTailFraction, target_ratio_, signal.target);
  signal.outlier_target = std::max(compute_target(kOutlierFraction, target_ratio_, signal.outlier_target),
                                   std::chrono::duration_cast<Duration>(kMinimumOutlierFactor * signal.target));
}

}  // namespace sidedb
