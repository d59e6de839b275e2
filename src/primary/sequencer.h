// The only caller of LogWriter::append(). It gives each record its LSN and makes the record's effects visible in that
// order: recent versions, publishes and the catalog. Visible does not mean durable: see DurabilityQueue.
#pragma once

#include <deque>

#include "log_client/log_writer.h"
#include "primary/rows/write_set.h"

namespace sidedb {

// A check that is made atomically with an append.
struct AppendCondition {
  Lsn checked_lsn;
  // Receives the commits after checked_lsn that have not been dropped. It must not call a method that takes a mutex.
  absl::FunctionRef<Status(std::span<const WriteSetPointer>)> check_commits;
};

// A transaction's record, or one that has only catalog changes.
struct AppendRequest {
  std::string& record;                        // the sequencer calls finish_log_record()
  std::span<const CatalogChange> changes;     // those in record
  std::span<const MapStatePointer> new_maps;  // the private maps that changes create
  WriteSetPointer writes;                     // if set, its recent versions are inserted
  LockOwner* owner = nullptr;                 // holds the locks that cover writes
  Lsn controller_epoch;                       // if set, it must be the catalog's
  const AppendCondition* condition = nullptr;
};

struct CatalogSnapshot {
  CatalogPointer catalog;
  Lsn schema_lsn;  // the last record that changed a definition, a role or a grant, or zero
};

inline bool is_large_commit(const WriteSet& writes) { return writes.estimate_memory_bytes() > uint64_t{1} << 20; }

// The memory of commits, divided by is_large_commit().
struct CommitBytes {
  uint64_t small_bytes = 0;
  uint64_t large_bytes = 0;
};

// Thread-safe.
class Sequencer {
 public:
  struct CommitUnpinner {
    Lsn lsn;
    void operator()(Sequencer* sequencer) const;
  };
  using CommitPin = std::unique_ptr<Sequencer, CommitUnpinner>;

  static constexpr Duration kClockSampleInterval = std::chrono::milliseconds(50);

  explicit Sequencer(LogWriter& log);

  // The newest snapshot.
  Lsn get_visible_lsn() const { return visible_lsn_.load(); }
  // Equal to get_catalog().catalog->lsn, without a lock.
  Lsn get_catalog_lsn() const { return catalog_lsn_.load(std::memory_order_acquire); }
  CatalogSnapshot get_catalog() const;
  // Null if the catalog has no such map.
  MapStatePointer find_map(MapId map) const;

  // See LogWriter::get_capacity_lsn(). append_record() does not check it.
  bool has_log_space(uint64_t record_bytes) const {
    if (record_bytes > kSmallRecordBytes) record_bytes += small_record_reserve_bytes_.load(std::memory_order_relaxed);
    return get_visible_lsn().value + record_bytes < log_.get_capacity_lsn().value;
  }
  // Of the space that the log has for lagging page servers, only small records may take the last quarter. So a heavy
  // writer fails long before the others. size_bytes is the log that they have not flushed.
  void set_unflushed_log_bytes(uint64_t size_bytes) { small_record_reserve_bytes_ = size_bytes / 3; }
  // kDiskFull unless has_log_space().
  Status check_log_space(uint64_t record_bytes) const;
  // For a record that frees space on page servers, without which the log may never be truncated. Returns true for a few
  // small ones after the last append that had space. Repeatable ones, as of TRUNCATE, leave half for the others.
  bool try_use_log_reserve(uint64_t record_bytes, bool is_repeatable);

  // Fails, without any effect, only if request.changes do not apply or request.condition fails. If there are too many
  // commits to check under the mutex, that is kPreconditionFailed.
  Result<Lsn> append_record(AppendRequest request);
  Result<Lsn> append_changes(const std::vector<CatalogChange>& changes, Lsn controller_epoch = {});
  // Call it every kClockSampleInterval. If the clock was set back, it appends records that show log nodes which times
  // occur twice, although no commit may have had those times.
  void sample_clock();
  // While the result exists, the removal of a page server fails with kPreconditionFailed, and its sender repeats it.
  // So the servers that the caller chooses from the current catalog are still members at its append.
  std::shared_ptr<const void> defer_server_removals() const;

  // Up to limit of the commits after lsn whose versions have not been dropped, oldest first.
  std::vector<WriteSetPointer> list_commits_after(Lsn lsn, size_t limit) const;
  // Drops the versions of up to limit commits at or before lsn, which is durable, and returns the number of commits.
  // It stops after a large commit, which may have been the only reason to drop any. For one thread only.
  size_t drop_commits_until(Lsn lsn, size_t limit);
  // Until the result is destroyed, the commits after the current position are kept while memory allows.
  CommitPin pin_commits();
  // The lowest pinned position, or the maximum if there is none.
  Lsn get_pinned_lsn() const;
  // The last commit that was dropped.
  Lsn get_dropped_lsn() const { return dropped_lsn_.load(); }
  uint64_t get_recent_version_bytes() const {
    return get_small_commit_bytes() + large_commit_bytes_.load(std::memory_order_relaxed);
  }
  // The part of those bytes that belongs to commits of up to 1 MiB.
  uint64_t get_small_commit_bytes() const { return small_commit_bytes_.load(std::memory_order_relaxed); }
  // The newest snapshot, and the size of all commits of this term up to it, dropped ones included.
  std::pair<Lsn, CommitBytes> get_appended_bytes() const;
  uint64_t get_last_publish_record_bytes() const { return last_publish_record_bytes_.load(); }

 private:
  static constexpr uint64_t kSmallRecordBytes = uint64_t{16} << 10;

  // These need append_mutex_.
  // Returns the current time, and completes unreported_advances_ up to it.
  int64_t collect_commit_advances();
  // The size of the empty records with which append_with_time() precedes its record.
  uint64_t compute_report_bytes() const;
  // Also advances visible_lsn_ if it adds a record after a step of the clock.
  void append_with_time(std::string& record, int64_t now, uint64_t skipped_count);
  bool is_clock_set_back(int64_t unix_microseconds) const;
  std::vector<WriteSetPointer> copy_commits_after(Lsn lsn, size_t limit) const;
  Status check_condition(const AppendCondition& condition) const;
  Result<CatalogPointer> apply_changes(const AppendRequest& request, Lsn lsn) const;
  void install_catalog(CatalogPointer catalog, const AppendRequest& request);
  // Also needs catalog_mutex_. catalog is the result of request, and not installed yet.
  void add_new_maps(const Catalog& catalog, const AppendRequest& request);

  LogWriter& log_;
  alignas(64) std::atomic<Lsn> catalog_lsn_;
  std::atomic<Lsn> dropped_lsn_;
  std::atomic<uint64_t> last_publish_record_bytes_ = 0;
  alignas(64) std::atomic<Lsn> visible_lsn_;

  alignas(64) mutable SpinningMutex append_mutex_;
  std::deque<WriteSetPointer> commits_;
  CommitBytes appended_bytes_;
  uint64_t used_reserve_bytes_ = 0;
  std::atomic<uint64_t> small_record_reserve_bytes_ = 0;
  int64_t latest_unix_microseconds_ = 0;              // the greatest reading since the clock was last set back
  DurablePosition reported_advance_;                  // of the commit watermark, in the last record
  std::vector<DurablePosition> unreported_advances_;  // the later ones
  const std::shared_ptr<const void> removal_guard_ = std::make_shared<bool>();  // copied only under append_mutex_
  std::atomic<uint64_t> small_commit_bytes_ = 0;
  std::atomic<uint64_t> large_commit_bytes_ = 0;

  // Written under both mutexes, and read under either.
  alignas(64) mutable SpinningMutex catalog_mutex_;
  CatalogSnapshot catalog_;
  std::map<MapId, MapStatePointer> maps_;

  alignas(64) mutable SpinningMutex pin_mutex_;
  std::multiset<Lsn> pinned_lsns_;
};

}  // namespace sidedb
