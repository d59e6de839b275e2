#include "page_server/indexes/index_key_decoder.h"

#include <set>

#include "runtime/bulk_pacing.h"

namespace sidedb {

IndexKeyDecoder::IndexKeyDecoder(const Table& table, size_t index_position)
    : table_codec_(table),
      index_codec_(table, table.indexes[index_position]),
      table_column_count_(table.columns.size()) {
  std::set<ColumnId> columns;
  for (const KeyColumn& part : table.primary_key) columns.insert(part.column);
  for (const ColumnId column : table.indexes[index_position].list_read_columns()) columns.insert(column);
  scan_columns_.assign(columns.begin(), columns.end());
  for (const ColumnId column : columns) column_indexes_.push_back(table.get_column_index(column));
}

Status IndexKeyDecoder::visit_keys(const ScanBatch& batch, absl::FunctionRef<void(std::string_view)> visit_key) const {
  std::vector<Cell> absent_cells(table_column_count_);  // what a reader sees for a column that a row does not store
  SIDEDB_TRY(table_codec_.decode_row({}, absent_cells));
  std::vector<Cell> cells = absent_cells;
  std::vector<DecodedColumn> columns(scan_columns_.size());
  std::string primary_key;
  std::string index_key;
  for (size_t block = 0; block < batch.get_block_count(); ++block) {
    pace_bulk_thread();
    for (size_t i = 0; i < columns.size(); ++i) SIDEDB_TRY(batch.decode_column(block, i, columns[i]));
    for (size_t row = 0, row_count = batch.get_row_count(block); row < row_count; ++row) {
      for (size_t i = 0; i < columns.size(); ++i) {
        const size_t column_index = column_indexes_[i];
        cells[column_index] =
            columns[i].kinds[row] == CellKind::kAbsent ? absent_cells[column_index] : columns[i].get_cell(row);
      }
      primary_key.clear();
      index_key.clear();
      SIDEDB_TRY(table_codec_.append_primary_key(primary_key, cells));
      SIDEDB_TRY(index_codec_.append_entry(index_key, cells, primary_key));
      if (!index_key.empty()) visit_key(index_key);
    }
  }
  return Ok{};
}

}  // namespace sidedb
