#include "storage/scan/substring_screen.h"

#include <immintrin.h>

#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

constexpr uint32_t kContainsBit = 1 << 15;
constexpr size_t kCodeMask = kSymbolCodeCount - 1;
constexpr size_t kGroupCodeCount = 32;
// The last code of a group is only tested as a continuation, and an even step keeps the groups on byte boundaries.
constexpr size_t kGroupStep = kGroupCodeCount - 2;

// The two bytes that hold each of 32 packed codes.
constexpr auto kCodeByteIndexes = [] {
  std::array<uint8_t, 64> indexes{};
  for (size_t i = 0; i < indexes.size(); ++i) indexes[i] = i / 2 * 3 / 2 + i % 2;
  return indexes;
}();

// Returns a bit for each code of group that is in the bitmap. It ignores the bits of a lane above the code.
[[gnu::target("avx512f,avx512bw"), gnu::always_inline]] inline uint32_t find_codes(const uint16_t* bitmap,
                                                                                   __m512i group) {
  const __m512i word_indexes = _mm512_srli_epi16(group, 4);
  __m512i quarters[4];
  for (size_t i = 0; i < 4; ++i) {
    quarters[i] = _mm512_permutex2var_epi16(_mm512_loadu_si512(bitmap + 64 * i), word_indexes,
                                            _mm512_loadu_si512(bitmap + 64 * i + 32));
  }
  const __mmask32 is_odd_quarter = _mm512_test_epi16_mask(group, _mm512_set1_epi16(1 << 10));
  const __m512i words = _mm512_mask_blend_epi16(_mm512_test_epi16_mask(group, _mm512_set1_epi16(1 << 11)),
                                                _mm512_mask_blend_epi16(is_odd_quarter, quarters[0], quarters[1]),
                                                _mm512_mask_blend_epi16(is_odd_quarter, quarters[2], quarters[3]));
  return _mm512_test_epi16_mask(
      words, _mm512_sllv_epi16(_mm512_set1_epi16(1), _mm512_and_si512(group, _mm512_set1_epi16(15))));
}

// Bit i is set if an occurrence may begin at code i of the group that bytes starts with.
[[gnu::target("avx512f,avx512bw,avx512vbmi"), gnu::always_inline]] inline uint32_t find_group_candidates(
    const SubstringScreen::CodeSets& sets, __m512i bytes) {
  constexpr __mmask64 kAllBytes = UINT64_MAX;
  const __m512i group =
      _mm512_srlv_epi16(_mm512_maskz_permutexvar_epi8(kAllBytes, _mm512_loadu_si512(kCodeByteIndexes.data()), bytes),
                        _mm512_set1_epi32(4 << 16));
  return find_codes(sets.containing.data(), group) |
         (find_codes(sets.beginning.data(), group) & find_codes(sets.continuing.data(), group) >> 1);
}

}  // namespace

SubstringScreen::SubstringScreen(const SymbolTable& symbols, std::string_view pattern)
    : pattern_bytes_(std::min(pattern.size(), kMaximumPatternBytes)) {
  pattern = pattern.substr(0, pattern_bytes_);
  std::array<uint32_t, 256> positions{};  // of each byte in pattern
  for (size_t i = 0; i < pattern.size(); ++i) positions[static_cast<uint8_t>(pattern[i])] |= 1 << i;
  const uint32_t last_position = 1 << (pattern.size() - 1);
  const uint64_t later_positions = UINT64_MAX << pattern.size();
  for (size_t code = 0; code < kSymbolCodeCount; ++code) {
    const auto [words, size] = symbols.get_symbol(code);
    const auto bytes = std::bit_cast<std::array<uint8_t, kMaximumSymbolBytes>>(words);
    uint32_t prefixes = 0;
    uint32_t earlier_prefixes = 0;
    uint64_t continued_prefixes = UINT64_MAX;
    for (size_t i = 0; i < size; ++i) {
      earlier_prefixes |= prefixes = (prefixes << 1 | 1) & positions[bytes[i]];
      continued_prefixes &= (positions[bytes[i]] | later_positions) >> (i + 1);
    }
    beginnings_[code] = (prefixes & (last_position - 1)) | ((earlier_prefixes & last_position) != 0 ? kContainsBit : 0);
    symbol_sizes_[code] = size;
    continuations_[code] = continued_prefixes | kContainsBit;
    code_sets_.containing[code / 16] |= static_cast<int>((earlier_prefixes & last_position) != 0) << code % 16;
    code_sets_.beginning[code / 16] |= static_cast<int>((prefixes & (last_position - 1)) != 0) << code % 16;
    code_sets_.continuing[code / 16] |= static_cast<int>((continued_prefixes & (last_position - 1)) != 0) << code % 16;
  }
}

// The shift-and algorithm, one symbol at a time. Bit i of prefixes means that the text so far ends with the pattern's
// first i + 1 bytes, and any higher bit than those of the proper prefixes means an occurrence.
bool SubstringScreen::contains_pattern(const SymbolCodes& codes) const {
  const uint32_t proper_prefixes = (1U << (pattern_bytes_ - 1)) - 1;
  uint32_t prefixes = 0;
  uint32_t all_prefixes = 0;
  for (size_t index = codes.begin; index < codes.end; ++index) {
    const size_t code = codes.load_code(index) & kCodeMask;
    prefixes = (prefixes & proper_prefixes & continuations_[code]) << symbol_sizes_[code] | beginnings_[code];
    all_prefixes |= prefixes;
  }
  return all_prefixes > proper_prefixes;
}

bool SubstringScreen::test_code_pair(const SymbolCodes& codes, size_t index) const {
  return (beginnings_[codes.load_code(index) & kCodeMask] & continuations_[codes.load_code(index + 1) & kCodeMask]) !=
         0;
}

[[gnu::target("avx512f,avx512bw,avx512vbmi")]] size_t SubstringScreen::skip_code_groups(
    const SymbolCodes& codes) const {
  size_t index = codes.begin / 2 * 2;
  for (; index * 3 / 2 + sizeof(__m512i) <= codes.end * 3 / 2; index += kGroupStep) {
    uint32_t candidates = find_group_candidates(code_sets_, _mm512_loadu_si512(codes.data + index * 3 / 2));
    for (; candidates != 0; candidates &= candidates - 1) {
      const size_t candidate = index + std::countr_zero(candidates);
      if (candidate >= codes.begin && test_code_pair(codes, candidate)) return candidate;
    }
  }
  return std::max(index, codes.begin);
}

[[gnu::target("avx512f,avx512bw,avx512vbmi")]] void SubstringScreen::flag_candidates(
    std::span<const SymbolCodes> strings, uint8_t* __restrict flags) const {
  for (const SymbolCodes& codes : strings) {
    uint32_t candidates = 0;
    for (size_t index = codes.begin / 2 * 2;; index += kGroupStep) {
      const size_t code_count = std::min(codes.end - index, kGroupCodeCount);
      const __mmask64 byte_mask = (uint64_t{1} << (code_count * 3 + 1) / 2) - 1;
      const __m512i bytes = _mm512_maskz_loadu_epi8(byte_mask, codes.data + index * 3 / 2);
      candidates |= find_group_candidates(code_sets_, bytes) & ((uint64_t{1} << code_count) - 1);
      if (index + code_count == codes.end) break;
    }
    *flags++ = candidates != 0;
  }
}

void SubstringScreen::test_strings(std::span<const SymbolCodes> strings, uint8_t* flags) const {
  for (const SymbolCodes& codes : strings) {
    __builtin_prefetch(codes.data + codes.begin * 3 / 2);
    __builtin_prefetch(codes.data + codes.end * 3 / 2);
  }
  if (has_fast_avx512()) {
    flag_candidates(strings, flags);
  } else {
    std::fill_n(flags, strings.size(), 1);
  }
  for (size_t i = 0; i < strings.size(); ++i) {
    if (flags[i] != 0) flags[i] = contains_pattern(strings[i]);
  }
}

size_t SubstringScreen::find_candidate(const SymbolCodes& codes) const {
  size_t index = has_fast_avx512() ? skip_code_groups(codes) : codes.begin;
  while (index < codes.end && !test_code_pair(codes, index)) ++index;
  return index;
}

}  // namespace sidedb
