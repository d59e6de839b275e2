// Searches 64 bytes of text at a time with SSE2.
#pragma once

#include <emmintrin.h>

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace sidedb {

constexpr size_t kCharacterMaskBytes = 64;

// Bit i of the result is set if block[i] is one of characters. block has kCharacterMaskBytes readable bytes.
[[gnu::always_inline]] inline uint64_t match_block(const char* block, std::same_as<char> auto... characters) {
  uint64_t mask = 0;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kCharacterMaskBytes; offset += sizeof(__m128i)) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(block + offset));
    __m128i matches = _mm_setzero_si128();
    ((matches = _mm_or_si128(matches, _mm_cmpeq_epi8(bytes, _mm_set1_epi8(characters)))), ...);
    mask |= static_cast<uint64_t>(_mm_movemask_epi8(matches)) << offset;
  }
  return mask;
}

// Like match_block(), for the bytes of text from offset, which may be fewer than a block. No character is NUL.
[[gnu::always_inline]] inline uint64_t match_characters(std::string_view text, size_t offset,
                                                        std::same_as<char> auto... characters) {
  if (text.size() - offset >= kCharacterMaskBytes) [[likely]]
    return match_block(text.data() + offset, characters...);
  char padded_block[kCharacterMaskBytes] = {};
  std::memcpy(padded_block, text.data() + offset, text.size() - offset);
  return match_block(padded_block, characters...);
}

inline uint64_t count_occurrences(std::string_view text, char character) {
  uint64_t count = 0;
  for (size_t offset = 0; offset < text.size(); offset += kCharacterMaskBytes) {
    count += std::popcount(match_characters(text, offset, character));
  }
  return count;
}

// The position of the first of characters at or after offset, or the size of text.
inline size_t find_character(std::string_view text, size_t offset, std::same_as<char> auto... characters) {
  for (; offset < text.size(); offset += kCharacterMaskBytes) {
    if (const uint64_t mask = match_characters(text, offset, characters...)) return offset + std::countr_zero(mask);
  }
  return text.size();
}

}  // namespace sidedb
