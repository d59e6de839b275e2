#include "page_server/history_retention.h"

namespace sidedb {

HistoryRetention::HistoryRetention(const Settings& settings, Lsn initial_horizon, TimePoint start_time)
    : lease_duration_(std::chrono::milliseconds(settings.read_lease_ms)),
      window_duration_(std::chrono::milliseconds(settings.minimum_history_ms)),
      collection_start_time_(start_time + lease_duration_),
      horizon_(initial_horizon) {}

Status HistoryRetention::renew_lease(uint64_t holder, Lsn lsn, TimePoint now) {
  if (!lsn) {
    leases_.erase(holder);
    return Ok{};
  }
  leases_[holder] = {lsn, now + lease_duration_};
  if (lsn < horizon_) {
    return make_error(ErrorCode::kSnapshotTooOld, "the history at LSN {} was collected; history begins at LSN {}", lsn,
                      horizon_);
  }
  return Ok{};
}

void HistoryRetention::update_horizon(Lsn applied_lsn, TimePoint now) {
  std::erase_if(leases_, [&](const auto& lease) { return lease.second.expiration_time <= now; });
  applied_samples_.emplace_back(now, applied_lsn);
  while (!applied_samples_.empty() && applied_samples_.front().first + window_duration_ <= now) {
    window_begin_lsn_ = applied_samples_.front().second;
    applied_samples_.pop_front();
  }
  if (now >= collection_start_time_) horizon_ = std::max(horizon_, std::min(window_begin_lsn_, get_oldest_lease_lsn()));
}

Lsn HistoryRetention::get_oldest_lease_lsn() const {
  Lsn oldest_lsn = Lsn::get_maximum();
  for (const auto& [holder, lease] : leases_) oldest_lsn = std::min(oldest_lsn, lease.lsn);
  return oldest_lsn;
}

}  // namespace sidedb
