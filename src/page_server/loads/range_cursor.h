// Reads many ascending key ranges of a shard, for the constraint checks of a load.
#pragma once

#include "storage/shard/version_cursor.h"

namespace sidedb {

// Not thread-safe. The view must outlive it. While the ranges are close to each other, one cursor steps from each to
// the next, which costs a fraction of opening another.
class RangeCursor {
 public:
  // Stepping reads pages that a key filter would have excluded, so it ends once it has failed this much more often than
  // it has succeeded.
  static constexpr int kInitialCredit = 4;

  // options.range is ignored. No range ends after end_key. With an initial_credit of zero, each has its own cursor.
  RangeCursor(const ShardView& view, CursorOptions options, std::string end_key, int initial_credit)
      : view_(view), options_(std::move(options)), end_key_(std::move(end_key)), credit_(initial_credit) {}

  // The cursor at the first key of range, or null if it has none. range follows the previous one.
  Result<const VersionCursor*> seek_range(const KeyRange& range) {
    if (is_stepping_) {
      for (int step = 0; step < kMaximumStepCount && has_key_ && cursor_->get_key() < range.begin; ++step) {
        SIDEDB_TRY(advance_cursor());
      }
      const bool has_arrived = !has_key_ || cursor_->get_key() >= range.begin;
      credit_ = std::min(credit_ + (has_arrived ? 1 : -1), kMaximumCredit);
      if (has_arrived) return get_cursor_in(range);
    }
    is_stepping_ = credit_ > 0;
    options_.range = {range.begin, is_stepping_ ? end_key_ : range.end};
    SIDEDB_ASSIGN(cursor_, VersionCursor::open_cursor(view_, options_));
    return read_next_key(range);
  }

  // The cursor at the next key of range, or null.
  Result<const VersionCursor*> read_next_key(const KeyRange& range) {
    SIDEDB_TRY(advance_cursor());
    return get_cursor_in(range);
  }

 private:
  static constexpr int kMaximumStepCount = 6;
  static constexpr int kMaximumCredit = 64;

  Status advance_cursor() {
    has_key_ = cursor_->has_next_key();
    return has_key_ ? cursor_->read_next_key() : Ok{};
  }

  const VersionCursor* get_cursor_in(const KeyRange& range) const {
    return has_key_ && range.is_before_end(cursor_->get_key()) ? cursor_.get() : nullptr;
  }

  const ShardView& view_;
  CursorOptions options_;
  const std::string end_key_;
  int credit_;
  std::unique_ptr<VersionCursor> cursor_;
  bool is_stepping_ = false;  // cursor_ extends to end_key_
  bool has_key_ = false;
};

}  // namespace sidedb
