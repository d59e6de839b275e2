// Decodes the pages of a Parquet file with DuckDB, which is given access to nothing but that file.
#pragma once

#include <absl/functional/function_ref.h>

#include <ranges>

#include "runtime/file_system.h"

namespace sidedb {

// Views the physical values of one field in consecutive rows. A group is a struct, and a repeated field is a list. The
// elements of a repeated group with one child are the values of that child.
struct ParquetVector {
  const uint64_t* validity = nullptr;  // a bit per row, or null if no value is NULL
  const char* data = nullptr;
  size_t value_bytes = 0;               // zero for values of variable size
  std::vector<ParquetVector> children;  // the fields of a struct, or the elements of a list

  bool is_null(size_t row) const { return validity != nullptr && (validity[row / 64] >> row % 64 & 1) == 0; }
  // For a scalar. Numbers are little-endian.
  std::string_view get_bytes(size_t row) const;
  // For a list: the rows of its child.
  std::ranges::iota_view<size_t, size_t> list_elements(size_t row) const;
};

// A file whose footer is replaced. The footer must have no logical types, and must not have the type INT96.
struct PhysicalParquetFile {
  File& file;
  uint64_t footer_offset = 0;
  std::string footer;                     // with the trailer
  std::vector<std::string> column_names;  // those to read; plain identifiers
};

using ParquetVisitor = absl::FunctionRef<Status(std::span<const ParquetVector> columns, size_t row_count)>;

// Visits all rows in the file's order. Blocks, uses only the calling thread, and reports a malformed file as
// kBadCopyFileFormat.
Status read_parquet_vectors(const PhysicalParquetFile& input, uint64_t memory_bytes, ParquetVisitor visit);

}  // namespace sidedb
