#include "storage/encoding/bit_unpacking.h"

#include <immintrin.h>

#include <array>
#include <bit>
#include <numeric>

#include "common/bytes.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

// A group's values 0 to 3 are in the first 16-byte lane, which is loaded from the group's start, and 4 to 7 in the
// second. A group of at most 8 bytes is loaded into both.
constexpr uint32_t get_second_lane_offset(uint32_t width) { return width <= 8 ? 0 : width / 2; }

struct GroupLayout {
  std::array<uint8_t, 32> byte_indexes;  // the 4 bytes that cover each value, within its lane
  std::array<uint32_t, kUnpackingGroupSize> shifts;
};

constexpr auto kGroupLayouts = [] {
  std::array<GroupLayout, kMaximumNarrowWidth + 1> layouts{};
  for (uint32_t width = 1; width <= kMaximumNarrowWidth; ++width) {
    for (uint32_t i = 0; i < kUnpackingGroupSize; ++i) {
      const uint32_t first_byte = i * width / 8 - (i < 4 ? 0 : get_second_lane_offset(width));
      for (uint32_t byte = 0; byte < 4; ++byte) layouts[width].byte_indexes[i * 4 + byte] = first_byte + byte;
      layouts[width].shifts[i] = i * width % 8;
    }
  }
  return layouts;
}();

// Returns the number of values written. The two 16-byte loads of a wide group may reach 12 bytes beyond it, so they
// are used only where 4 more values follow.
[[gnu::target("avx2")]] size_t unpack_groups(const char* data, uint32_t width, size_t count, uint32_t* output) {
  const __m256i byte_indexes = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&kGroupLayouts[width].byte_indexes));
  const __m256i shifts = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&kGroupLayouts[width].shifts));
  const __m256i mask = _mm256_set1_epi32((1 << width) - 1);
  const size_t margin = width <= 8 ? 1 : kUnpackingGroupSize + 4;
  size_t index = 0;
  for (; index + margin <= count; index += kUnpackingGroupSize, data += width) {
    const __m256i bytes =
        width <= 8 ? _mm256_set1_epi64x(load_fixed<int64_t>(data))
                   : _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(data + get_second_lane_offset(width)),
                                         reinterpret_cast<const __m128i*>(data));
    const __m256i values = _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(bytes, byte_indexes), shifts), mask);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output + index), values);
  }
  return index;
}

// Returns the number of values moved. Eight indexes that are within 16 consecutive values take two permutations.
[[gnu::target("avx2")]] size_t select_groups(uint32_t* values, const uint16_t* indexes, size_t count) {
  size_t i = 0;
  for (; i + 8 <= count; i += 8) {
    const int first = indexes[i];
    if (indexes[i + 7] - first >= 16) [[unlikely]] {
      for (size_t j = i; j < i + 8; ++j) values[j] = values[indexes[j]];
      continue;
    }
    const __m256i offsets =
        _mm256_sub_epi32(_mm256_cvtepu16_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(indexes + i))),
                         _mm256_set1_epi32(first));
    const auto* const source = reinterpret_cast<const __m256i*>(values + first);
    const __m256i low = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(source), offsets);
    const __m256i high = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(source + 1), offsets);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(values + i),
                        _mm256_blendv_epi8(low, high, _mm256_cmpgt_epi32(offsets, _mm256_set1_epi32(7))));
  }
  return i;
}

// Sixteen indexes that are within 64 consecutive values take two permutations. No load reaches beyond the last index.
[[gnu::target("avx512f")]] size_t select_wide_groups(uint32_t* values, const uint16_t* indexes, size_t count) {
  size_t i = 0;
  for (const int last = indexes[count - 1]; i + 16 <= count && indexes[i] + 63 <= last; i += 16) {
    const int first = indexes[i];
    if (indexes[i + 15] - first >= 64) [[unlikely]] {
      for (size_t j = i; j < i + 16; ++j) values[j] = values[indexes[j]];
      continue;
    }
    const __m512i offsets = _mm512_sub_epi32(
        _mm512_maskz_cvtepu16_epi32(0xffff, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(indexes + i))),
        _mm512_set1_epi32(first));
    const uint32_t* const source = values + first;
    const __m512i low = _mm512_permutex2var_epi32(_mm512_loadu_si512(source), offsets, _mm512_loadu_si512(source + 16));
    const __m512i high =
        _mm512_permutex2var_epi32(_mm512_loadu_si512(source + 32), offsets, _mm512_loadu_si512(source + 48));
    _mm512_storeu_si512(values + i,
                        _mm512_mask_blend_epi32(_mm512_test_epi32_mask(offsets, _mm512_set1_epi32(32)), low, high));
  }
  return i;
}

// Each returns the number of rows that it has read.
[[gnu::target("avx512f,avx512bw,avx512vl")]] size_t compact_groups(uint32_t* rows, const uint8_t* flags, size_t count,
                                                                   size_t& retained_count) {
  size_t i = 0;
  for (; i + 16 <= count; i += 16) {
    const __m128i group = _mm_loadu_si128(reinterpret_cast<const __m128i*>(flags + i));
    const __mmask16 mask = _mm_test_epi8_mask(group, group);
    _mm512_storeu_si512(rows + retained_count, _mm512_maskz_compress_epi32(mask, _mm512_loadu_si512(rows + i)));
    retained_count += std::popcount(mask);
  }
  return i;
}
[[gnu::target("avx512f,avx512bw,avx512vl,avx512vbmi2")]] size_t compact_groups(uint16_t* rows, const uint8_t* flags,
                                                                               size_t count, size_t& retained_count) {
  size_t i = 0;
  for (; i + 32 <= count; i += 32) {
    const __m256i group = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(flags + i));
    const __mmask32 mask = _mm256_test_epi8_mask(group, group);
    _mm512_storeu_si512(rows + retained_count, _mm512_maskz_compress_epi16(mask, _mm512_loadu_si512(rows + i)));
    retained_count += std::popcount(mask);
  }
  return i;
}

// The positions of the set bits of each byte.
constexpr auto kBitPositions = [] {
  std::array<std::array<uint16_t, 8>, 256> positions{};
  for (size_t byte = 0; byte < positions.size(); ++byte) {
    for (size_t bits = byte, count = 0; bits != 0; bits &= bits - 1) positions[byte][count++] = std::countr_zero(bits);
  }
  return positions;
}();

[[gnu::target("avx512f,avx512bw,avx512vbmi2")]] size_t list_set_bits_by_words(std::string_view bitmap,
                                                                              uint16_t* output) {
  std::array<uint16_t, 32> first_positions;
  std::iota(first_positions.begin(), first_positions.end(), 0);
  __m512i positions = _mm512_loadu_si512(first_positions.data());
  size_t count = 0;
  for (size_t offset = 0; offset < bitmap.size(); offset += sizeof(uint32_t)) {
    const auto bits = load_fixed<uint32_t>(&bitmap[offset]);
    _mm512_storeu_si512(output + count, _mm512_maskz_compress_epi16(bits, positions));
    count += std::popcount(bits);
    positions = _mm512_add_epi16(positions, _mm512_set1_epi16(first_positions.size()));
  }
  return count;
}

// Returns the number of values replaced.
[[gnu::target("avx512f")]] size_t accumulate_groups(uint32_t* values, size_t count) {
  constexpr __mmask16 kAllLanes = 0xffff;
  const __m512i zeros = _mm512_setzero_si512();
  __m512i total = zeros;
  size_t i = 0;
  for (; i + 16 <= count; i += 16) {
    __m512i sums = _mm512_loadu_si512(values + i);
    sums = _mm512_add_epi32(sums, _mm512_maskz_alignr_epi32(kAllLanes, sums, zeros, 15));
    sums = _mm512_add_epi32(sums, _mm512_maskz_alignr_epi32(kAllLanes, sums, zeros, 14));
    sums = _mm512_add_epi32(sums, _mm512_maskz_alignr_epi32(kAllLanes, sums, zeros, 12));
    sums = _mm512_add_epi32(sums, _mm512_maskz_alignr_epi32(kAllLanes, sums, zeros, 8));
    _mm512_storeu_si512(values + i, _mm512_add_epi32(sums, total));
    total = _mm512_add_epi32(total, _mm512_maskz_permutexvar_epi32(kAllLanes, _mm512_set1_epi32(15), sums));
  }
  return i;
}

}  // namespace

uint64_t accumulate_values(uint32_t* values, size_t count) {
  constexpr size_t kMinimumVectorizedCount = 64;
  size_t i = 0;
  uint64_t sum = 0;
  if (count >= kMinimumVectorizedCount && has_fast_avx512()) {
    sum = run_with_avx512([=] { return std::accumulate(values, values + count / 16 * 16, uint64_t{0}); });
    i = accumulate_groups(values, count);
  }
  for (; i < count; ++i) values[i] = sum += values[i];
  return sum;
}

size_t list_set_bits(std::string_view bitmap, uint16_t* output) {
  if (has_fast_avx512()) return list_set_bits_by_words(bitmap, output);
  size_t count = 0;
  for (size_t offset = 0; offset < bitmap.size(); ++offset) {
    const auto byte = static_cast<uint8_t>(bitmap[offset]);
    std::array<uint16_t, 8> positions = kBitPositions[byte];
    for (uint16_t& position : positions) position += offset * 8;
    std::memcpy(output + count, positions.data(), sizeof positions);
    count += std::popcount(byte);
  }
  return count;
}

template <typename Row>
size_t compact_rows(Row* rows, const uint8_t* flags, size_t count) {
  size_t retained_count = 0;
  for (size_t i = has_fast_avx512() ? compact_groups(rows, flags, count, retained_count) : 0; i < count; ++i) {
    rows[retained_count] = rows[i];
    retained_count += flags[i];
  }
  return retained_count;
}
template size_t compact_rows(uint16_t*, const uint8_t*, size_t);
template size_t compact_rows(uint32_t*, const uint8_t*, size_t);

void select_values(uint32_t* values, const uint16_t* indexes, size_t count) {
  const bool is_dense = count * 3 >= size_t{indexes[count - 1]} * 2;
  size_t i = 0;
  if (has_fast_avx512() && count * 3 >= indexes[count - 1]) {
    i = select_wide_groups(values, indexes, count);
  } else if (is_dense && __builtin_cpu_supports("avx2")) {
    i = select_groups(values, indexes, count);
  }
  for (; i < count; ++i) values[i] = values[indexes[i]];
}

// GCC's unmasked intrinsics start from an undefined vector.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#pragma GCC diagnostic ignored "-Wuninitialized"
namespace {

template <typename Output>
struct ValueScaler {
  // Each lane of words has the four bytes that cover a value, which begins at the lane's bit position modulo 8.
  [[gnu::target("avx512f,avx512dq"), gnu::always_inline]] inline void store_values(__m512i words, __m512i bits,
                                                                                   __mmask16 lanes,
                                                                                   Output* output) const {
    __m512i values = _mm512_and_si512(_mm512_srlv_epi32(words, _mm512_and_si512(bits, _mm512_set1_epi32(7))),
                                      _mm512_set1_epi32((1 << width) - 1));
    if constexpr (sizeof(Output) == sizeof(uint32_t)) {
      if (divisor != 1) values = _mm512_mullo_epi32(values, _mm512_set1_epi32(static_cast<int>(divisor)));
      _mm512_mask_storeu_epi32(output, lanes, _mm512_add_epi32(values, _mm512_set1_epi32(static_cast<int>(base))));
    } else {
      __m512i halves[] = {_mm512_cvtepu32_epi64(_mm512_castsi512_si256(values)),
                          _mm512_cvtepu32_epi64(_mm512_extracti64x4_epi64(values, 1))};
#pragma GCC unroll 2
      for (size_t half = 0; half < 2; ++half) {
        if (divisor != 1)
          halves[half] = _mm512_mullo_epi64(halves[half], _mm512_set1_epi64(static_cast<int64_t>(divisor)));
        _mm512_mask_storeu_epi64(output + 8 * half, lanes >> 8 * half,
                                 _mm512_add_epi64(halves[half], _mm512_set1_epi64(static_cast<int64_t>(base))));
      }
    }
  }

  uint32_t width;
  uint64_t base;
  uint64_t divisor;
};

}  // namespace

// Sixteen values take one byte permutation if they lie within 128 bytes, and a gather otherwise.
template <typename Output>
[[gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,bmi2")]] void unpack_scaled_values(
    const char* data, uint32_t width, const uint16_t* indexes, size_t count, uint64_t base, uint64_t divisor,
    Output* output) {
  constexpr size_t kLaneCount = 16;
  constexpr __mmask16 kAllLanes = 0xffff;
  constexpr size_t kVectorBytes = sizeof(__m512i);
  const size_t size_bytes = ((indexes == nullptr ? count : indexes[count - 1] + size_t{1}) * width + 7) / 8;
  const __m512i widths = _mm512_set1_epi32(static_cast<int>(width));
  const __m512i first_bytes = _mm512_set4_epi32(0x0c0c0c0c, 0x08080808, 0x04040404, 0);
  const __m512i byte_offsets = _mm512_set1_epi32(0x03020100);
  const __m512i dense_bits =
      _mm512_mullo_epi32(_mm512_set_epi32(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0), widths);
  const __m512i dense_bytes =
      _mm512_add_epi32(_mm512_shuffle_epi8(_mm512_srli_epi32(dense_bits, 3), first_bytes), byte_offsets);
  const ValueScaler<Output> scaler{width, base, divisor};
  // Masked loads and stores are slow, so only the last groups use them.
  size_t i = 0;
  if (indexes == nullptr) {
    for (size_t offset = 0; i + kLaneCount <= count && offset + kVectorBytes <= size_bytes;
         i += kLaneCount, offset += kLaneCount * width / 8) {
      scaler.store_values(_mm512_permutexvar_epi8(dense_bytes, _mm512_loadu_si512(data + offset)), dense_bits,
                          kAllLanes, output + i);
    }
  } else {
    for (; i + kLaneCount <= count; i += kLaneCount) {
      const size_t offset = indexes[i] * width / 8;
      if (offset + 2 * kVectorBytes > size_bytes) break;
      const __m512i bits = _mm512_madd_epi16(
          _mm512_cvtepu16_epi32(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(indexes + i))), widths);
      const __m512i bytes = _mm512_srli_epi32(bits, 3);
      __m512i words;
      if (indexes[i + kLaneCount - 1] * width / 8 + sizeof(uint32_t) <= offset + 2 * kVectorBytes) {
        const __m512i relative_bytes = _mm512_sub_epi32(bytes, _mm512_set1_epi32(static_cast<int>(offset)));
        words =
            _mm512_permutex2var_epi8(_mm512_loadu_si512(data + offset),
                                     _mm512_add_epi32(_mm512_shuffle_epi8(relative_bytes, first_bytes), byte_offsets),
                                     _mm512_loadu_si512(data + offset + kVectorBytes));
      } else {
        words = _mm512_i32gather_epi32(bytes, data, 1);
      }
      scaler.store_values(words, bits, kAllLanes, output + i);
    }
  }
  for (; i < count; i += kLaneCount) {
    const size_t lane_count = std::min(kLaneCount, count - i);
    const __mmask16 lanes = _bzhi_u32(UINT32_MAX, lane_count);
    const size_t offset = (indexes == nullptr ? i : indexes[i]) * width / 8;
    const size_t remaining_bytes = std::min(size_bytes - offset, 2 * kVectorBytes);
    const __m512i low = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, remaining_bytes), data + offset);
    __m512i bits = dense_bits;
    __m512i words;
    if (indexes == nullptr) {
      words = _mm512_permutexvar_epi8(dense_bytes, low);
    } else {
      bits = _mm512_madd_epi16(_mm512_cvtepu16_epi32(_mm256_maskz_loadu_epi16(lanes, indexes + i)), widths);
      const __m512i bytes = _mm512_srli_epi32(bits, 3);
      if (indexes[i + lane_count - 1] * width / 8 + sizeof(uint32_t) <= offset + 2 * kVectorBytes) {
        const __mmask64 high_mask = _bzhi_u64(UINT64_MAX, std::max(remaining_bytes, kVectorBytes) - kVectorBytes);
        const __m512i relative_bytes = _mm512_sub_epi32(bytes, _mm512_set1_epi32(static_cast<int>(offset)));
        words = _mm512_permutex2var_epi8(
            low, _mm512_add_epi32(_mm512_shuffle_epi8(relative_bytes, first_bytes), byte_offsets),
            _mm512_maskz_loadu_epi8(high_mask, data + offset + kVectorBytes));
      } else {
        words = _mm512_mask_i32gather_epi32(low, lanes, bytes, data, 1);
      }
    }
    scaler.store_values(words, bits, lanes, output + i);
  }
}
#pragma GCC diagnostic pop
template void unpack_scaled_values(const char*, uint32_t, const uint16_t*, size_t, uint64_t, uint64_t, uint32_t*);
template void unpack_scaled_values(const char*, uint32_t, const uint16_t*, size_t, uint64_t, uint64_t, int64_t*);

void unpack_narrow_values(const char* data, uint32_t width, size_t count, uint32_t* output) {
  size_t index = __builtin_cpu_supports("avx2") ? unpack_groups(data, width, count, output) : 0;
  for (; index < count; ++index) {
    output[index] = load_fixed<uint32_t>(data + index * width / 8) >> index * width % 8 & ((1u << width) - 1);
  }
}

}  // namespace sidedb
