// Gives the row executor of src/sql the rows of a snapshot. It reads through the page servers' bulk address, so it
// yields to transactions as scans do.
#pragma once

#include "duckdb_adapter/table_source.h"
#include "page_client/page_client.h"
#include "runtime/future.h"
#include "scan/statement_pacer.h"
#include "sql/system/catalog_engine.h"
#include "statistics/size_reports.h"

namespace sidedb {

// The memory for copies of tables and indexes, shared by the statements of one event loop.
struct MapCopyBudget {
  uint64_t available_bytes = 0;
};

// Serves one statement, on the event loop of page_client. A map that the statement searches repeatedly is copied into
// memory if budget allows.
class SnapshotRowReader final : public RangeReader {
 public:
  // page_client and budget live as long as their node, and pacer as long as the reader.
  SnapshotRowReader(std::shared_ptr<const TableSource> snapshot, PageClient& page_client, MapCopyBudget& budget,
                    StatementPacer& pacer)
      : snapshot_(std::move(snapshot)), page_client_(page_client), budget_(budget), pacer_(pacer) {}
  SnapshotRowReader(const SnapshotRowReader&) = delete;
  ~SnapshotRowReader() override;

  Task<Result<RowBatch>> read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) override;
  Task<Result<MapSizes>> read_map_sizes() override {
    return read_reported_sizes(page_client_, snapshot_->get_catalog(), snapshot_->get_lsn());
  }
  // The pending read and all later requests fail with error.
  void interrupt(const Error& error) {
    interruption_ = error;
    pending_response_.set_value(error);
  }

 private:
  struct MapState {
    uint64_t search_count = 0;
    bool has_tried_copy = false;
    std::optional<std::vector<KeyedRow>> rows;  // all of them, in key order
    uint64_t size_bytes = 0;                    // taken from budget_
  };

  Task<Result<RowBatch>> fetch_rows(ExportRows request);
  // Leaves state.rows empty if they exceed the budget.
  Task<Status> copy_map(MapId map, MapState& state);

  std::shared_ptr<const TableSource> snapshot_;
  PageClient& page_client_;
  MapCopyBudget& budget_;
  StatementPacer& pacer_;
  std::optional<Error> interruption_;
  std::map<MapId, MapState> maps_;
  Future<Result<RangeReadResult>> pending_response_;
};

}  // namespace sidedb
