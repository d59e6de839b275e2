// When the committed log records were written, for loads that name their extract by a time. Times are in microseconds
// since 1970. See journal/extract-times.md.
#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "catalog/log_record.h"
#include "protocol/log_messages.h"

namespace sidedb {

// It has a bounded size: recent records are kept one by one, older ones by millisecond, and those of 48 hours by
// second. So a whole second always has an exact position. Thread-safe.
class RecordTimes {
 public:
  // Adds the committed record of record_bytes that ends at lsn, unless it is known. A time of zero is unknown.
  // current_time is by this node's clock.
  void add_record(Lsn lsn, uint64_t record_bytes, int64_t time, int64_t current_time = 0, DurablePosition durable = {});
  // A record precedes time only if it was durable by then, because a scan that began then may otherwise lack it. Only
  // a later record shows that. If none does for the last records of a term, the bounds differ by those records.
  LsnBounds find_position(int64_t time) const;

  // The intervals by second, which may reach beyond the checkpoint that stores them.
  std::shared_ptr<const RecordIntervals> copy_stored_intervals() const;
  std::vector<AbandonedTimes> copy_abandoned_times() const;
  // At least the serialized size of those intervals.
  uint64_t estimate_stored_bytes() const;
  // Has no effect unless intervals reach beyond the known records.
  void restore_intervals(const RecordIntervals& intervals, std::vector<AbandonedTimes> abandoned_times = {});

 private:
  mutable std::mutex mutex_;
  // Each level covers the log up to the last record. The first has the shortest intervals.
  std::array<std::deque<RecordInterval>, 3> levels_;
  std::vector<AbandonedTimes> abandoned_times_;
};

}  // namespace sidedb
