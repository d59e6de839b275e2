// Reads a Parquet file. DuckDB decodes its pages; its footer, its checksums and the meaning of its values are handled
// here. The functions block, and report a malformed file as kBadCopyFileFormat.
#pragma once

#include "bulk_load/formats/text_decoding.h"
#include "types/sql_type.h"

namespace sidedb {

struct ParquetDescription {
  std::vector<std::string> column_names;
  std::vector<uint64_t> group_row_counts;  // per row group
  std::vector<uint32_t> string_columns;    // the ascending indexes of those that hold text
};

Result<ParquetDescription> describe_parquet_file(File& file);

struct ParquetSelection {
  // These two are at the boundaries of row groups.
  uint64_t first_row = 0;
  uint64_t row_count = 0;
  // Per column, the type that will read its text. A column of kUnspecified is not read, and is written as NULL.
  std::span<const TypeId> column_types;
};

// Passes the rows to sink in the default text format of COPY.
Status decode_parquet_rows(File& file, const ParquetSelection& selection, uint64_t memory_bytes, TextSink sink);

}  // namespace sidedb
