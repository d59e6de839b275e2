// Derives the entries of one index from scanned rows of its table.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/rows/row_builder.h"
#include "storage/scan/scan_batch.h"

namespace sidedb {

// For one thread at a time.
class IndexKeyDecoder {
 public:
  // table has a primary key, and must outlive the decoder.
  IndexKeyDecoder(const Table& table, size_t index_position);

  // The columns that visit_keys() needs.
  const std::vector<ColumnId>& get_scan_columns() const { return scan_columns_; }
  // Blocks. It leaves out the rows that have no entry in a partial index.
  Status visit_keys(const ScanBatch& batch, absl::FunctionRef<void(std::string_view)> visit_key) const;

 private:
  TableCodec table_codec_;
  IndexCodec index_codec_;
  size_t table_column_count_;
  std::vector<ColumnId> scan_columns_;
  std::vector<size_t> column_indexes_;  // in Table::columns; parallel to scan_columns_
};

}  // namespace sidedb
