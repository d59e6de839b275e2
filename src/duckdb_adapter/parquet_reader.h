// Reads a Parquet file with DuckDB, which is given access to nothing but that file. The functions block, use only the
// calling thread, and report a malformed file as kBadCopyFileFormat.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "runtime/file_system.h"

namespace sidedb {

struct ParquetColumn {
  std::string name;
  bool is_binary = false;
};

struct ParquetDescription {
  std::vector<ParquetColumn> columns;
  std::vector<uint64_t> group_row_counts;  // per row group
};

Result<ParquetDescription> describe_parquet_file(File& file);

// One element per column: the bytes of a binary value, the JSON of a list, struct or map, or else text in a form that
// PostgreSQL's input functions read without loss.
using ParquetRow = std::span<const std::optional<std::string_view>>;

// Visits exactly row_count rows from index first_row, in the file's order.
Status read_parquet_rows(File& file, uint64_t first_row, uint64_t row_count, uint64_t memory_bytes,
                         absl::FunctionRef<Status(ParquetRow)> visit);

}  // namespace sidedb
