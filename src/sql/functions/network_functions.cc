// The functions and operators of inet and cidr.
#include "sql/functions/function.h"
#include "types/network_address.h"

namespace sidedb {
namespace {

using enum TypeId;

NetworkAddress get_address(const FunctionCall& call, size_t index = 0) {
  return NetworkAddress::decode_value(call.get_string(index));
}

template <size_t kOuterIndex, bool kAllowsEqual>
Result<Value> test_network_containment(const FunctionCall& call) {
  const NetworkAddress outer = get_address(call, kOuterIndex);
  const NetworkAddress inner = get_address(call, 1 - kOuterIndex);
  return Value::make_boolean(outer.contains_network(inner) && (kAllowsEqual || outer.mask_length < inner.mask_length));
}

Result<Value> test_network_overlap(const FunctionCall& call) {
  return Value::make_boolean(get_address(call).contains_network(get_address(call, 1)) ||
                             get_address(call, 1).contains_network(get_address(call)));
}

Result<Value> format_address_host(const FunctionCall& call) {
  return Value::make_string(get_address(call).format_host());
}
Result<Value> get_mask_length(const FunctionCall& call) { return Value::make_integer(get_address(call).mask_length); }
Result<Value> get_address_family(const FunctionCall& call) {
  return Value::make_integer(get_address(call).bytes.size() == 4 ? 4 : 6);
}

template <bool kIsSet>
Result<Value> fill_address_host(const FunctionCall& call) {
  return get_address(call).fill_host_bits(kIsSet).encode_value();
}

template <bool kSelectsHost>
Result<Value> make_address_mask(const FunctionCall& call) {
  NetworkAddress mask = get_address(call);
  std::ranges::fill(mask.bytes, kSelectsHost ? '\0' : '\xff');
  mask = mask.fill_host_bits(kSelectsHost);
  mask.mask_length = mask.get_bit_count();
  return mask.encode_value();
}

Result<Value> set_mask_length(const FunctionCall& call) {
  NetworkAddress address = get_address(call);
  const int64_t length = call.get_integer(1);
  if (length < -1 || std::cmp_greater(length, address.get_bit_count()))
    return make_error(ErrorCode::kInvalidParameterValue, "invalid mask length: {}", length);
  address.mask_length = length == -1 ? address.get_bit_count() : length;
  return (call.get_result_type() == kCidr ? address.fill_host_bits(false) : address).encode_value();
}

}  // namespace

void register_network_functions(FunctionRegistry& registry) {
  for (const Function& function : {
           Function{"<<", {kInet, kInet}, kBoolean, test_network_containment<1, false>},
           {"<<=", {kInet, kInet}, kBoolean, test_network_containment<1, true>},
           {">>", {kInet, kInet}, kBoolean, test_network_containment<0, false>},
           {">>=", {kInet, kInet}, kBoolean, test_network_containment<0, true>},
           {"&&", {kInet, kInet}, kBoolean, test_network_overlap},
           {"host", {kInet}, kText, format_address_host},
           {"masklen", {kInet}, kInteger, get_mask_length},
           {"family", {kInet}, kInteger, get_address_family},
           {"network", {kInet}, kCidr, fill_address_host<false>},
           {"broadcast", {kInet}, kInet, fill_address_host<true>},
           {"netmask", {kInet}, kInet, make_address_mask<false>},
           {"hostmask", {kInet}, kInet, make_address_mask<true>},
           {"set_masklen", {kInet, kInteger}, kInet, set_mask_length},
           {"set_masklen", {kCidr, kInteger}, kCidr, set_mask_length},
       }) {
    registry.add_function(function);
  }
}

}  // namespace sidedb
