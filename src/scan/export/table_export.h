// The rows of an exported table.
#pragma once

#include "export/part_writer.h"
#include "scan/snapshot_source.h"
#include "types/table_codec.h"

namespace sidedb {

// Fails unless the table's changes after source.since_lsn, if that is set, describe all differences of its rows.
Task<Result<std::vector<ExportPart>>> plan_table_export(SnapshotSource& snapshots, PlanExport request);

// Converts stored versions to the exported values.
class ExportedRowDecoder {
 public:
  ExportedRowDecoder(const Table& table, bool has_deleted_column);

  const std::vector<ResultColumn>& get_columns() const { return columns_; }
  Status write_rows(std::span<const KeyedVersion> versions, PartWriter& writer);

 private:
  Status decode_version(const KeyedVersion& version);

  const TableCodec codec_;
  std::vector<ResultColumn> columns_;
  std::vector<Cell> cells_;
  std::vector<Value> values_;
};

}  // namespace sidedb
