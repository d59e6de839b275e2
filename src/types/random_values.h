// The results of random() and gen_random_uuid() for given random bits.
#pragma once

#include "common/bytes.h"
#include "types/value.h"

namespace sidedb {

inline Value make_random_fraction(uint64_t bits) {
  return Value::make_float(static_cast<double>(bits >> 11) * 0x1p-53);
}

inline Value make_random_uuid(uint64_t first_bits, uint64_t second_bits) {
  std::string bytes;
  append_fixed(bytes, first_bits);
  append_fixed(bytes, second_bits);
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | 0x40);  // version 4
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);  // the variant of RFC 4122
  return Value::make_string(std::move(bytes));
}

}  // namespace sidedb
