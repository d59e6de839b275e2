// Memcomparable keys for values of every comparable type, for sorting and grouping in memory. Unlike those of
// types/key_encoding.h, they are not a stored format.
#pragma once

#include "types/value.h"

namespace sidedb {

// The bytewise order of the keys is that of compare_values(), and no key is a prefix of another of the same type.
void append_sort_key(std::string& key, TypeId type, const Value& value);

// The order of two numerics in their text form, in linear time.
std::weak_ordering compare_numeric_texts(std::string_view left, std::string_view right);

inline std::string build_sort_key(TypeId type, const Value& value) {
  std::string key;
  append_sort_key(key, type, value);
  return key;
}

}  // namespace sidedb
