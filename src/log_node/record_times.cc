#include "log_node/record_times.h"

#include <algorithm>

namespace sidedb {
namespace {

using Level = std::deque<RecordInterval>;

// 50 hours of seconds, which is more than the tombstone horizon allows.
constexpr size_t kIntervalsPerLevel = 180'000;
constexpr std::array<int64_t, 3> kIntervalMicroseconds = {1, 1000, 1'000'000};
// The clocks of two primaries differ, and earlier releases took a record's time before its position. So times are
// slightly out of order. Beyond this, a clock was set back.
constexpr int64_t kMaximumDisorderMicroseconds = 1'000'000;
// If it was set back by more than this, and this node's clock is as far behind the readings before, those were wrong.
constexpr int64_t kMaximumRepeatedMicroseconds = 3'600'000'000;

// Makes the times from time up to the latest one uncertain, because the clock shows them for the second time.
void merge_repeated_times(Level& level, Lsn lsn, int64_t time) {
  RecordInterval merged{lsn, time, level.back().last_time};
  for (; !level.empty() && level.back().last_time > time; level.pop_back()) {
    merged.first_time = std::min(merged.first_time, level.back().first_time);
  }
  level.push_back(merged);
}

void add_to_level(Level& level, int64_t interval_microseconds, Lsn begin_lsn, Lsn lsn, int64_t time,
                  int64_t current_time) {
  if (!level.empty() && lsn <= level.back().lsn) return;
  const int64_t step_microseconds = level.empty() ? 0 : level.back().last_time - time;
  if (step_microseconds > kMaximumRepeatedMicroseconds &&
      level.back().last_time - current_time > kMaximumRepeatedMicroseconds) {
    while (!level.empty() && level.back().last_time > time) level.pop_back();
  } else if (step_microseconds > kMaximumDisorderMicroseconds) {
    return merge_repeated_times(level, lsn, time);
  }
  const RecordInterval previous = level.empty() ? RecordInterval{} : level.back();
  time = std::max(time, previous.last_time);
  // The records of a gap were written at unknown times since the previous interval.
  const int64_t first_time = previous.lsn == begin_lsn ? time : previous.last_time;
  // An interval includes its end, so that no interval has records on both sides of a multiple of its length.
  if (!level.empty() && first_time == time &&
      (time - 1) / interval_microseconds == (previous.last_time - 1) / interval_microseconds) {
    level.back() = {lsn, previous.first_time, time};
    return;
  }
  level.push_back({lsn, first_time, time});
  if (level.size() <= kIntervalsPerLevel) return;
  level.pop_front();
  level.front().first_time = 0;  // it now stands for all earlier records too
}

LsnBounds find_in_level(const Level& level, int64_t time) {
  if (level.empty()) return {Lsn(), Lsn::get_maximum()};
  const auto next = std::ranges::upper_bound(level, time, {}, &RecordInterval::last_time);
  const Lsn lower = next == level.begin() ? Lsn() : std::prev(next)->lsn;
  return {lower, next == level.end() || next->first_time > time ? lower : next->lsn};
}

}  // namespace

void RecordTimes::add_record(Lsn lsn, uint64_t record_bytes, int64_t time, int64_t current_time) {
  if (time <= 0) return;
  const std::scoped_lock lock(mutex_);
  for (size_t i = 0; i < levels_.size(); ++i) {
    add_to_level(levels_[i], kIntervalMicroseconds[i], Lsn(lsn.value - record_bytes), lsn, time, current_time);
  }
}

LsnBounds RecordTimes::find_position(int64_t time) const {
  const std::scoped_lock lock(mutex_);
  LsnBounds bounds;
  for (const Level& level : levels_) {
    bounds = find_in_level(level, time);
    if (bounds.lower) break;
  }
  return bounds;
}

std::shared_ptr<const RecordIntervals> RecordTimes::copy_stored_intervals() const {
  const std::scoped_lock lock(mutex_);
  return std::make_shared<RecordIntervals>(levels_.back().begin(), levels_.back().end());
}

void RecordTimes::restore_intervals(const RecordIntervals& intervals) {
  const std::scoped_lock lock(mutex_);
  Level& level = levels_.back();
  if (intervals.empty() || (!level.empty() && intervals.back().lsn <= level.back().lsn)) return;
  levels_ = {};
  level.assign(intervals.begin(), intervals.end());
}

}  // namespace sidedb
