// Memcomparable keys: bytewise order equals SQL order, and equal values have equal keys. It is a stored format.
//
// A key is a concatenation of parts, and no part is a prefix of another of the same format. A part is:
//
//   NULL marker, if nullable   0x01 before a value; 0x02 alone for NULL, or 0x00 if it is the smallest
//   kInteger cells             8 bytes, big-endian, with the sign bit flipped; floats become ordered integers first
//   uuid                       16 bytes
//   strings and bytea          the bytes with 0x00 escaped as 0x00 0xff, then 0x00 0x01; char without trailing spaces
//   other numerics             a sign class, the decimal exponent, the significant digits and a terminator
//
// A descending part has every bit inverted, so by default NULL sorts last ascending and first descending.
#pragma once

#include "types/cell.h"

namespace sidedb {

// The limit of a primary key, and of the index columns of an index entry.
constexpr size_t kMaximumKeyBytes = 2704;

struct KeyPartFormat {
  SqlType type;
  bool is_nullable = false;
  bool is_descending = false;
  bool is_null_smallest = false;

  bool is_null_first() const { return is_descending != is_null_smallest; }
};

// False for json, jsonb, interval, xid and arrays.
bool is_key_type(TypeId type);

// cell is NULL (or absent) only if format.is_nullable.
void append_key_part(std::string& key, const KeyPartFormat& format, const Cell& cell);
// The same for an ascending numeric part that is not nullable.
void append_numeric_key(std::string& key, const Numeric& number);

// The size of the part at the start of key, or nullopt if key ends within it.
std::optional<size_t> get_key_part_size(std::string_view key, const KeyPartFormat& format);
// Consumes the part at the start of key. The result equals the encoded value, but may have another scale or sign of
// zero. kDataCorrupted if the part is malformed.
Result<Value> read_key_part(std::string_view& key, const KeyPartFormat& format);

}  // namespace sidedb
