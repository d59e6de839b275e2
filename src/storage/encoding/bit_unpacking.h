// Unpacks narrow bit-packed integers, with AVX2 where the processor has it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace sidedb {

// One unaligned 4-byte load covers a value of this width.
constexpr uint32_t kMaximumNarrowWidth = 25;
constexpr size_t kUnpackingGroupSize = 8;  // values that end at a byte boundary, whatever their width is

// data holds at least count values of 1 to kMaximumNarrowWidth bits, followed by 8 readable bytes. output has room for
// count, rounded up to a multiple of kUnpackingGroupSize.
void unpack_narrow_values(const char* data, uint32_t width, size_t count, uint32_t* output);

constexpr size_t kSelectionPadding = 16;

// Moves values[indexes[i]] to values[i]. indexes strictly ascends, and is not empty. kSelectionPadding values after the
// last selected one must be readable.
void select_values(uint32_t* values, const uint16_t* indexes, size_t count);

// Replaces each value with the sum of the values up to it, modulo 2^32. Returns the exact sum of all.
uint64_t accumulate_values(uint32_t* values, size_t count);

// Writes the positions of the set bits, and returns their count. bitmap has a multiple of 8 bytes, and output has room
// for a position per bit.
size_t list_set_bits(std::string_view bitmap, uint16_t* output);

// Moves the rows whose flag is 1, not 0, to the front, and returns their count. Row is uint16_t or uint32_t.
template <typename Row>
size_t compact_rows(Row* rows, const uint8_t* flags, size_t count);

// Writes base + divisor * value, truncated to Output, for each of count packed values: those at the ascending indexes,
// or the first ones if indexes is null. It requires has_fast_avx512(), a count above 0, a width from 1 to
// kMaximumNarrowWidth, and 8 readable bytes after the last value. Output is uint32_t or int64_t.
template <typename Output>
[[gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,bmi2")]] void unpack_scaled_values(
    const char* data, uint32_t width, const uint16_t* indexes, size_t count, uint64_t base, uint64_t divisor,
    Output* output);

}  // namespace sidedb
