#include "primary/record_times.h"

#include <algorithm>
#include <ranges>

namespace sidedb {
namespace {

constexpr size_t kSamplesPerLevel = 49'152;
// Intervals of 128 us, 4 ms, 131 ms and 4 s. Under constant writes the levels span 6 s, 3 min, 107 min and 57 h.
constexpr int kFirstIntervalBits = 7;
constexpr int kIntervalBitsPerLevel = 5;
// The controller reads its clock before it proposes a RecordTime, so that record may follow later commits.
constexpr int64_t kLoggedTimeMarginMicroseconds = 10'000'000;

}  // namespace

RecordTimes::RecordTimes() {
  for (auto& level : levels_) level.set_capacity(kSamplesPerLevel);
}

void RecordTimes::add_record(Lsn lsn, int64_t time) {
  Sample sample{levels_[0].empty() ? time : std::max(time, levels_[0].back().time), lsn};
  for (int interval_bits = kFirstIntervalBits; auto& level : levels_) {
    if (!level.empty() && level.back().time >> interval_bits == sample.time >> interval_bits) {
      level.back() = sample;
      return;
    }
    if (!level.full()) return level.push_back(sample);
    level.push_back(std::exchange(sample, level.front()));
    interval_bits += kIntervalBitsPerLevel;
  }
}

std::optional<Lsn> RecordTimes::find_lsn(int64_t time) const {
  for (const auto& level : levels_) {
    const auto next = std::ranges::upper_bound(level, time, {}, &Sample::time);
    if (next != level.begin()) return std::prev(next)->lsn;
  }
  return std::nullopt;
}

Result<TimedLsn> find_logged_lsn_at_time(const Catalog& catalog, int64_t time) {
  for (const auto& [lsn, logged_time] : catalog.recorded_times | std::views::reverse) {
    if (logged_time < time && time - logged_time >= kLoggedTimeMarginMicroseconds) return TimedLsn{lsn, logged_time};
  }
  if (!catalog.tombstone_horizon)
    return TimedLsn{Lsn(1),
                    catalog.recorded_times.empty() ? 0 : std::min(time, catalog.recorded_times.begin()->second)};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "--since is before the tombstone horizon, so the rows that were deleted after it are unknown");
}

}  // namespace sidedb
