// Finds the stale entries of some replicas of one index, at one LSN. The table's rows are summarized in a Bloom filter
// of their index keys, so an error of the filter can only leave a stale entry, never select a current one.
#pragma once

#include "storage/scan_batch.h"
#include "storage/shard_view.h"
#include "types/table_codec.h"

namespace sidedb {

// The keys whose hash is index modulo count. Partitions bound the size of the filter.
struct KeyPartition {
  uint64_t index = 0;
  uint64_t count = 1;

  bool contains(std::string_view key) const { return count == 1 || compute_checksum(key, count) % count == index; }
};

// Not thread-safe, but it may move between threads. The functions that return a Status block.
class StaleEntryFinder {
 public:
  // table has a primary key. replicas ascend by key, and hold everything that is visible at lsn.
  StaleEntryFinder(const Table& table, size_t index_position, std::vector<ShardView> replicas, Lsn lsn,
                   KeyPartition partition);

  // The columns that add_rows() needs.
  const std::vector<ColumnId>& get_scan_columns() const { return scan_columns_; }
  const std::vector<ShardView>& get_replicas() const { return replicas_; }

  Status add_rows(const ScanBatch& batch);
  // After all rows at lsn were added: appends a tombstone without a stamp for each stale entry of one replica, and
  // finishes the builder. kInternalError if the replica has fewer current entries than the table has rows for it.
  Status write_tombstones(size_t replica_index, SegmentBuilder& output) const;

  // The partitions that keep the filter for replicas within memory_bytes.
  static uint64_t compute_partition_count(std::span<const ShardView> replicas, uint64_t memory_bytes);

 private:
  void add_current_key(std::string_view key);

  TableCodec codec_;
  size_t column_count_;
  size_t index_position_;
  std::vector<ShardView> replicas_;
  Lsn lsn_;
  KeyPartition partition_;
  std::vector<ColumnId> scan_columns_;
  std::vector<size_t> column_indexes_;  // in Table::columns; parallel to scan_columns_
  KeyFilter current_keys_;
  std::vector<uint64_t> row_counts_;  // by replica: the keys added to current_keys_
};

}  // namespace sidedb
