// Finds the stale entries of some replicas of one index, at one LSN. The table's rows are summarized in a Bloom filter
// of their index keys, so an error of the filter can only leave a stale entry, never select a current one.
#pragma once

#include "page_server/indexes/sweep_messages.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

// Not thread-safe, but it may move between threads. The functions that return a Status block.
class StaleEntryFilter {
 public:
  // replicas is not empty. They ascend by key, and hold everything that is visible at lsn.
  StaleEntryFilter(std::vector<ShardView> replicas, Lsn lsn, KeyPartition partition)
      : replicas_(std::move(replicas)), lsn_(lsn), partition_(partition), row_counts_(replicas_.size()) {}

  const std::vector<ShardView>& get_replicas() const { return replicas_; }
  Lsn get_lsn() const { return lsn_; }

  // keys is as in AddCurrentKeys.
  Status add_current_keys(std::string_view keys);
  // After all rows at lsn were added: appends a tombstone without a stamp for each stale entry of one replica, and
  // finishes the builder. kInternalError if the replica has fewer current entries than the table has rows for it.
  Status write_tombstones(size_t replica_index, SegmentBuilder& output);

  // The partitions that keep the filter for replicas within memory_bytes.
  static uint64_t compute_partition_count(std::span<const ShardView> replicas, uint64_t memory_bytes);

 private:
  // Keys in one buffer, for the filter's functions.
  class KeyBatch {
   public:
    void add_key(std::string_view key);
    // Valid until the next change.
    std::span<const std::string_view> list_keys();
    void clear_keys();

   private:
    std::string bytes_;
    std::vector<size_t> end_offsets_;
    std::vector<std::string_view> keys_;
  };

  // Allocates it at the first call, which is on a pool thread.
  KeyFilter& get_filter();
  void add_current_key(std::string_view key, KeyBatch& batch);
  // Appends the tombstones of the entries that are stale and may be removed. Returns the number of current ones.
  Result<uint64_t> judge_entries(KeyBatch& entries, const std::vector<bool>& are_removable, SegmentBuilder& output);

  std::vector<ShardView> replicas_;
  Lsn lsn_;
  KeyPartition partition_;
  KeyFilter current_keys_;
  std::vector<uint64_t> row_counts_;  // by replica: the keys added to current_keys_
};

}  // namespace sidedb
