#include "storage/scan/code_set.h"

#include <immintrin.h>

#include "storage/encoding/vectorization.h"

namespace sidedb {

[[gnu::target("avx512f,avx512bw,avx512vl")]] size_t CodeSet::test_code_groups(std::span<const uint32_t> codes,
                                                                              uint8_t* flags) const {
  constexpr __mmask16 kAllLanes = 0xffff;
  const uint32_t end_code = end_code_;
  size_t i = 0;
  for (; i + 16 <= codes.size(); i += 16) {
    const __m512i group = _mm512_loadu_si512(&codes[i]);
    const __m512i word_indexes = _mm512_maskz_srli_epi32(kAllLanes, group, 5);
    const __m512i bits = _mm512_maskz_rolv_epi32(kAllLanes, _mm512_set1_epi32(1), group);
    __m512i words = _mm512_setzero_si512();
    for (uint32_t first_code = 0; first_code < end_code; first_code += kCodesPerTable) {
      const uint32_t* const table = &words_[first_code / 32];
      const __mmask16 is_in_table = _mm512_cmplt_epu32_mask(
          _mm512_sub_epi32(group, _mm512_set1_epi32(static_cast<int>(first_code))), _mm512_set1_epi32(kCodesPerTable));
      words = _mm512_or_si512(words, _mm512_maskz_permutex2var_epi32(is_in_table, _mm512_loadu_si512(table),
                                                                     word_indexes, _mm512_loadu_si512(table + 16)));
    }
    _mm_storeu_si128(reinterpret_cast<__m128i*>(flags + i),
                     _mm_maskz_set1_epi8(_mm512_test_epi32_mask(words, bits), 1));
  }
  return i;
}

void CodeSet::test_codes(std::span<const uint32_t> codes, uint8_t* flags) const {
  for (size_t i = has_fast_avx512() ? test_code_groups(codes, flags) : 0; i < codes.size(); ++i)
    flags[i] = words_[codes[i] / 32] >> codes[i] % 32 & 1;
}

}  // namespace sidedb
