#include "types/network_address.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>

#include "types/input_error.h"
#include "types/text_cursor.h"

namespace sidedb {
namespace {

constexpr size_t kIpv4Bytes = 4;
constexpr size_t kIpv6Bytes = 16;
// In the binary format.
constexpr char kIpv4Family = 2;
constexpr char kIpv6Family = 3;

std::optional<uint8_t> parse_address_number(std::string_view text, uint32_t maximum) {
  uint32_t number = 0;
  if (!std::ranges::all_of(text, is_decimal_digit) || !absl::SimpleAtoi(text, &number) || number > maximum)
    return std::nullopt;
  return number;
}

// The mask of a cidr without one is that of its class, but includes all the octets that are written.
uint8_t get_class_mask_length(std::string_view octets) {
  const auto first = static_cast<uint8_t>(octets[0]);
  const size_t length = std::max<size_t>(first >= 240   ? 32
                                         : first >= 224 ? 8
                                         : first >= 192 ? 24
                                         : first >= 128 ? 16
                                                        : 8,
                                         octets.size() * 8);
  return length == 8 && first == 224 ? 4 : length;
}

std::optional<NetworkAddress> parse_address(TypeId type, std::string_view text) {
  const size_t slash = text.find('/');
  const std::string host(text.substr(0, slash));
  NetworkAddress address;
  if (host.find(':') != std::string::npos) {
    address = {std::string(kIpv6Bytes, '\0'), kIpv6Bytes * 8};
    if (host.find('\0') != std::string::npos || inet_pton(AF_INET6, host.c_str(), address.bytes.data()) != 1)
      return std::nullopt;
  } else {
    for (const std::string_view part : absl::StrSplit(host, '.')) {
      const std::optional<uint8_t> octet = parse_address_number(part, UINT8_MAX);
      if (!octet || address.bytes.size() == kIpv4Bytes) return std::nullopt;
      address.bytes += static_cast<char>(*octet);
    }
    address.mask_length = type == TypeId::kCidr ? get_class_mask_length(address.bytes) : kIpv4Bytes * 8;
  }
  const size_t written_size = address.bytes.size();
  address.bytes.resize(std::max(written_size, kIpv4Bytes));
  if (slash != std::string_view::npos) {
    const std::optional<uint8_t> length = parse_address_number(text.substr(slash + 1), address.get_bit_count());
    if (!length) return std::nullopt;
    address.mask_length = *length;
  }
  if (type == TypeId::kInet && address.mask_length / 8 > written_size) return std::nullopt;
  return address;
}

bool has_host_bits(const NetworkAddress& address) { return address.fill_host_bits(false).bytes != address.bytes; }

}  // namespace

NetworkAddress NetworkAddress::decode_value(std::string_view value) {
  const size_t size = static_cast<uint8_t>(value[0]);
  return {std::string(value.substr(size + 2)), static_cast<uint8_t>(value[size + 1])};
}

Value NetworkAddress::encode_value() const {
  return Value::make_string(static_cast<char>(bytes.size()) + fill_host_bits(false).bytes +
                            static_cast<char>(mask_length) + bytes);
}

NetworkAddress NetworkAddress::fill_host_bits(bool is_set) const {
  NetworkAddress result = *this;
  for (size_t i = mask_length / 8; i < bytes.size(); ++i) {
    const int host_bits = i == mask_length / 8U ? 0xff >> (mask_length % 8) : 0xff;
    result.bytes[i] = static_cast<char>(is_set ? bytes[i] | host_bits : bytes[i] & ~host_bits);
  }
  return result;
}

bool NetworkAddress::contains_network(const NetworkAddress& other) const {
  return mask_length <= other.mask_length &&
         fill_host_bits(false).bytes == NetworkAddress{other.bytes, mask_length}.fill_host_bits(false).bytes;
}

std::string NetworkAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(bytes.size() == kIpv4Bytes ? AF_INET : AF_INET6, bytes.data(), text.data(), text.size());
}

std::string NetworkAddress::format_text(bool shows_full_mask) const {
  return shows_full_mask || mask_length != get_bit_count() ? fmt::format("{}/{}", format_host(), mask_length)
                                                           : format_host();
}

Status parse_network_text(TypeId type, std::string_view text, std::string& value) {
  const std::optional<NetworkAddress> address = parse_address(type, text);
  if (!address) return make_input_syntax_error(type, text);
  if (type == TypeId::kCidr && has_host_bits(*address))
    return Error{ErrorCode::kInvalidTextRepresentation, fmt::format("invalid cidr value: \"{}\"", text),
                 "Value has bits set to right of mask."};
  value = address->encode_value().get_string();
  return Ok{};
}

Result<Value> parse_binary_network(TypeId type, std::string_view bytes) {
  constexpr size_t kHeaderBytes = 4;  // the family, the mask length, whether it is a cidr, and the size
  const size_t size = bytes.starts_with(kIpv4Family) ? kIpv4Bytes : bytes.starts_with(kIpv6Family) ? kIpv6Bytes : 0;
  if (size != 0 && bytes.size() == kHeaderBytes + size && static_cast<size_t>(bytes[3]) == size) {
    const NetworkAddress address{std::string(bytes.substr(kHeaderBytes)), static_cast<uint8_t>(bytes[1])};
    if (address.mask_length <= address.get_bit_count() && (type == TypeId::kInet || !has_host_bits(address)))
      return address.encode_value();
  }
  return make_error(ErrorCode::kInvalidBinaryRepresentation, "incorrect binary data format for type {}",
                    format_type_name(type));
}

void append_binary_network(std::string& output, TypeId type, const Value& value) {
  const NetworkAddress address = NetworkAddress::decode_value(value.get_string());
  output += {address.bytes.size() == kIpv4Bytes ? kIpv4Family : kIpv6Family, static_cast<char>(address.mask_length),
             static_cast<char>(type == TypeId::kCidr), static_cast<char>(address.bytes.size())};
  output += address.bytes;
}

}  // namespace sidedb
