// The varints of bytes.h, written through a pointer and without a branch per byte, for loops over many rows.
#pragma once

#include "common/bytes.h"

namespace sidedb {

constexpr size_t kMaximumVarintBytes = 10;

// Returns the end of the varint. It may overwrite all kMaximumVarintBytes at output.
inline char* write_varint(char* output, uint64_t value) {
  constexpr uint64_t kContinuationBits = 0x8080'8080'8080'8080;
  if (value < 0x80) {
    *output = static_cast<char>(value);
    return output + 1;
  }
  // Spreads the low 56 bits over 8 bytes.
  uint64_t word = (value & 0xfff'ffff) | (value << 4 & 0x0fff'ffff'0000'0000);
  word = (word & 0x3fff'0000'3fff) | (word << 2 & 0x3fff'0000'3fff'0000);
  word = (word & 0x7f'007f'007f'007f) | (word << 1 & 0x7f00'7f00'7f00'7f00);
  if (value >> 56 == 0) [[likely]] {
    const size_t size = (std::bit_width(word) + 7) / 8;
    store_fixed(output, word | kContinuationBits >> (72 - 8 * size));
    return output + size;
  }
  store_fixed(output, word | kContinuationBits);
  output[8] = static_cast<char>(value >> 56);
  output[9] = 1;
  return output + 9 + (value >> 63);
}

inline char* write_length_prefixed(char* output, std::string_view bytes) {
  output = write_varint(output, bytes.size());
  return output + bytes.copy(output, bytes.size());
}

}  // namespace sidedb
