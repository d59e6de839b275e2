// The values of inet and cidr. They are encoded as the address size, the network, the mask length and the address,
// which sorts bytewise as PostgreSQL does.
#pragma once

#include "types/value.h"

namespace sidedb {

struct NetworkAddress {
  std::string bytes;  // 4 or 16
  uint8_t mask_length = 0;

  static NetworkAddress decode_value(std::string_view value);
  Value encode_value() const;

  size_t get_bit_count() const { return bytes.size() * 8; }
  // A copy whose bits after the mask are all set or all cleared.
  NetworkAddress fill_host_bits(bool is_set) const;
  // True if other is in this network, or equal to it.
  bool contains_network(const NetworkAddress& other) const;
  std::string format_host() const;
  // Without shows_full_mask, that of a single host is omitted.
  std::string format_text(bool shows_full_mask) const;
};

Status parse_network_text(TypeId type, std::string_view text, std::string& value);
Result<Value> parse_binary_network(TypeId type, std::string_view bytes);
void append_binary_network(std::string& output, TypeId type, const Value& value);

}  // namespace sidedb
