// Decides which history a page server keeps: the positions of read leases and retention holds, and a minimum
// window of time. See journal/long-snapshots.md and journal/retention-holds.md.
#pragma once

#include <deque>
#include <map>

#include "catalog/retention_hold.h"
#include "catalog/shared_map.h"
#include "common/lsn_set.h"
#include "common/result.h"
#include "common/settings.h"
#include "runtime/environment.h"

namespace sidedb {

// Not thread-safe. A hold acts like a lease of one position that never expires, except that it does not stop the
// horizon. A parameter map selects the holds of that map; the default selects all.
class HistoryRetention {
 public:
  // Leases are not stored, so the horizon and the gaps keep their initial values until one lease length after
  // start_time.
  HistoryRetention(const Settings& settings, Lsn initial_horizon, TimePoint start_time, LsnSet initial_gaps = {});

  // Keeps them until one lease length after now.
  void pause_collection(TimePoint now) { collection_start_time_ = now + lease_duration_; }
  // See RenewReadLease. A lease that is kSnapshotTooOld still suspends the collection of all its positions: a replica
  // may have them yet.
  Status renew_lease(uint64_t holder, Lsn lsn, const LsnSet& gaps, TimePoint now);
  void set_holds(SharedMap<std::string, std::shared_ptr<const RetentionHold>> holds) { holds_ = std::move(holds); }
  // Expires leases and advances the horizon and the gaps. Call it periodically.
  void update_horizon(Lsn applied_lsn, TimePoint now);

  // The lowest position that a new lease can keep, apart from those of holds. It never decreases.
  Lsn get_horizon() const { return horizon_; }
  Lsn get_oldest_lease_lsn() const;
  // Versions that only positions before it see may be collected now. At most get_horizon().
  Lsn get_collection_horizon(MapId map = {}) const { return std::min(horizon_, get_oldest_needed_lsn(map)); }
  // The applied position of minimum_history_ms ago.
  Lsn get_window_begin() const { return window_begin_.lsn; }
  // Whether a lease or a hold has one of positions.
  bool has_reader_within(LsnRange positions, MapId map = {}) const;
  // Also true until the holders of leases have had the time to renew them after a restart.
  bool may_have_reader_within(LsnRange positions, MapId map, TimePoint now) const {
    return now < collection_start_time_ || has_reader_within(positions, map);
  }
  // Whether no lease or hold has one of positions, and no new lease can keep one.
  bool is_range_collected(LsnRange positions, MapId map = {}) const;
  // Whether a new lease of lsn is kSnapshotTooOld.
  bool is_position_too_old(Lsn lsn) const;
  // positions without those that a lease names.
  LsnSet remove_leased_positions(LsnSet positions) const;
  // The positions above the horizon that a new lease cannot keep. A position never leaves them before the horizon
  // passes.
  const LsnSet& get_gaps() const { return gaps_; }
  // Versions that only these positions see may be collected now. Each is in get_gaps() or below the horizon.
  LsnSet compute_collection_gaps(MapId map = {}) const;
  // The positions before applied_lsn that no hold or long snapshot keeps. A snapshot is long once the log has been
  // ahead of it for twice the time after which gaps open.
  LsnSet predict_collected_positions(Lsn applied_lsn, MapId map = {}) const;

 private:
  struct Lease {
    Lsn lsn;
    LsnSet positions;  // none is before lsn
    TimePoint expiration_time;
  };

  // The applied LSN of a fixed time ago.
  struct DelayedLsn {
    Duration delay;
    Lsn lsn;
    std::deque<std::pair<TimePoint, Lsn>> samples;  // newer than delay, oldest first

    void add_sample(Lsn applied_lsn, TimePoint now);
  };

  Lsn get_oldest_needed_lsn(MapId map) const;
  LsnSet list_held_positions(MapId map) const;

  Duration lease_duration_;
  TimePoint collection_start_time_;
  Lsn horizon_;
  LsnSet gaps_;
  bool is_collecting_ = false;  // collection_start_time_ has passed
  DelayedLsn window_begin_;
  // Trails the window by one lease length, within which the holder of a valid lease reports each of its new positions.
  DelayedLsn gap_limit_;
  DelayedLsn long_snapshot_limit_;
  std::map<uint64_t, Lease> leases_;  // by holder
  SharedMap<std::string, std::shared_ptr<const RetentionHold>> holds_;
};

}  // namespace sidedb
