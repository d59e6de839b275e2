// The rows of one page or row block of a segment. Format: docs/storage-format.md.
#pragma once

#include "runtime/file_system.h"
#include "storage/encoding/column_chunk.h"
#include "storage/encoding/key_chunk.h"
#include "storage/segment/decoded_page.h"
#include "storage/segment/segment.h"

namespace sidedb {

class ChunkAssembler;

struct ChunkLocation {
  ColumnId column;
  size_t offset = 0;
  size_t size = 0;  // includes the checksum
};

// A plain page is a directory followed by its chunks. chunks ascend by column, starting with kKeyColumn, and are
// adjacent.
void append_page_directory(std::span<const ChunkLocation> chunks, uint64_t page, std::string& output);
// The offsets are relative to page_bytes.
Result<std::vector<ChunkLocation>> parse_page_directory(const Segment& segment, size_t page,
                                                        std::string_view page_bytes);
// For bytes that may continue after the page. Empty if the directory is invalid or the page is incomplete.
std::vector<ChunkLocation> read_page_directory(size_t page, std::string_view page_bytes);

// The columns to decode; nullopt means all.
using ColumnSelection = std::optional<std::span<const ColumnId>>;

// A page or a row block, whose checksums are all verified. The const methods are thread-safe.
class Page {
 public:
  // bytes is a row block or a plain page, and owner keeps it alive.
  static Result<std::shared_ptr<Page>> parse_block(const Segment& segment, const BlockLocation& block,
                                                   std::string_view bytes, std::shared_ptr<const void> owner);
  // Copies a page from its key chunk and from an assembler that has all its row blocks.
  static Result<std::shared_ptr<Page>> assemble_page(const Segment& segment, size_t page, std::string_view key_chunk,
                                                     const ChunkAssembler& assembler);

  const KeyChunk& get_keys() const { return keys_; }
  // False for the pages of an index.
  bool has_columns() const { return !columns_.empty() || !layout_.empty(); }
  size_t get_encoded_bytes() const { return bytes_.size(); }
  // Without the encoded bytes.
  size_t get_memory_bytes() const;

  // Decodes one row by random access, into the format of common/row.h.
  Result<std::string> read_row(size_t row, const ColumnSelection& selection = {}) const;
  // The same for consecutive rows, column by column, which is much faster for more than a few.
  Result<std::vector<std::string>> read_rows(size_t first_row, size_t row_count,
                                             const ColumnSelection& selection = {}) const;

  // Decodes all rows at once, for get_decoded_page(). The byte strings of coded_columns become coded strings.
  Status decode_columns(std::span<const CodedColumn> coded_columns);
  const DecodedPagePointer& get_decoded_page() const { return decoded_page_; }

 private:
  // A parsed ColumnChunk is ten times as large, which would add a fifth to a cached page.
  struct Column {
    ColumnId id;
    uint32_t offset;  // in bytes_
    uint32_t size;
  };

  Status parse_plain_page();
  Status parse_keys(std::string_view chunk, size_t row_count);
  // Calls visit(column, chunk) for each selected column in ascending order. It returns false if chunk is malformed.
  Status visit_chunks(const ColumnSelection& selection, auto visit) const;

  const Segment* segment_ = nullptr;
  size_t index_ = 0;  // of the page
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
  KeyChunk keys_;
  std::vector<Column> columns_;
  // A row block has these two instead of columns_, and its bytes_ are RowBlockPayload::cells.
  std::string_view layout_;
  size_t first_row_ = 0;  // in its page
  DecodedPagePointer decoded_page_;
};

}  // namespace sidedb
