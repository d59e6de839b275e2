#include "storage/scan/substring_search.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstdint>

namespace sidedb {

// Compares the pattern's first, middle and last byte at 16 offsets at once, and all bytes only where these match.
size_t find_substring(std::string_view text, std::string_view pattern) {
  constexpr size_t kLaneCount = sizeof(__m128i);
  if (text.size() < pattern.size() + kLaneCount - 1) return text.find(pattern);
  const size_t middle = pattern.size() / 2;
  const __m128i first_bytes = _mm_set1_epi8(pattern.front());
  const __m128i middle_bytes = _mm_set1_epi8(pattern[middle]);
  const __m128i last_bytes = _mm_set1_epi8(pattern.back());
  const auto compare_bytes = [&](size_t offset, __m128i expected) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(text.data() + offset)), expected);
  };
  // The last step overlaps the previous one.
  const size_t last_offset = text.size() - pattern.size() - (kLaneCount - 1);
  for (size_t offset = 0;; offset = std::min(offset + kLaneCount, last_offset)) {
    const __m128i matches =
        _mm_and_si128(_mm_and_si128(compare_bytes(offset, first_bytes), compare_bytes(offset + middle, middle_bytes)),
                      compare_bytes(offset + pattern.size() - 1, last_bytes));
    for (uint32_t lanes = _mm_movemask_epi8(matches); lanes != 0; lanes &= lanes - 1) {
      const size_t candidate = offset + std::countr_zero(lanes);
      if (text.substr(candidate, pattern.size()) == pattern) return candidate;
    }
    if (offset == last_offset) return std::string_view::npos;
  }
}

}  // namespace sidedb
