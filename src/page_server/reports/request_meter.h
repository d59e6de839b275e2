// Measures the transaction traffic of one replica, by which the controller splits and spreads hot shards.
#pragma once

#include <atomic>

#include "runtime/environment.h"

namespace sidedb {

class RequestMeter {
 public:
  // The two add_ functions are thread-safe.
  void add_reads(uint64_t read_count) { cost_.fetch_add(read_count * kMutationsPerRead, std::memory_order_relaxed); }
  void add_mutation() { cost_.fetch_add(1, std::memory_order_relaxed); }

  // In reads per second, over the last full interval. For the apply loop only.
  uint64_t measure_rate(TimePoint now) {
    if (!interval_start_) {
      interval_start_ = now;
      cost_ = 0;
    } else if (const Duration elapsed = now - *interval_start_; elapsed >= kInterval) {
      rate_ = cost_.exchange(0) * 1000 / (elapsed / 1ms) / kMutationsPerRead;
      interval_start_ = now;
    }
    return rate_;
  }

 private:
  // A mutation is a memtable insert; a read decodes a page, and may read it from the disk.
  static constexpr uint64_t kMutationsPerRead = 16;
  static constexpr Duration kInterval = 1s;

  std::atomic<uint64_t> cost_ = 0;  // in mutations
  std::optional<TimePoint> interval_start_;
  uint64_t rate_ = 0;
};

}  // namespace sidedb
