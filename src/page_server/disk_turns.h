// Decides which scan batch of a page server reads the disk next, so that scans stay together in one pass. See
// journal/shared-scans.md.
#pragma once

#include <list>
#include <map>

#include "protocol/page_server_messages.h"
#include "runtime/environment.h"

namespace sidedb {

// One batch reads at a time, and the scan that has waited longest goes first. A read evicts the oldest cached columns,
// so it is delayed while other scans are still catching up through them. Not thread-safe.
class DiskTurns {
 public:
  // No scan is delayed for longer than this in favour of those that are behind.
  static constexpr Duration kMaximumPause = 2s;

  // A request that needs the disk. It must not outlive its DiskTurns or its ScanRange.
  class Ticket {
   public:
    Ticket(DiskTurns& turns, const ScanRange& scan, TimePoint now);
    Ticket(const Ticket&) = delete;
    ~Ticket() { turns_.tickets_.erase(position_); }

    // If it returns true, no other ticket reads until this one is destroyed.
    bool try_start_read(TimePoint now);
    // True if only the scans that are behind keep it from reading.
    bool is_next() const { return position_ == turns_.tickets_.begin(); }
    void finish_read(TimePoint now);

   private:
    DiskTurns& turns_;
    const ScanRange& scan_;
    TimePoint wait_start_time_;
    std::optional<TimePoint> read_start_time_;
    std::list<const Ticket*>::iterator position_;
  };

  // Call it for each batch that a scan gets. is_behind: more cached keys follow the batch.
  void record_batch(const ScanRange& scan, bool is_behind, TimePoint now);
  size_t get_ticket_count() const { return tickets_.size(); }

 private:
  struct ScanState {
    MapId map;
    std::vector<ColumnId> columns;
    TimePoint request_time;
    bool is_behind = false;
    std::optional<TimePoint> wait_start_time;  // set from its first ticket until its next batch
  };

  // Null if the scan has no id.
  ScanState* update_state(const ScanRange& scan, TimePoint now);
  int64_t count_scans_behind(const ScanRange& scan, TimePoint now) const;

  std::list<const Ticket*> tickets_;  // the one that reads, then by the start of their wait
  std::map<uint64_t, ScanState> scans_;
  TimePoint read_end_time_;
  Duration read_duration_{};
};

}  // namespace sidedb
