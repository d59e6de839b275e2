#include "primary/metrics.h"

#include <fmt/format.h>

#include <bit>

namespace sidedb {

void LatencyHistogram::record_latency(Duration latency) {
  const uint64_t microseconds = std::chrono::duration_cast<std::chrono::microseconds>(latency).count();
  const int shift = std::max(0, static_cast<int>(std::bit_width(microseconds)) - kMantissaBits - 1);
  buckets_[(shift << kMantissaBits) + (microseconds >> shift)].add();
}

void LatencyHistogram::add_to_metrics(std::string_view prefix, MetricValues& metrics) const {
  for (size_t index = 0; index < buckets_.size(); ++index) {
    const uint64_t count = buckets_[index].get_value();
    if (count > 0) metrics[fmt::format("{}{}", prefix, get_upper_bound(index) / 1us)] += count;
  }
}

void LatencyHistogram::add_to_counts(LatencyCounts& counts) const {
  counts.resize(buckets_.size());
  for (size_t index = 0; index < buckets_.size(); ++index) counts[index] += buckets_[index].get_value();
}

Duration LatencyHistogram::get_upper_bound(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kMantissaBits, 1) - 1;
  return std::chrono::microseconds(((bucket - (shift << kMantissaBits) + 1) << shift) - 1);
}

void LoopMetrics::add_transaction(const TransactionDelays& delays) {
  // Otherwise one rarely used session, or one long transaction, would outweigh a whole connection pool.
  constexpr Duration kMaximumCountedTime = 100ms;
  const Duration server_time = delays.get_server_time();
  transaction_latency.record_latency(server_time);
  session_busy_microseconds.add(std::min(server_time + delays.get_duration(DelayCause::kClient), kMaximumCountedTime) /
                                1us);
  // A longer round trip is the pause of a rarely used session.
  const Duration gap = delays.preceding_round_trip + delays.preceding_idle_time;
  const Duration round_trip = gap < kMaximumCountedTime ? delays.preceding_round_trip : Duration();
  session_round_trip_microseconds.add(round_trip / 1us);
  session_idle_microseconds.add((std::min(gap, kMaximumCountedTime) - round_trip) / 1us);
}

void LoopMetrics::add_slow_transaction(const TransactionDelays& delays) {
  slow_transactions.add();
  for (size_t i = 0; i < kDelayCauseCount; ++i) slow_microseconds[i].add(delays.durations[i] / 1us);
}

void LoopMetrics::add_to_metrics(MetricValues& metrics) const {
  metrics["transactions"] += transactions.get_value();
  metrics["committed_transactions"] += committed_transactions.get_value();
  metrics["transactions_with_page_reads"] += transactions_with_page_reads.get_value();
  metrics["cache_hits"] += cache_hits.get_value();
  metrics["cache_misses"] += cache_misses.get_value();
  metrics["range_page_reads"] += range_page_reads.get_value();
  metrics["range_cache_hits"] += range_cache_hits.get_value();
  metrics["lock_waits"] += lock_waits.get_value();
  metrics["throttled_commits"] += throttled_commits.get_value();
  metrics["publish_probes"] += publish_probes.get_value();
  metrics["preloaded_rows"] += preloaded_rows.get_value();
  metrics["publish_delayed_transactions"] += publish_delayed_transactions.get_value();
  metrics["slow_transactions"] += slow_transactions.get_value();
  for (size_t i = 0; i < kDelayCauseCount; ++i) {
    metrics[fmt::format("slow_{}_us", kDelayCauseNames[i])] += slow_microseconds[i].get_value();
  }
  commit_latency.add_to_metrics("commit_latency_us_le_", metrics);
}

}  // namespace sidedb
