// The unit in which the scans of a worker share and cache the chunks that they have received.
#pragma once

#include <atomic>

#include "storage/encoding/chunk_checksum.h"
#include "storage/encoding/dictionary.h"
#include "storage/scan/scan_request.h"

namespace sidedb {

// The encoded chunks of one column in consecutive pages of a segment. Thread-safe once its fields are set.
struct ChunkSpan {
  SegmentColumnId id;
  uint32_t first_page = 0;
  std::vector<uint32_t> end_offsets;          // from data, one per page; not empty
  std::shared_ptr<const std::string> buffer;  // contains the chunks, and may be a whole batch
  const char* data = nullptr;
  DictionaryPointer dictionary;  // null if the column has none in the segment
  mutable std::atomic<bool> is_verified = false;

  uint32_t get_end_page() const { return first_page + end_offsets.size(); }
  size_t get_size_bytes() const { return end_offsets.back(); }

  // Empty if the column is absent from all rows of the page.
  std::string_view get_chunk(uint32_t page) const {
    return {data + (page == first_page ? 0 : end_offsets[page - first_page - 1]),
            data + end_offsets[page - first_page]};
  }

  // Returns false if a checksum differs. After one success it does no work.
  bool verify_chunks() const {
    if (is_verified.load(std::memory_order_relaxed)) return true;
    for (uint32_t page = first_page; page < get_end_page(); ++page) {
      if (const std::string_view chunk = get_chunk(page); !chunk.empty() && !is_chunk_intact(chunk, page, id.column)) {
        return false;
      }
    }
    is_verified.store(true, std::memory_order_relaxed);
    return true;
  }
};
using ChunkSpanPointer = std::shared_ptr<const ChunkSpan>;

}  // namespace sidedb
