// Compares and copies keys without a call of memcmp() or memcpy(), which costs more than the work on a few words.
#pragma once

#include <algorithm>
#include <compare>

#include "common/bytes.h"

namespace sidedb {

inline std::strong_ordering compare_keys(std::string_view left, std::string_view right) {
  const size_t common_size = std::min(left.size(), right.size());
  if (common_size < sizeof(uint64_t)) return left <=> right;
  // The last word may overlap the one before it.
  for (size_t offset = 0, last_offset = common_size - sizeof(uint64_t);; offset += sizeof(uint64_t)) {
    offset = std::min(offset, last_offset);
    const auto left_word = load_fixed<uint64_t>(left.data() + offset);
    const auto right_word = load_fixed<uint64_t>(right.data() + offset);
    if (left_word != right_word) return __builtin_bswap64(left_word) <=> __builtin_bswap64(right_word);
    if (offset == last_offset) return left.size() <=> right.size();
  }
}

// Copies key to output, which does not overlap it.
inline void copy_key(std::string_view key, char* output) {
  constexpr size_t kMaximumInlineBytes = 64;
  if (key.size() < sizeof(uint64_t) || key.size() > kMaximumInlineBytes) {
    key.copy(output, key.size());
    return;
  }
  for (size_t offset = 0, last_offset = key.size() - sizeof(uint64_t);; offset += sizeof(uint64_t)) {
    offset = std::min(offset, last_offset);
    store_fixed(output + offset, load_fixed<uint64_t>(key.data() + offset));
    if (offset == last_offset) return;
  }
}

inline void assign_key(std::string& output, std::string_view key) {
  if (output.size() != key.size()) output.resize(key.size());
  copy_key(key, output.data());
}

}  // namespace sidedb
