// The rows of an exported table.
#pragma once

#include "export/part_writer.h"
#include "scan/snapshot_source.h"
#include "types/table_codec.h"

namespace sidedb {

// Fails unless the table's changes after source.since_lsn, if that is set, describe all differences of its rows.
Task<Result<std::vector<ExportPart>>> plan_table_export(SnapshotSource& snapshots, PlanExport request);

// The key columns of the rows at source.since_lsn that have the keys of versions. The result is parallel to versions,
// with nullopt for a key that had no row. It is empty if equal keys of table have equal text.
using EarlierRows = std::vector<std::optional<std::string>>;
Task<Result<EarlierRows>> read_earlier_rows(PageClient& page_client, const Table& table, const ExportSource& source,
                                            std::span<const KeyedVersion> versions);

// Converts stored versions to the exported values.
class ExportedRowDecoder {
 public:
  ExportedRowDecoder(const Table& table, bool has_deleted_column);

  const std::vector<ResultColumn>& get_columns() const { return columns_; }
  // A key whose text has changed, as from 2.50 to 2.5, also gets a deleted row with its earlier text.
  Status write_rows(std::span<const KeyedVersion> versions, const EarlierRows& earlier_rows, PartWriter& writer);

 private:
  Status write_version(const KeyedVersion& version, const std::optional<std::string>& earlier_row, PartWriter& writer);
  Status write_values(bool is_deleted, PartWriter& writer);

  const TableCodec codec_;
  std::vector<ResultColumn> columns_;
  std::vector<Cell> cells_;
  std::vector<Cell> earlier_cells_;
  std::vector<Value> values_;
};

}  // namespace sidedb
