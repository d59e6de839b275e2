#include "storage/scan/substring_screen.h"

#include <immintrin.h>

#include <numeric>

#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

constexpr uint32_t kContainsBit = 1 << 15;
constexpr size_t kCodeMask = kSymbolCodeCount - 1;
constexpr size_t kGroupCodeCount = 32;
constexpr size_t kPairBytes = 2 * kSymbolCodeBits / 8;
constexpr size_t kPackedStringCount = 256;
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

// The codes that bytes starts with.
[[gnu::target("avx512f,avx512bw,avx512vbmi"), gnu::always_inline]] inline __m512i unpack_group(__m512i bytes) {
  constexpr __mmask64 kAllBytes = UINT64_MAX;
  return _mm512_srlv_epi16(_mm512_maskz_permutexvar_epi8(kAllBytes, _mm512_loadu_si512(kCodeByteIndexes.data()), bytes),
                           _mm512_set1_epi32(4 << 16));
}

// Bit i is set if an occurrence may begin at code i of the group that bytes starts with.
[[gnu::target("avx512f,avx512bw,avx512vbmi"), gnu::always_inline]] inline uint32_t find_group_candidates(
    const SubstringScreen::CodeSets& sets, __m512i bytes) {
  const __m512i group = unpack_group(bytes);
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

// Most strings have far fewer codes than a group, so their pairs of codes are first copied next to each other. The
// neighbours of a string's codes can only add candidates.
[[gnu::target("avx512f,avx512bw,avx512vbmi,bmi2")]] void SubstringScreen::flag_candidates(
    std::span<const SymbolCodes> strings, uint8_t* __restrict flags) const {
  constexpr size_t kMaximumPairCount = sizeof(__m512i) / kPairBytes;
  constexpr size_t kMaximumGroupCount = kPackedStringCount * 2 * kMaximumPairCount / kGroupCodeCount + 1;
  char bytes[kPackedStringCount * kMaximumPairCount * kPairBytes + 2 * sizeof(__m512i)];
  uint32_t first_codes[kPackedStringCount];
  size_t pair_count = 0;
  for (size_t i = 0; i < strings.size(); ++i) {
    const SymbolCodes codes = strings[i];
    const size_t count = std::min((codes.end + 1) / 2 - codes.begin / 2, kMaximumPairCount);
    _mm512_storeu_si512(
        bytes + pair_count * kPairBytes,
        _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, count * kPairBytes), codes.data + codes.begin / 2 * kPairBytes));
    first_codes[i] = 2 * pair_count + codes.begin % 2;
    pair_count += count;
  }
  _mm512_storeu_si512(bytes + pair_count * kPairBytes, _mm512_setzero_si512());

  // A bit for each code, and padding for the loads below.
  uint32_t containing[kMaximumGroupCount + 2];
  uint32_t beginning[kMaximumGroupCount + 2];
  uint32_t continuing[kMaximumGroupCount + 2];
  const size_t group_count = 2 * pair_count / kGroupCodeCount + 1;
  for (size_t index = 0; index < group_count; ++index) {
    const __m512i group = unpack_group(_mm512_loadu_si512(bytes + index * kGroupCodeCount / 2 * kPairBytes));
    containing[index] = find_codes(code_sets_.containing.data(), group);
    beginning[index] = find_codes(code_sets_.beginning.data(), group);
    continuing[index] = find_codes(code_sets_.continuing.data(), group);
  }
  containing[group_count] = containing[group_count + 1] = continuing[group_count] = 0;
  for (size_t index = 0; index < group_count; ++index)
    containing[index] |= beginning[index] & (continuing[index] >> 1 | continuing[index + 1] << 31);

  for (size_t i = 0; i < strings.size(); ++i) {
    const size_t code_count = strings[i].end - strings[i].begin;
    const auto candidates = load_fixed<uint64_t>(reinterpret_cast<const char*>(containing) + first_codes[i] / 8);
    const bool is_truncated = code_count >= 2 * kMaximumPairCount;
    flags[i] = static_cast<int>(is_truncated) | (_bzhi_u64(candidates >> first_codes[i] % 8, code_count) != 0);
  }
}

void SubstringScreen::test_strings(std::span<const SymbolCodes> strings, uint8_t* flags) const {
  for (const SymbolCodes& codes : strings) {
    __builtin_prefetch(codes.data + codes.begin * 3 / 2);
    __builtin_prefetch(codes.data + codes.end * 3 / 2);
  }
  for (; !strings.empty(); strings = strings.subspan(std::min(strings.size(), kPackedStringCount))) {
    const std::span part = strings.first(std::min(strings.size(), kPackedStringCount));
    if (has_fast_avx512()) {
      flag_candidates(part, flags);
    } else {
      std::fill_n(flags, part.size(), 1);
    }
    uint16_t candidates[kPackedStringCount];
    std::iota(candidates, candidates + part.size(), 0);
    for (const uint16_t i : std::span(candidates, compact_rows(candidates, flags, part.size())))
      flags[i] = contains_pattern(part[i]);
    flags += part.size();
  }
}

size_t SubstringScreen::find_candidate(const SymbolCodes& codes) const {
  size_t index = has_fast_avx512() ? skip_code_groups(codes) : codes.begin;
  while (index < codes.end && !test_code_pair(codes, index)) ++index;
  return index;
}

}  // namespace sidedb
