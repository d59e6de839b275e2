// Lets a running fragment give up keys that its table scan has not read.
#pragma once

#include <mutex>

#include "duckdb_adapter/table_source.h"

namespace sidedb {

// The ascending keys of `ranges` that are not in `removed_ranges`. Each list is disjoint, and may have any order.
std::vector<KeyRange> subtract_ranges(std::vector<KeyRange> ranges, std::span<const KeyRange> removed_ranges);

// The tables of one execution of a plan that has exactly one table scan, which reads the remaining ranges instead of
// TableScan::ranges. Its UnreadKeys belong to the event loop that fetches the batches.
class ShrinkableScan final : public TableSource, public UnreadKeys {
 public:
  ShrinkableScan(std::shared_ptr<const TableSource> tables, std::vector<KeyRange> ranges)
      : tables_(std::move(tables)), ranges_(std::move(ranges)) {}

  Lsn get_lsn() const override { return tables_->get_lsn(); }
  const Catalog& get_catalog() const override { return tables_->get_catalog(); }
  uint64_t estimate_row_count(MapId table) const override { return tables_->estimate_row_count(table); }
  std::shared_ptr<const TableStatistics> find_statistics(MapId table) const override {
    return tables_->find_statistics(table);
  }
  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override;

  std::vector<KeyRange> list_ranges() override;
  bool has_backlog() override;
  std::vector<KeyRange> remove_ranges(std::span<const KeyRange> ranges) override;

 private:
  const std::shared_ptr<const TableSource> tables_;
  mutable std::mutex mutex_;
  std::vector<KeyRange> ranges_;  // until the scan starts
  mutable bool has_started_ = false;
  mutable std::shared_ptr<UnreadKeys> unread_keys_;  // of the started scan, if it has any
};

}  // namespace sidedb
