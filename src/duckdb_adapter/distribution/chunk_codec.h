// The form in which rows travel between the stages of a query. It is not stored beyond the query.
//
// A segment is a checksum, the size before LZ4 compression or 0, and blocks. A block has up to 2,048 rows, column by
// column. Fixed-size values and lengths are stored as differences from their minimum, in as few whole bytes as needed.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>
#include <span>

#include "common/bytes.h"
#include "duckdb_adapter/distribution/exchange_inputs.h"

namespace sidedb {

// Encodes subsets of the rows of one chunk, which must outlive it.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(duckdb::DataChunk& chunk);

  void append_block(std::span<const uint32_t> rows, std::string& blocks) const;

 private:
  std::vector<duckdb::RecursiveUnifiedVectorFormat> columns_;
};

// types are those of the chunks. Only strings are worth compressing further.
SegmentBytes build_segment(std::string_view blocks, std::span<const duckdb::LogicalType> types);

// Not thread-safe. Its functions throw kDataCorrupted.
class SegmentDecoder {
 public:
  void open_segment(SegmentBytes segment);
  bool is_at_end() const { return blocks_.is_at_end(); }
  // Appends blocks to chunk, whose vectors are flat, until the segment ends or the next block does not fit.
  void append_rows(duckdb::DataChunk& chunk);

 private:
  void decode_vector(duckdb::Vector& vector, size_t offset, size_t row_count);
  void decode_strings(duckdb::Vector& vector, size_t offset, size_t row_count);
  void decode_lists(duckdb::Vector& vector, size_t offset, size_t row_count);

  duckdb::buffer_ptr<duckdb::VectorBuffer> owner_;  // of the bytes of blocks_, to which decoded strings point
  ByteReader blocks_{{}};
};

}  // namespace sidedb
