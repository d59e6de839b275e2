// The rows of key ranges that transactions have read, so that a repeated range read needs no page server. See
// journal/range-cache.md.
//
// It stands in for the page servers below RecentVersions: a version is applied here before it leaves them, and a reader
// collects its recent versions before it reads here. So a commit never touches the cache.
#pragma once

#include <absl/container/btree_map.h>

#include "primary/locks/spinning_mutex.h"
#include "sql/engine.h"

namespace sidedb {

// The cached ranges of one map. Thread-safe. Forgetting a range is always correct.
class CachedRanges {
 public:
  // A read of more rows is neither served nor stored.
  static constexpr size_t kMaximumReadRows = 512;

  // total_bytes counts the memory of all maps' ranges.
  explicit CachedRanges(std::shared_ptr<std::atomic<uint64_t>> total_bytes) : total_bytes_(std::move(total_bytes)) {}

  // The first row_limit rows of range, or nullopt unless all of those are cached for snapshot.
  std::optional<RowBatch> read_range(const KeyRange& range, Direction direction, size_t row_limit, Lsn snapshot);
  // rows, in direction, are all that range has at snapshot. Ignored if a later version has been applied.
  void add_range(const KeyRange& range, Direction direction, std::span<const KeyedRow> rows, Lsn snapshot);
  // For a miss that needs only some columns. Returns true, a limited number of times, if the rows of the last
  // add_range() were too large to be stored, so that reading whole rows would probably be useless too.
  bool try_skip_whole_rows();
  // If a cached range shows that key has no row at snapshot: an upper bound of the LSN of its deletion.
  std::optional<Lsn> find_absence(std::string_view key, Lsn snapshot);
  // For a key that a page server has not had. Whether reading the keys after it will probably spare further requests,
  // as it does if inserts ascend within each of many key prefixes.
  bool try_spend_gap_read();
  // For each dropped version, in commit order. row is null for a tombstone.
  void apply_version(std::string_view key, const RowPointer& row, Lsn commit_lsn);
  // Forgets all ranges, in constant time. free_obsolete_ranges() frees their memory.
  void apply_publish(Lsn publish_lsn);

  // Each of these does a bounded amount of work.
  // Returns false if there were none.
  bool free_obsolete_ranges();
  // Advances the clock hand, and evicts the ranges that have not been read since it last passed them.
  void evict_unread_ranges();
  size_t get_block_count() const;

 private:
  static constexpr int64_t kGapReadCost = 64;
  static constexpr int64_t kInitialGapReadCredit = 16 * kGapReadCost;
  static constexpr int64_t kMaximumGapReadCredit = 4096 * kGapReadCost;

  struct Block;
  using BlocksByBegin = absl::btree_map<std::string, std::shared_ptr<Block>>;

  // The block that holds the first key of range in direction, or null.
  std::shared_ptr<Block> find_first_block(const KeyRange& range, Direction direction) const;
  // The caller holds mutex_.
  BlocksByBegin::const_iterator find_block(std::string_view key) const;
  void insert_block(std::shared_ptr<Block> block, Lsn snapshot);

  const std::shared_ptr<std::atomic<uint64_t>> total_bytes_;
  mutable SpinningMutex mutex_;  // locked after a partition of RecentVersions, and before a block
  BlocksByBegin blocks_;         // disjoint
  std::vector<BlocksByBegin> obsolete_blocks_;
  std::string clock_hand_;
  Lsn applied_lsn_;  // of the last version or publish
  Lsn publish_lsn_;
  // Gap reads spend it. A found absence earns one read, and an absent key that was fetched a fraction of one.
  std::atomic<int64_t> gap_read_credit_ = kInitialGapReadCredit;
  std::atomic<int> whole_row_skip_count_ = 0;  // the remaining ones
};

// The memory budget of all CachedRanges. Thread-safe.
class RangeCache {
 public:
  // Ranges take up to this fraction of the primary's cache.
  static constexpr uint64_t kCapacityDivisor = 4;

  explicit RangeCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::shared_ptr<CachedRanges> create_map_ranges();
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  uint64_t get_size_bytes() const { return *size_bytes_; }
  bool is_full() const { return get_size_bytes() >= capacity_bytes_; }
  // Frees the ranges of publishes and dropped maps, and evicts others until there is free space. One caller at a time.
  Task<> free_memory();

 private:
  const std::shared_ptr<std::atomic<uint64_t>> size_bytes_ = std::make_shared<std::atomic<uint64_t>>();
  std::atomic<uint64_t> capacity_bytes_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<CachedRanges>> maps_;
};

}  // namespace sidedb
