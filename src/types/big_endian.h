// Big-endian integers, as in keys and in the PostgreSQL protocol.
#pragma once

#include <boost/endian/conversion.hpp>

#include "common/bytes.h"

namespace sidedb {

template <typename T>
void store_big_endian(void* destination, T value) {
  store_fixed(destination, boost::endian::native_to_big(value));
}

template <typename T>
void append_big_endian(std::string& output, T value) {
  append_fixed(output, boost::endian::native_to_big(value));
}

template <typename T>
T load_big_endian(const void* source) {
  return boost::endian::big_to_native(load_fixed<T>(source));
}

template <typename T>
T read_big_endian(ByteReader& reader) {
  return boost::endian::big_to_native(reader.read_fixed<T>());
}

}  // namespace sidedb
