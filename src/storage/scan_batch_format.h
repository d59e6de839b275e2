// The encoding of ScanResponse::batch: chunks, a serialized BatchDirectory and a BatchTrailer. Sent between nodes: see
// common/serialization.h before changing it.
#pragma once

#include <string>
#include <vector>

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

constexpr size_t get_selection_word_count(size_t row_count) { return (row_count + 63) / 64; }

}  // namespace sidedb
