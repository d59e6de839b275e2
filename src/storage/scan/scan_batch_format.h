// The encoding of ScanResponse::batch: chunks, a serialized BatchDirectory and a BatchTrailer. Sent between nodes: see
// common/serialization.h before changing it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"

namespace sidedb {

constexpr uint32_t kScanBatchFormatVersion = 3;

struct BatchPage {
  uint32_t row_count = 0;      // zero if no row is selected
  bool has_selection = false;  // false: all rows are selected
};

// Consecutive pages of one stripe.
struct BatchStripe {
  uint32_t first_page = 0;  // in its segment; page numbers seed the chunk checksums
  uint32_t page_count = 0;
};

// Where the cells of one column of one stripe are.
enum class ChunkSource : uint8_t { kBatch, kConstant, kKnownColumn };

// Stripes of one segment, or the pages that were encoded from single rows. Its chunks are ordered by stripe, column and
// page.
struct BatchSection {
  std::optional<uint64_t> segment_id;
  std::vector<uint64_t> dictionary_ids;  // one per column; zero if it has none
  std::vector<BatchStripe> stripes;
  std::vector<BatchPage> pages;       // of all stripes
  std::vector<ChunkSource> sources;   // one per stripe and column
  std::vector<int64_t> constants;     // one per kConstant
  std::vector<uint32_t> chunk_sizes;  // one per kBatch and page; zero if all cells are absent
  std::string selections;             // for each page that has one: a bit per row, padded to 8 bytes
};

struct BatchDirectory {
  std::vector<ColumnId> columns;
  std::vector<std::string> dictionaries;  // without those in ScanRequest::known_dictionaries
  std::vector<BatchSection> sections;     // in the order of their chunks
};

struct BatchTrailer {
  uint64_t directory_checksum;
  uint32_t directory_bytes;
  uint32_t format_version;
};

constexpr size_t get_selection_bytes(size_t row_count) { return (row_count + 63) / 64 * sizeof(uint64_t); }

inline void set_bitmap_bit(char* bitmap, size_t index) {
  bitmap[index / 8] = static_cast<char>(bitmap[index / 8] | 1 << index % 8);
}
inline bool test_bitmap_bit(std::string_view bitmap, size_t index) {
  return index / 8 < bitmap.size() && (bitmap[index / 8] >> index % 8 & 1) != 0;
}

// Converts a byte per row, 1 or 0, to a bit per row. bitmap has get_selection_bytes() zeros.
inline void pack_selection(std::span<const uint8_t> selection, char* bitmap) {
  size_t row = 0;
  for (; row + 8 <= selection.size(); row += 8) {
    // The multiplication gathers the lowest bits of the 8 bytes in the highest byte.
    bitmap[row / 8] = static_cast<char>(load_fixed<uint64_t>(&selection[row]) * 0x0102040810204080 >> 56);
  }
  for (; row < selection.size(); ++row)
    bitmap[row / 8] = static_cast<char>(bitmap[row / 8] | selection[row] << row % 8);
}

}  // namespace sidedb
