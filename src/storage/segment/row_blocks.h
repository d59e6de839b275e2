// Cuts the column chunks of a page into row blocks, and reassembles chunks from them. Format: docs/storage-format.md.
//
// A chunk consists of headers, packed arrays and string data. The headers of all chunks form the page's layout, which
// the segment's metadata holds. A row block has the keys of some consecutive rows, and for each array and each string
// data the bytes that cover those rows. So both directions copy bytes, and neither encodes a cell.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "storage/encoding/key_chunk.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

// The last key of each block stays in memory, so a block of wide keys needs this size. Zero for other keys.
uint64_t compute_minimum_block_bytes(std::span<const std::string_view> keys);

struct ChunkLocation;

// The parts of one chunk. It points into a chunk or a page's layout.
struct ChunkLayout {
  struct Array {
    std::string_view header;
    uint32_t width = 0;
    const char* bits = nullptr;  // only if it points into a chunk
  };

  ColumnId column;
  uint8_t header = 0;
  absl::InlinedVector<Array, 3> arrays;
  uint32_t data_unit_bits = 0;  // zero if there is no string data; otherwise the last array counts each row's units
};

// Not thread-safe. It keeps its buffers between pages.
class RowBlockEncoder {
 public:
  // Takes a sealed frame and the end of its rows in the page.
  using BlockVisitor = absl::FunctionRef<void(std::string_view, size_t)>;

  // A block crosses a multiple of alignment_bytes in the file only if its rows are too large to avoid that.
  explicit RowBlockEncoder(size_t alignment_bytes) : alignment_bytes_(alignment_bytes) {}

  // chunks locates the page's chunks in chunk_bytes, starting with its keys. The blocks are adjacent, and the first is
  // at file_offset. Returns the page's layout.
  std::string encode_blocks(std::span<const std::string_view> keys, std::span<const VersionHeader> headers,
                            std::span<const ChunkLocation> chunks, std::string_view chunk_bytes, uint64_t file_offset,
                            BlockVisitor visit);

 private:
  // An array, or string data.
  struct Part {
    const char* bytes = nullptr;
    uint32_t unit_bits = 0;
    size_t first_offset_index = SIZE_MAX;  // for string data: where unit_offsets_ has the offsets of its rows
  };

  std::string add_parts(std::span<const ChunkLocation> chunks, std::string_view chunk_bytes, size_t row_count);
  void add_string_data(std::string_view data, uint32_t unit_bits, const PackedIntegers& sizes, size_t row_count);
  size_t estimate_block_bytes(size_t begin, size_t end) const;
  // Replaces frame_ with the rows [begin, end), unsealed, and returns the frame's size.
  size_t write_frame(std::span<const std::string_view> keys, std::span<const VersionHeader> headers, size_t begin,
                     size_t end);

  size_t alignment_bytes_;
  std::vector<Part> parts_;
  std::vector<uint32_t> unit_offsets_;
  std::vector<uint64_t> bit_offsets_;  // per row: the size of the preceding rows in all chunks
  size_t overhead_bytes_ = 0;          // a moving average of what a block takes beyond bit_offsets_
  std::string key_bytes_;
  std::string frame_;
};

// The payload of a row block's frame.
struct RowBlockPayload {
  std::string_view keys;   // a key chunk, whose checksum is replaced by 8 arbitrary bytes
  std::string_view cells;  // see ColumnChunk::assign_slice()

  // keys is empty if payload is malformed.
  static RowBlockPayload parse_bytes(std::string_view payload);
};

// Reassembles the chunks of one page. It points into the layout and the blocks. No input makes it read out of bounds.
class ChunkAssembler {
 public:
  // Starts a page. Returns false if layout is malformed.
  bool reset_page(std::string_view layout);
  // cells is the RowBlockPayload::cells of the next block, whose rows end at end_row. Returns false if it is malformed.
  bool add_block(std::string_view cells, size_t end_row);

  // Ascending by column.
  std::span<const ChunkLayout> get_chunks() const { return chunks_; }
  // Appends the chunk get_chunks()[index], without its checksum.
  void append_chunk(size_t index, std::string& output) const;

 private:
  void append_part(size_t part, std::string& output) const;

  std::vector<ChunkLayout> chunks_;
  std::vector<uint32_t> first_parts_;     // per chunk
  std::vector<uint32_t> part_widths_;     // of the arrays and string data that have bytes; zero for the latter
  std::vector<std::string_view> slices_;  // by block and part, without the bytes that the previous block has too
  size_t row_count_ = 0;
};

}  // namespace sidedb
