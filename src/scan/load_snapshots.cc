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

class PreviewSnapshot final : public TableSource {
 public:
  PreviewSnapshot(SnapshotPointer snapshot, LoadId load) : snapshot_(std::move(snapshot)), load_(load) {}

  Lsn get_lsn() const override { return snapshot_->get_lsn(); }
  LoadId get_previewed_load() const override { return load_; }
  const Catalog& get_catalog() const override { return snapshot_->get_catalog(); }

  // It assumes that all keys of the load are new.
  uint64_t estimate_row_count(MapId table) const override {
    const OpenLoad* load = get_catalog().find_open_load(load_);
    const bool is_loaded = load != nullptr && std::ranges::count(load->begin.tables, table) > 0;
    return snapshot_->estimate_row_count(table) + (is_loaded ? load->seal.row_count / load->begin.tables.size() : 0);
  }

  TableStatisticsPointer find_statistics(MapId table) const override { return snapshot_->find_statistics(table); }

  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override {
    scan.request.previewed_load = load_;
    return snapshot_->start_scan(std::move(scan));
  }

 private:
  const SnapshotPointer snapshot_;
  const LoadId load_;
};

}  // namespace

SnapshotPointer create_unindexed_snapshot(SnapshotPointer snapshot, std::span<const MapId> tables) {
  return std::make_shared<const UnindexedSnapshot>(std::move(snapshot), tables);
}

SnapshotPointer create_preview_snapshot(SnapshotPointer snapshot, LoadId load) {
  return std::make_shared<const PreviewSnapshot>(std::move(snapshot), load);
}

}  // namespace sidedb
