// One column of an exported Parquet file: its type, and its pages in the current row group.
//
// The numbers of the Thrift fields and enumerators are those of parquet.thrift in Apache's parquet-format.
#pragma once

#include <zstd.h>

#include "pgwire/backend_messages.h"

namespace sidedb {

class ExportedParquetColumn {
 public:
  // compressor outlives the object.
  ExportedParquetColumn(ResultColumn column, ZSTD_CCtx& compressor);

  // kDataException for a value that the Parquet type cannot hold.
  Status append_value(const Value& value);
  uint64_t get_buffered_bytes() const { return pages_.size() + values_.size(); }
  // Moves the row group's pages to file, appends their ColumnChunk to chunks, and returns their uncompressed size.
  Result<uint64_t> finish_chunk(std::string& file, std::string& chunks);
  std::string encode_schema_element() const;

 private:
  enum class PhysicalType : uint8_t { kBoolean, kInt32, kInt64, kFloat = 4, kDouble, kBytes, kFixedBytes };

  static PhysicalType choose_physical_type(SqlType type);
  Status append_present_value(const Value& value);
  Status append_decimal(const Value& value);
  void append_integer(int64_t integer);
  Error make_range_error(const Value& value) const;
  Status finish_page();
  std::string encode_statistics() const;

  struct ChunkTotals {
    int64_t value_count = 0;
    int64_t null_count = 0;
    int64_t uncompressed_bytes = 0;
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
  };

  const ResultColumn column_;
  const PhysicalType physical_type_;
  ZSTD_CCtx& compressor_;
  std::string pages_;
  ChunkTotals chunk_;
  // The open page.
  std::string levels_;  // one bit per row
  std::string values_;
  size_t row_count_ = 0;
  size_t present_count_ = 0;
};

}  // namespace sidedb
