// The versions of one map that page servers may not have applied yet. The map's state at any LSN is these versions
// over the page servers' state at a base LSN, so a read never waits for log replay, and a version may be dropped as
// soon as it is durable: a snapshot that needs it then gets it from a page server.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>

#include "primary/locks/spinning_mutex.h"
#include "primary/rows/empty_ranges.h"
#include "primary/rows/range_cache.h"
#include "primary/rows/unwritten_ranges.h"
#include "sql/engine.h"

namespace sidedb {

// A key's winning version. row is null for a tombstone.
struct VisibleVersion {
  RowPointer row;
  VersionStamp stamp;
};

// One write of a transaction, which owns it. It is inserted before the commit record is appended and is invisible while
// *commit_lsn is zero, so a single store makes all writes of a transaction visible.
struct RecentVersion {
  RowPointer row;
  const std::atomic<Lsn>* commit_lsn = nullptr;
  RecentVersion* older = nullptr;
  RecentVersion* newer = nullptr;
  RowPointer replaced_row;  // of the preceding version, which may have been dropped; null if it is not retained
};

struct RecentLookup {
  // Unset if only a page server knows the version.
  std::optional<VisibleVersion> version;
  // version is an absence that follows from the greatest key or a cached range. Its visibility is an upper bound and
  // its precedence is unknown.
  bool is_inferred = false;
  bool is_greatest_key_unknown = false;
  // Unless version is a recent one, the key has no version after this position and up to the snapshot.
  Lsn base_lsn;
};

using VersionsByKey = absl::btree_map<std::string, VisibleVersion>;

// Thread-safe. Keys are hashed to partitions, so that ascending inserts do not contend for one mutex.
class RecentVersions {
 public:
  // All versions after base_lsn will be inserted. Zero means that the map is new and empty.
  explicit RecentVersions(Lsn base_lsn);

  // The caller has the lock that covers key. version must stay at its address until remove_version().
  void insert_version(std::string_view key, RecentVersion& version);
  // For a durable version, in commit order; or for a version whose commit failed.
  void remove_version(std::string_view key, RecentVersion& version);
  // Replaces the hash tables by ordered maps, as the first range read does.
  void order_keys();

  RecentLookup find_version(std::string_view key, Lsn snapshot) const;
  // The rows that precede those of key's versions that committed after durable_lsn. nullopt if one of them is unknown
  // or a tombstone, or if there are more than maximum_count. The caller has the lock that covers key.
  std::optional<std::vector<RowPointer>> list_replaced_rows(std::string_view key, Lsn durable_lsn,
                                                            size_t maximum_count) const;
  // Adds the versions that are visible at snapshot to output, and returns the base LSN for the other keys of range. To
  // bound its work by limit it may truncate range; output may then hold keys beyond it.
  Lsn collect_versions(KeyRange& range, Direction direction, size_t limit, Lsn snapshot, VersionsByKey& output);
  // False only if no commit or load after lsn has written a key of range.
  bool may_have_changed(const KeyRange& range, Lsn lsn);
  // The base LSN of the whole map.
  Lsn get_base_lsn(Lsn snapshot) const;

  // See EmptyRanges. Inserted rows and loads keep the stored ranges true.
  RangeSkip skip_empty_ranges(const KeyRange& range, Direction direction, Lsn snapshot) const;
  // Stores a part of range that no commit or load after its snapshot can have written.
  void add_empty_range(EmptyRange range, Direction direction, std::span<const std::string> marks);

  // From the first call on, dropped versions and publishes are applied to the result. Versions up to get_base_lsn() may
  // not have been.
  CachedRanges& get_cached_ranges(RangeCache& cache);

  // Records that page servers have no row above key at lsn. Ignored if a load was published after lsn.
  void set_greatest_key(std::string_view key, Lsn lsn);
  // Makes page servers the only source for everything up to publish_lsn. No loaded key is above key_upper_bound, which
  // is null if it is unknown.
  void apply_publish(Lsn publish_lsn, const std::string* key_upper_bound);

 private:
  using HashedVersions = absl::flat_hash_map<std::string, RecentVersion*>;
  using OrderedVersions = absl::btree_map<std::string, RecentVersion*>;

  struct alignas(64) Partition {
    mutable SpinningMutex mutex;
    // The newest version of each key. A hash table costs fewer cache misses, and serves until the first range read.
    std::variant<HashedVersions, OrderedVersions> newest_versions;
    Lsn base_lsn;     // every version after it is here
    Lsn publish_lsn;  // versions up to it may have been superseded by a load
    // At snapshots from greatest_key_lsn on, a greater key has a row only if its version is here. The key grows when
    // versions are dropped, not when they commit, so inserts that arrive out of order are still above it.
    std::string greatest_key;
    Lsn greatest_key_lsn;

    // Null if there is none.
    RecentVersion* find_newest(std::string_view key) const;
    // Returns the previous newest version, or null.
    RecentVersion* exchange_newest(std::string_view key, RecentVersion* version);
    void erase_key(std::string_view key);
    const OrderedVersions& order_versions();
    void raise_greatest_key(std::string_view key) {
      if (key > greatest_key) greatest_key = key;
    }
  };

  static constexpr size_t kPartitionCount = 8;
  static size_t get_partition_index(std::string_view key);
  // Truncates keys before the first one in direction that has a row after lsn. Returns the greatest base LSN, up to
  // which such rows may have been dropped.
  Lsn truncate_at_later_row(KeyRange& keys, Direction direction, Lsn lsn);

  std::array<Partition, kPartitionCount> partitions_;

  // Locked before a partition's mutex.
  alignas(64) mutable SpinningMutex empty_ranges_mutex_;
  EmptyRanges empty_ranges_;
  UnwrittenRanges unwritten_ranges_;
  // Set before a range is checked against the partitions, so each inserted row is either seen by the check or sees
  // this.
  std::atomic<bool> may_have_empty_ranges_ = false;

  std::shared_ptr<CachedRanges> cached_ranges_owner_;  // guarded by empty_ranges_mutex_, and set once
  std::atomic<CachedRanges*> cached_ranges_ = nullptr;
};

}  // namespace sidedb
