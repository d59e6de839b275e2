// The tables as a statement of an open transaction on the primary sees them.
#pragma once

#include "protocol/offload_messages.h"
#include "scan/snapshot_source.h"

namespace sidedb {

class TransactionTables final : public TableSource {
 public:
  static Task<Result<std::shared_ptr<const TransactionTables>>> create(SnapshotSource& snapshots, TransactionView view,
                                                                       std::string database_name);

  // Whether the statement's tables are those of the log at get_lsn(), so that other workers can read them.
  bool is_committed_state() const { return is_committed_state_; }

  Lsn get_lsn() const override { return snapshot_->get_lsn(); }
  const Catalog& get_catalog() const override { return catalog_; }
  uint64_t estimate_row_count(MapId table) const override;
  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override;

  // For readers of single rows, which alone can read the key column. False if page servers do not have map at
  // get_lsn().
  bool is_map_stored(MapId map) const { return snapshot_->get_catalog().find_map(map) != nullptr; }
  // batch is the page servers' response to request. The result may exceed the request's row limit.
  RowBatch complete_batch(const ExportRows& request, RowBatch batch) const;

 private:
  void apply_writes(const ExportRows& request, RowBatch& batch) const;
  void add_key_column(MapId table);
  std::span<const UncommittedWrite> find_writes(MapId map, const KeyRange& range = {}) const;
  void remove_unusable_indexes(MapId table);

  SnapshotPointer snapshot_;
  Catalog catalog_;
  std::map<MapId, std::vector<UncommittedWrite>> writes_;
  MapId keyed_table_;
  ColumnId key_column_;
  bool is_committed_state_ = true;
};

}  // namespace sidedb
