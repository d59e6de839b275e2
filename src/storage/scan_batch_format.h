// The encoding of ScanResponse::batch: chunks, a serialized BatchDirectory and a BatchTrailer. Sent between nodes: see
// common/serialization.h before changing it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"

namespace sidedb {

constexpr uint32_t kScanBatchFormatVersion = 1;

struct BatchPage {
  uint32_t page = 0;  // in its segment; it seeds the chunk checksums
  uint32_t row_count = 0;
  bool has_selection = false;  // false: all rows are selected
};

// Pages that share their dictionaries.
struct BatchSection {
  std::vector<uint64_t> dictionary_ids;  // one per column; zero if it has none
  std::vector<BatchPage> pages;
  std::vector<uint32_t> chunk_sizes;  // one per page and column; zero if all cells are absent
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
