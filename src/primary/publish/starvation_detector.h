// Distinguishes a publish that a long transaction delays from one that overlapping transactions block without end.
#pragma once

#include <set>

#include "primary/locks/lock_owner.h"

namespace sidedb {

// Follows the attempts to publish one load.
class StarvationDetector {
 public:
  static constexpr Duration kTimeout = 2min;
  static constexpr int kMinimumGenerationCount = 4;

  // Records the holders that have blocked an attempt. A new generation starts when no holder of the previous one is
  // left. Returns true at the start of a generation that comes kTimeout or more after the second one, if there have
  // been kMinimumGenerationCount.
  bool add_blocked_attempt(std::span<const TransactionId> holders) {
    const auto is_known = [&](TransactionId holder) { return generation_.contains(holder); };
    if (holders.empty() || std::ranges::any_of(holders, is_known)) return false;
    generation_ = std::set(holders.begin(), holders.end());
    if (++generation_count_ == 2) deadline_ = get_monotonic_time() + kTimeout;
    return generation_count_ >= kMinimumGenerationCount && get_monotonic_time() >= deadline_;
  }

 private:
  std::set<TransactionId> generation_;
  int generation_count_ = 0;
  TimePoint deadline_;
};

}  // namespace sidedb
