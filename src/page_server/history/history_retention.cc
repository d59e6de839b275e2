#include "page_server/history/history_retention.h"

#include "protocol/page_server_messages.h"

namespace sidedb {

HistoryRetention::HistoryRetention(const Settings& settings, Lsn initial_horizon, TimePoint start_time,
                                   LsnSet initial_gaps)
    : lease_duration_(std::chrono::milliseconds(settings.read_lease_ms)),
      collection_start_time_(start_time + lease_duration_),
      horizon_(initial_horizon),
      gaps_(std::move(initial_gaps)),
      window_begin_{std::chrono::milliseconds(settings.minimum_history_ms)},
      gap_limit_{window_begin_.delay + lease_duration_},
      long_snapshot_limit_{2 * gap_limit_.delay} {}

Status HistoryRetention::renew_lease(uint64_t holder, Lsn lsn, const LsnSet& gaps, TimePoint now) {
  if (gaps.ranges.size() > kMaximumLeaseGaps) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a read lease has {} gaps; the limit is {}", gaps.ranges.size(),
                      kMaximumLeaseGaps);
  }
  if (!lsn) {
    leases_.erase(holder);
    return Ok{};
  }
  LsnSet positions;
  positions.add_range({lsn, Lsn::get_maximum()});
  positions.remove_set(gaps);
  leases_[holder] = {lsn, std::move(positions), now + lease_duration_};
  if (is_position_too_old(lsn)) {
    return make_error(ErrorCode::kSnapshotTooOld, "the history at LSN {} was collected; the history horizon is LSN {}",
                      lsn, horizon_);
  }
  return Ok{};
}

bool HistoryRetention::is_position_too_old(Lsn lsn) const {
  return (lsn < horizon_ || gaps_.contains(lsn)) && !list_held_positions(MapId()).contains(lsn);
}

bool HistoryRetention::has_reader_within(LsnRange positions, MapId map) const {
  const auto overlaps_positions = [&](const LsnSet& set) {
    const auto next = std::ranges::upper_bound(set.ranges, positions.begin, {}, &LsnRange::end);
    return !positions.is_empty() && next != set.ranges.end() && next->begin < positions.end;
  };
  return std::ranges::any_of(leases_, [&](const auto& lease) { return overlaps_positions(lease.second.positions); }) ||
         overlaps_positions(list_held_positions(map));
}

bool HistoryRetention::is_range_collected(LsnRange positions, MapId map) const {
  const bool is_closed = positions.end <= horizon_ ||
                         (is_collecting_ && gaps_.contains_range({std::max(positions.begin, horizon_), positions.end}));
  return is_closed && !has_reader_within(positions, map);
}

void HistoryRetention::DelayedLsn::add_sample(Lsn applied_lsn, TimePoint now) {
  samples.emplace_back(now, applied_lsn);
  for (; !samples.empty() && samples.front().first + delay <= now; samples.pop_front()) lsn = samples.front().second;
}

void HistoryRetention::update_horizon(Lsn applied_lsn, TimePoint now) {
  std::erase_if(leases_, [&](const auto& lease) { return lease.second.expiration_time <= now; });
  window_begin_.add_sample(applied_lsn, now);
  gap_limit_.add_sample(applied_lsn, now);
  long_snapshot_limit_.add_sample(applied_lsn, now);
  is_collecting_ = now >= collection_start_time_;
  if (!is_collecting_) return;
  horizon_ = std::max(horizon_, std::min(window_begin_.lsn, get_oldest_lease_lsn()));
  LsnSet old_positions;
  old_positions.add_range({horizon_, gap_limit_.lsn});
  gaps_.add_set(remove_leased_positions(std::move(old_positions)));
  gaps_.remove_range({Lsn(), horizon_});
}

LsnSet HistoryRetention::compute_collection_gaps(MapId map) const {
  if (!is_collecting_) return {};
  // A lease that was renewed after it had expired is below the horizon.
  LsnSet gaps = gaps_;
  gaps.add_range({get_collection_horizon(map), std::min(horizon_, gap_limit_.lsn)});
  gaps.remove_set(list_held_positions(map));
  return remove_leased_positions(std::move(gaps));
}

LsnSet HistoryRetention::predict_collected_positions(Lsn applied_lsn, MapId map) const {
  LsnSet positions;
  positions.add_range({Lsn(), applied_lsn});
  positions.remove_set(list_held_positions(map));
  for (const auto& [holder, lease] : leases_) {
    for (const LsnRange& range : lease.positions.ranges) {
      if (range.begin < long_snapshot_limit_.lsn) positions.remove_range(range);
    }
  }
  return positions;
}

LsnSet HistoryRetention::remove_leased_positions(LsnSet positions) const {
  for (const auto& [holder, lease] : leases_) positions.remove_set(lease.positions);
  return positions;
}

Lsn HistoryRetention::get_oldest_lease_lsn() const {
  Lsn oldest_lsn = Lsn::get_maximum();
  for (const auto& [holder, lease] : leases_) oldest_lsn = std::min(oldest_lsn, lease.lsn);
  return oldest_lsn;
}

Lsn HistoryRetention::get_oldest_needed_lsn(MapId map) const {
  const LsnSet held_positions = list_held_positions(map);
  const Lsn lease_lsn = get_oldest_lease_lsn();
  return held_positions.ranges.empty() ? lease_lsn : std::min(lease_lsn, held_positions.ranges.front().begin);
}

LsnSet HistoryRetention::list_held_positions(MapId map) const {
  LsnSet positions;
  for (const auto& [name, hold] : holds_) {
    if (!map || std::ranges::binary_search(hold->maps, map))
      positions.add_range({hold->lsn, Lsn(std::max(hold->lsn, hold->last_lsn).value + 1)});
  }
  return positions;
}

}  // namespace sidedb
