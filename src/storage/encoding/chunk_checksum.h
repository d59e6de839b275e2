// The checksum that ends every chunk. Its seed names the chunk's page and column, so a misplaced chunk fails too.
#pragma once

#include "common/bytes.h"
#include "common/ids.h"

namespace sidedb {

constexpr size_t kChunkChecksumBytes = sizeof(uint64_t);

inline uint64_t compute_chunk_checksum(std::string_view payload, uint64_t page, ColumnId column) {
  return compute_checksum(payload, page << 32 | column.value);
}

// Ends the chunk that starts at output[begin].
inline void append_chunk_checksum(std::string& output, size_t begin, uint64_t page, ColumnId column) {
  append_fixed(output, compute_chunk_checksum(std::string_view(output).substr(begin), page, column));
}

// Empty if chunk is too short.
inline std::string_view get_chunk_payload(std::string_view chunk) {
  return chunk.substr(0, chunk.size() < kChunkChecksumBytes ? 0 : chunk.size() - kChunkChecksumBytes);
}

inline bool is_chunk_intact(std::string_view chunk, uint64_t page, ColumnId column) {
  const std::string_view payload = get_chunk_payload(chunk);
  return !payload.empty() &&
         load_fixed<uint64_t>(chunk.data() + payload.size()) == compute_chunk_checksum(payload, page, column);
}

}  // namespace sidedb
