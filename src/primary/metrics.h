// The counters of one event loop.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "primary/delay_trace.h"

namespace sidedb {

using MetricValues = std::map<std::string, uint64_t>;
// The counts of a LatencyHistogram, by bucket.
using LatencyCounts = std::vector<uint64_t>;

// One thread adds to it; any thread reads it.
class Counter {
 public:
  void add(uint64_t amount = 1) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// Counts of latencies in microseconds, in buckets that are 1.6% to 3.1% wide. Threads as for Counter.
class LatencyHistogram {
 public:
  void record_latency(Duration latency);
  // Adds the count of each bucket that is not empty to the metric named prefix plus the bucket's greatest value.
  void add_to_metrics(std::string_view prefix, MetricValues& metrics) const;
  void add_to_counts(LatencyCounts& counts) const;
  // The greatest latency in bucket.
  static Duration get_upper_bound(size_t bucket);

 private:
  static constexpr int kMantissaBits = 5;
  std::array<Counter, (64 - kMantissaBits) << kMantissaBits> buckets_;
};

// The time that sessions have spent in and between their transactions.
struct SessionOccupancy {
  uint64_t busy_microseconds = 0;
  uint64_t round_trip_microseconds = 0;
  uint64_t idle_microseconds = 0;
  uint64_t transaction_count = 0;
};

// The totals of all loops.
struct ForegroundLatencies {
  LatencyCounts transactions;
  LatencyCounts commits;
  SessionOccupancy occupancy;
};

struct LoopMetrics {
  Counter transactions;            // all that ended
  Counter committed_transactions;  // those that appended a record
  Counter transactions_with_page_reads;
  Counter cache_hits;
  Counter cache_misses;  // row reads that transactions sent to page servers
  Counter range_page_reads;
  Counter range_cache_hits;
  Counter lock_waits;
  Counter throttled_commits;
  Counter publish_probes;
  Counter preloaded_rows;
  Counter publish_delayed_transactions;
  LatencyHistogram commit_latency;
  LatencyHistogram transaction_latency;  // until the last reply may be sent, without the waits for the client
  // The slowest 1% of transactions, and the sums of their times, indexed by DelayCause.
  Counter slow_transactions;
  std::array<Counter, kDelayCauseCount> slow_microseconds;
  Counter session_busy_microseconds;
  Counter session_round_trip_microseconds;
  Counter session_idle_microseconds;

  void add_transaction(const TransactionDelays& delays);
  void add_slow_transaction(const TransactionDelays& delays);
  void add_to_metrics(MetricValues& metrics) const;
};

}  // namespace sidedb
