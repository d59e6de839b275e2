#include "scan/load_snapshots.h"

namespace sidedb {
namespace {

class UnindexedSnapshot final : public TableSource {
 public:
  UnindexedSnapshot(SnapshotPointer snapshot, std::span<const MapId> tables)
      : snapshot_(std::move(snapshot)), catalog_(snapshot_->get_catalog()) {
    for (const MapId id : tables) {
      if (!catalog_.find_table(id)) continue;  // it belongs to another database
      const auto table = std::make_shared<Table>(*catalog_.find_table(id));
      table->indexes.clear();
      catalog_.tables[id] = table;
    }
  }

  Lsn get_lsn() const override { return snapshot_->get_lsn(); }
  const Catalog& get_catalog() const override { return catalog_; }
  uint64_t estimate_row_count(MapId table) const override { return snapshot_->estimate_row_count(table); }

  // A plan that was prepared under another snapshot may name indexes.
  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override {
    scan.index_ranges.clear();
    return snapshot_->start_scan(std::move(scan));
  }

 private:
  const SnapshotPointer snapshot_;
  Catalog catalog_;
};

}  // namespace

SnapshotPointer create_unindexed_snapshot(SnapshotPointer snapshot, std::span<const MapId> tables) {
  return std::make_shared<const UnindexedSnapshot>(std::move(snapshot), tables);
}

}  // namespace sidedb
