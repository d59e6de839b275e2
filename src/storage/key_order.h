// Compares keys without a call of memcmp(), which costs more than the comparison of a few words.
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

}  // namespace sidedb
