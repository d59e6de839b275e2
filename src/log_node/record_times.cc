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
// If it was set back by more than this, and this node's clock is as far behind the readings before, those may have been
// far in the future. Then only the times within this distance of those readings become uncertain.
constexpr int64_t kMaximumRepeatedMicroseconds = 3'600'000'000;
constexpr int64_t kRetainedMicroseconds = kIntervalsPerLevel * kIntervalMicroseconds.back();
constexpr size_t kMaximumAbandonedRanges = 1000;

struct TimedRecord {
  Lsn begin_lsn;
  Lsn lsn;
  int64_t time = 0;
  DurablePosition durable;
};

bool is_large_step(const Level& level, int64_t time, int64_t current_time) {
  return !level.empty() && level.back().last_time - std::max(time, current_time) > kMaximumRepeatedMicroseconds;
}

// Adds to ranges the intervals of level that end after time.
void abandon_later_times(const Level& level, int64_t time, std::vector<AbandonedTimes>& ranges) {
  const size_t earlier_count = ranges.size();
  for (auto interval = std::ranges::upper_bound(level, time, {}, &RecordInterval::last_time); interval != level.end();
       ++interval) {
    const int64_t first_time =
        std::max(interval->first_time, interval->last_time - kRetainedMicroseconds) - kMaximumRepeatedMicroseconds;
    if (ranges.size() == earlier_count || ranges.back().last_time < first_time) {
      const Lsn lower = interval == level.begin() ? Lsn() : std::prev(interval)->lsn;
      ranges.push_back({.lsns = {lower}, .first_time = first_time});
    }
    ranges.back().lsns.upper = interval->lsn;
    ranges.back().last_time = interval->last_time;
  }
  if (ranges.size() > kMaximumAbandonedRanges) ranges.erase(ranges.begin(), ranges.end() - kMaximumAbandonedRanges);
}

// Makes the times from time up to the latest one uncertain, because the clock shows them for the second time.
void merge_repeated_times(Level& level, Lsn lsn, int64_t time, DurablePosition durable) {
  RecordInterval merged{lsn, time, level.back().last_time, durable.lsn, durable.unix_microseconds, durable.lsn};
  for (; !level.empty() && level.back().last_time > time; level.pop_back()) {
    merged.first_time = std::min(merged.first_time, level.back().first_time);
    if (!level.back().first_durable_lsn) continue;
    merged.first_durable_lsn = level.back().first_durable_lsn;
    merged.first_durable_time = level.back().first_durable_time;
  }
  level.push_back(merged);
}

void add_to_level(Level& level, int64_t interval_microseconds, const TimedRecord& record, int64_t current_time) {
  auto [begin_lsn, lsn, time, durable] = record;
  if (!level.empty() && lsn <= level.back().lsn) return;
  const int64_t step_microseconds = level.empty() ? 0 : level.back().last_time - time;
  if (is_large_step(level, time, current_time)) {
    while (!level.empty() && level.back().last_time > time) level.pop_back();
  } else if (step_microseconds > kMaximumDisorderMicroseconds) {
    return merge_repeated_times(level, lsn, time, durable);
  }
  const RecordInterval previous = level.empty() ? RecordInterval{} : level.back();
  time = std::max(time, previous.last_time);
  // The records of a gap were written at unknown times since the previous interval.
  const int64_t first_time = previous.lsn == begin_lsn ? time : previous.last_time;
  // An interval includes its end, so that no interval has records on both sides of a multiple of its length.
  // A record that starts a term has no DurablePosition, and shares no interval with records that have one.
  if (!level.empty() && first_time == time && !previous.last_durable_lsn == !durable.lsn &&
      (time - 1) / interval_microseconds == (previous.last_time - 1) / interval_microseconds) {
    level.back() = {lsn,        previous.first_time, time, previous.first_durable_lsn, previous.first_durable_time,
                    durable.lsn};
    return;
  }
  const DurablePosition first_durable = previous.lsn == begin_lsn ? durable : DurablePosition{};
  level.push_back({lsn, first_time, time, first_durable.lsn, first_durable.unix_microseconds, durable.lsn});
  if (level.size() <= kIntervalsPerLevel) return;
  level.pop_front();
  level.front().first_time = 0;  // it now stands for all earlier records too
}

// The end of the records that were durable at time, which is between the interval next and the one before it.
LsnBounds find_durable_end(const Level& level, const Level::const_iterator& next, int64_t time) {
  const Lsn appended_lsn = std::prev(next)->lsn;
  const auto later =
      std::find_if(next, level.end(), [](const auto& interval) { return interval.first_durable_lsn != Lsn(); });
  if (later != level.end() && later->first_durable_time <= time) {
    const Lsn lsn = std::min(later->first_durable_lsn, appended_lsn);
    return {lsn, lsn};
  }
  const auto earlier = std::find_if(std::make_reverse_iterator(next), level.rend(),
                                    [](const auto& interval) { return interval.last_durable_lsn != Lsn(); });
  if (earlier == level.rend()) return {appended_lsn, appended_lsn};  // as for the records of release 0.2.0
  // A time after the start of the next term is only an upper bound: the records may have been durable long before.
  // An earlier one is that of the term's last record, so it is exact only if no other record was in flight.
  const bool has_one_record = earlier->first_time == earlier->last_time && std::next(earlier) != level.rend() &&
                              std::next(earlier)->lsn == earlier->last_durable_lsn;
  const bool is_time_known = earlier.base() == later || (has_one_record && later != level.end() &&
                                                         later->first_durable_time < earlier.base()->first_time);
  return {earlier->last_durable_lsn, is_time_known ? earlier->last_durable_lsn : earlier->lsn};
}

// True if time is in an interval that has times which occurred twice, or records without a time.
bool is_in_long_interval(const Level& level, int64_t time) {
  const auto interval = std::ranges::upper_bound(level, time, {}, &RecordInterval::last_time);
  return interval != level.end() && interval->first_time <= time &&
         interval->last_time - interval->first_time > kMaximumDisorderMicroseconds;
}

LsnBounds find_in_level(const Level& level, int64_t time) {
  if (level.empty()) return {Lsn(), Lsn::get_maximum()};
  const auto next = std::ranges::upper_bound(level, time, {}, &RecordInterval::last_time);
  if (next == level.end()) return {level.back().lsn, level.back().lsn};
  const LsnBounds bounds = next == level.begin() ? LsnBounds{} : find_durable_end(level, next, time);
  const bool is_between_records = next->first_time > time;
  return {bounds.lower, is_between_records ? bounds.upper : next->lsn, is_between_records};
}

}  // namespace

void RecordTimes::add_record(Lsn lsn, uint64_t record_bytes, int64_t time, int64_t current_time,
                             DurablePosition durable) {
  if (time <= 0) return;
  const std::scoped_lock lock(mutex_);
  if (const Level& level = levels_.back(); is_large_step(level, time, current_time) && lsn > level.back().lsn) {
    abandon_later_times(level, time, abandoned_times_);
  }
  for (size_t i = 0; i < levels_.size(); ++i) {
    add_to_level(levels_[i], kIntervalMicroseconds[i], {Lsn(lsn.value - record_bytes), lsn, time, durable},
                 current_time);
  }
}

LsnBounds RecordTimes::find_position(int64_t time) const {
  const std::scoped_lock lock(mutex_);
  LsnBounds bounds;
  // After a restore, the finer levels may have seen only the second occurrence of time.
  for (size_t i = is_in_long_interval(levels_.back(), time) ? levels_.size() - 1 : 0; i < levels_.size(); ++i) {
    bounds = find_in_level(levels_[i], time);
    if (bounds.lower) break;
  }
  for (const auto& [lsns, first_time, last_time] : abandoned_times_) {
    if (first_time <= time && time < last_time)
      bounds = {std::min(bounds.lower, lsns.lower), std::max(bounds.upper, lsns.upper)};
  }
  return bounds;
}

std::shared_ptr<const RecordIntervals> RecordTimes::copy_stored_intervals() const {
  const std::scoped_lock lock(mutex_);
  return std::make_shared<RecordIntervals>(levels_.back().begin(), levels_.back().end());
}

uint64_t RecordTimes::estimate_stored_bytes() const {
  const std::scoped_lock lock(mutex_);
  return levels_.back().size() * sizeof(RecordInterval);
}

std::vector<AbandonedTimes> RecordTimes::copy_abandoned_times() const {
  const std::scoped_lock lock(mutex_);
  return abandoned_times_;
}

void RecordTimes::restore_intervals(const RecordIntervals& intervals, std::vector<AbandonedTimes> abandoned_times) {
  const std::scoped_lock lock(mutex_);
  Level& level = levels_.back();
  if (intervals.empty() || (!level.empty() && intervals.back().lsn <= level.back().lsn)) return;
  levels_ = {};
  abandoned_times_ = std::move(abandoned_times);
  level.assign(intervals.begin(), intervals.end());
}

}  // namespace sidedb
