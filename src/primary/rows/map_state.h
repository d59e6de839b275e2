// What the primary keeps in memory for one map, apart from its cached rows.
#pragma once

#include "primary/publish/staged_publish.h"
#include "primary/rows/recent_versions.h"

namespace sidedb {

// A load that was published into a map in this term.
struct CorrectedRows;

struct AppliedPublish {
  Lsn seal_lsn;
  VersionStamp stamp;        // of the load's versions; its visibility is the publish LSN
  Lsn previous_publish_lsn;  // zero if there was none
  LoadMode mode = LoadMode::kUpsert;
  std::weak_ptr<const LoadKeyFilters> key_filters;  // the Publisher bounds their memory
  bool is_keep_newer = false;
  // If it is set, the record has mutations for some of the load's keys that were written after this position.
  Lsn corrected_after_lsn;
  std::weak_ptr<const CorrectedRows> corrected_rows;  // the Publisher keeps them for a while
};

// Thread-safe.
class MapState : public std::enable_shared_from_this<MapState> {
 public:
  // A map that exists at term_start_lsn; or, if that is zero, a private one that an open transaction creates.
  MapState(MapId id, MapId table, Lsn term_start_lsn)
      : id_(id),
        table_(table),
        created_lsn_(term_start_lsn ? Lsn(1) : Lsn::get_maximum()),
        last_row_read_lsn_(term_start_lsn),
        recent_versions_(term_start_lsn) {}

  MapId get_id() const { return id_; }
  MapId get_table() const { return table_.load(std::memory_order_relaxed); }
  // For the map of a staging table that becomes an index.
  void set_table(MapId table) { table_ = table; }
  bool is_index() const { return id_ != get_table(); }
  // Set if the map replaces another, or loaders built it for DDL: an earlier snapshot would lack rows.
  Lsn get_first_complete_lsn() const { return first_complete_lsn_; }
  void set_first_complete_lsn(Lsn lsn) { first_complete_lsn_ = lsn; }
  bool is_private() const { return get_created_lsn() == Lsn::get_maximum(); }
  // Page servers have nothing of the map before this position.
  Lsn get_created_lsn() const { return created_lsn_.load(std::memory_order_acquire); }
  void set_created_lsn(Lsn lsn) {
    last_row_read_lsn_ = lsn;
    created_lsn_.store(lsn, std::memory_order_release);
  }

  bool is_dropped() const { return is_dropped_.load(); }
  void mark_dropped() { is_dropped_ = true; }
  // For the map of a staging table: the map will be dropped, and no query reads it.
  bool is_abandoned() const { return is_abandoned_.load(); }
  void mark_abandoned() { is_abandoned_ = true; }
  // The map of a pending index that DROP INDEX CONCURRENTLY has removed for new queries.
  bool is_being_dropped() const { return is_being_dropped_; }
  void mark_as_being_dropped() { is_being_dropped_ = true; }

  // Rarely writes, so that the cache line stays shared between cores.
  void record_row_read(Lsn snapshot) {
    if (!has_row_read_within(kRecentReadLogBytes / 2, snapshot)) last_row_read_lsn_ = snapshot;
  }
  bool has_recent_row_read(Lsn lsn) const { return has_row_read_within(kRecentReadLogBytes, lsn); }

  RecentVersions& get_recent_versions() { return recent_versions_; }
  // Returns true for one caller at a time, which then calls end_greatest_key_read().
  bool try_begin_greatest_key_read() { return !is_reading_greatest_key_.exchange(true); }
  void end_greatest_key_read() { is_reading_greatest_key_ = false; }
  // For TablePreloader. Returns the number of misses since the last publish, this one included.
  uint64_t count_row_miss() { return row_miss_count_.fetch_add(1, std::memory_order_relaxed) + 1; }
  // Returns true for one caller at a time, which then calls end_preload().
  bool try_begin_preload() { return !is_preloading_.exchange(true); }
  void end_preload() { is_preloading_ = false; }

  // The cache epoch: whatever was learned about the map before this position is suspect.
  Lsn get_publish_lsn() const { return publish_lsn_.load(std::memory_order_acquire); }
  // The first of the recent publishes after lsn, which is before get_publish_lsn(). Its previous_publish_lsn tells
  // whether an earlier one has been forgotten.
  AppliedPublish find_publish_after(Lsn lsn) const;
  // Called before any snapshot can include publish_lsn.
  void apply_publish(const OpenLoad& load, Lsn publish_lsn);

  // The unfinished publish into this table, or null.
  std::shared_ptr<StagedPublish> get_staged_publish() const;
  void set_staged_publish(std::shared_ptr<StagedPublish> publish);

 private:
  // Each adds a lookup, and 1% of false positives, for an entry that has not been used since.
  static constexpr size_t kMaximumPublishCount = 64;
  static constexpr uint64_t kRecentReadLogBytes = uint64_t{16} << 20;

  bool has_row_read_within(uint64_t log_bytes, Lsn lsn) const {
    return last_row_read_lsn_.load(std::memory_order_relaxed).value + log_bytes >= lsn.value;
  }

  const MapId id_;
  std::atomic<MapId> table_;
  std::atomic<Lsn> created_lsn_;
  std::atomic<Lsn> first_complete_lsn_;
  std::atomic<Lsn> publish_lsn_;
  std::atomic<Lsn> last_row_read_lsn_;
  std::atomic<bool> has_staged_publish_ = false;
  std::atomic<bool> is_reading_greatest_key_ = false;
  std::atomic<bool> is_preloading_ = false;
  std::atomic<bool> is_dropped_ = false;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<bool> is_being_dropped_ = false;
  RecentVersions recent_versions_;

  std::atomic<uint64_t> row_miss_count_ = 0;  // not beside the members that every read loads

  mutable SpinningMutex mutex_;
  std::vector<AppliedPublish> publishes_;  // oldest first
  std::shared_ptr<StagedPublish> staged_publish_;
};

using MapStatePointer = std::shared_ptr<MapState>;

}  // namespace sidedb
