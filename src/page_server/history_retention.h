// Decides how much history a page server keeps: everything at or after a read lease, and a minimum window of time.
#pragma once

#include <deque>
#include <map>

#include "common/ids.h"
#include "common/result.h"
#include "common/settings.h"
#include "runtime/environment.h"

namespace sidedb {

// Not thread-safe.
class HistoryRetention {
 public:
  // Leases are not stored, so the horizon stays at initial_horizon until one lease length after start_time.
  HistoryRetention(const Settings& settings, Lsn initial_horizon, TimePoint start_time);

  // A zero lsn releases the lease. A lease before the horizon is kSnapshotTooOld, but still suspends collection: its
  // holder may have later snapshots too.
  Status renew_lease(uint64_t holder, Lsn lsn, TimePoint now);
  // Expires leases and advances the horizon. Call it periodically.
  void update_horizon(Lsn applied_lsn, TimePoint now);

  // The lowest position that a new lease can keep. It never decreases.
  Lsn get_horizon() const { return horizon_; }
  // Versions that only positions before it see may be collected now. At most get_horizon().
  Lsn get_collection_horizon() const { return std::min(horizon_, get_oldest_lease_lsn()); }

 private:
  struct Lease {
    Lsn lsn;
    TimePoint expiration_time;
  };

  Lsn get_oldest_lease_lsn() const;

  Duration lease_duration_;
  Duration window_duration_;
  TimePoint collection_start_time_;
  Lsn horizon_;
  Lsn window_begin_lsn_;
  std::map<uint64_t, Lease> leases_;                       // by holder
  std::deque<std::pair<TimePoint, Lsn>> applied_samples_;  // inside the window, oldest first
};

}  // namespace sidedb
