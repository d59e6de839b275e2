// Buffers versions column by column and encodes them as the pages of one segment.
#pragma once

#include <memory_resource>

#include "storage/encoding/column_encoder.h"
#include "storage/encoding/key_chunk.h"
#include "storage/encoding/shared_symbols.h"
#include "storage/segment/page.h"

namespace sidedb {

// Not thread-safe. It copies all keys and encoded rows, and keeps decoded pages alive.
class PageEncoder {
 public:
  // Columns that are not coded may adopt their symbols in suggested_symbols.
  explicit PageEncoder(CodedColumns coded_columns = {}, CodedColumns suggested_symbols = {});

  // Starts a row, to which add_row() or add_page_row() may then add cells.
  void add_version(std::string_view key, VersionKind kind, VersionStamp stamp);
  // Returns false if the columns are malformed or do not strictly ascend from 1, or if a value code is unknown.
  bool add_row(std::string_view row);
  void add_page_row(const DecodedPagePointer& page, size_t row);

  std::span<const std::string_view> get_keys() const { return keys_; }
  std::span<const VersionHeader> get_headers() const { return headers_; }
  // False until a row with a cell has been added.
  bool has_columns() const { return !columns_.empty(); }
  // The unencoded size of the first row_count buffered rows.
  size_t get_raw_bytes(size_t row_count) const {
    return row_count < keys_.size() ? raw_offsets_[row_count] : raw_bytes_;
  }

  // Call it once before encoding the buffered rows, which are the sample for columns that have no encoding yet.
  void prepare_columns();
  // Encodes the buffered rows [begin, end) as the chunks of a page, which are valid until the next call.
  void encode_page(size_t begin, size_t end, uint64_t page);
  // Ascending, starting with the keys. The offsets are relative to get_chunk_bytes().
  std::span<const ChunkLocation> get_chunks() const { return chunks_; }
  std::string_view get_chunk_bytes() const { return chunk_bytes_; }
  void clear_rows();

  // The statistics of the pages encoded since the previous call.
  std::vector<ColumnStatistics> take_statistics();
  std::vector<StoredDictionary> serialize_dictionaries() const;

 private:
  struct Column {
    ColumnId id;
    ColumnCells cells;
    std::span<const std::string_view> shared_values;  // if not empty, an integer cell of a row is an index into it
    ColumnEncoder encoder;
    ColumnStatistics statistics;
  };

  // A buffered row whose cells are still in a page.
  struct PageRow {
    uint32_t buffered_row;
    uint16_t page_index;  // in source_pages_
    uint16_t page_row;
  };

  std::string_view copy_bytes(std::string_view bytes);
  // next_index is the index in columns_ after that of the row's previous cell. False if column is out of order.
  bool seek_column(ColumnId column, size_t& next_index);
  void add_source_page(const DecodedPagePointer& page);
  // Moves the cells of page_rows_ to columns_. Their byte strings are valid as long as source_pages_.
  void gather_page_rows();
  void gather_column(Column& column) const;

  CodedColumns coded_columns_;
  CodedColumns suggested_symbols_;
  std::unique_ptr<char[]> arena_block_;
  std::pmr::monotonic_buffer_resource arena_;
  std::vector<std::string_view> keys_;
  std::vector<VersionHeader> headers_;
  std::vector<DecodedPagePointer> source_pages_;
  std::vector<PageRow> page_rows_;
  std::vector<size_t> raw_offsets_;
  size_t raw_bytes_ = 0;
  size_t row_capacity_ = 0;                       // of the cells of every column
  std::vector<std::unique_ptr<Column>> columns_;  // ascending
  bool has_encoded_page_ = false;                 // since take_statistics()
  EncoderScratch scratch_;
  std::string chunk_bytes_;
  std::vector<ChunkLocation> chunks_;
};

}  // namespace sidedb
