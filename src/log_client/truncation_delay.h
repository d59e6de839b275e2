// A volume snapshot of a page server needs the log from its flushed position on, also if the snapshots of the log nodes
// are taken a little later. So truncation lags behind the flushes. See journal/bug-snapshots-across-load.md.
#pragma once

#include <deque>

#include "common/ids.h"
#include "runtime/environment.h"

namespace sidedb {

// Not thread-safe.
class TruncationDelay {
 public:
  explicit TruncationDelay(uint64_t log_file_bytes) : maximum_lag_bytes_(kMaximumLagFileCount * log_file_bytes) {}

  // lsn is the position up to which no node needs the log. The result is that of kDelay ago, but lags by at most
  // kMaximumLagFileCount files, and not at all unless the log's disks have free_bytes for twice that.
  Lsn delay_truncation(Lsn lsn, uint64_t free_bytes, TimePoint now) {
    if (samples_.empty() || samples_.back().second != lsn) samples_.emplace_back(now, lsn);
    for (; !samples_.empty() && samples_.front().first + kDelay <= now; samples_.pop_front()) {
      delayed_lsn_ = samples_.front().second;
    }
    if (free_bytes < 2 * maximum_lag_bytes_) return lsn;
    return std::clamp(delayed_lsn_, Lsn(lsn.value - std::min(lsn.value, maximum_lag_bytes_)), lsn);
  }

 private:
  static constexpr Duration kDelay = 15s;
  static constexpr uint64_t kMaximumLagFileCount = 4;

  const uint64_t maximum_lag_bytes_;
  std::deque<std::pair<TimePoint, Lsn>> samples_;  // newer than kDelay, oldest first
  Lsn delayed_lsn_;
};

}  // namespace sidedb
