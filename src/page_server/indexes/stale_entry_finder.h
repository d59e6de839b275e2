// Finds the stale entries of some replicas of one index, at one LSN. The table's rows are summarized in a Bloom filter
// of their index keys, so an error of the filter can only leave a stale entry, never select a current one.
#pragma once

#include "sql/rows/row_builder.h"
#include "storage/scan/scan_batch.h"
#include "storage/shard/shard_view.h"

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
  // table has a primary key. replicas is not empty. They ascend by key, and hold everything that is visible at lsn.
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

  // Replaces rows by those whose entries may be in a replica, judged by the index's first column alone.
  void select_rows(const DecodedColumn& first_column, size_t row_count, std::vector<uint32_t>& rows) const;
  Cell get_cell(const DecodedColumn& column, size_t scan_column, size_t row) const;
  void add_current_key(std::string_view key, KeyBatch& batch);
  // Appends the tombstones of the entries that are stale and may be removed. Returns the number of current ones.
  Result<uint64_t> judge_entries(KeyBatch& entries, const std::vector<bool>& are_removable,
                                 SegmentBuilder& output) const;

  TableCodec codec_;
  std::vector<Cell> absent_cells_;  // what a reader sees for a column that a row does not store
  IndexCodec index_codec_;
  bool starts_with_column_;  // otherwise the index starts with an expression
  std::vector<ShardView> replicas_;
  Lsn lsn_;
  KeyPartition partition_;
  std::vector<ColumnId> scan_columns_;
  std::vector<size_t> column_indexes_;  // in Table::columns; parallel to scan_columns_
  size_t first_scan_column_ = 0;        // the position of the index's first column in scan_columns_
  // By replica: get_sort_prefix() of the two ends of its range.
  std::vector<uint64_t> begin_prefixes_;
  std::vector<uint64_t> end_prefixes_;
  KeyFilter current_keys_;
  std::vector<uint64_t> row_counts_;  // by replica: the keys added to current_keys_
};

}  // namespace sidedb
