#include "types/binary_format.h"

#include "types/array_format.h"
#include "types/big_endian.h"
#include "types/enum_value.h"
#include "types/input_error.h"
#include "types/interruptible_printing.h"
#include "types/network_address.h"
#include "types/object_reference.h"
#include "types/record.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

constexpr char kJsonbVersion = 1;

// A numeric is a group count, the position of the first group, a sign, the scale and the groups, all of 16 bits. A
// group is a digit in base 10,000.
constexpr int32_t kGroupDigits = 4;
constexpr uint16_t kPositiveSign = 0x0000;
constexpr uint16_t kNegativeSign = 0x4000;
constexpr uint16_t kNanSign = 0xc000;
constexpr uint16_t kPositiveInfinitySign = 0xd000;
constexpr uint16_t kNegativeInfinitySign = 0xf000;
constexpr uint16_t kMaximumScale = 0x3fff;

Error make_binary_error(TypeId type) {
  return make_error(ErrorCode::kInvalidBinaryRepresentation, "incorrect binary data format for type {}",
                    format_type_name(type));
}

Result<Value> parse_binary_numeric(ByteReader reader) {
  const auto group_count = read_big_endian<uint16_t>(reader);
  const auto first_position = read_big_endian<int16_t>(reader);
  const auto sign = read_big_endian<uint16_t>(reader);
  const auto scale = read_big_endian<uint16_t>(reader);
  if (reader.has_failed() || reader.get_remaining().size() != group_count * sizeof(uint16_t))
    return make_binary_error(TypeId::kNumeric);
  if (sign == kNanSign) return Value::make_numeric(Numeric::make_nan());
  if (sign == kPositiveInfinitySign || sign == kNegativeInfinitySign)
    return parse_text_value(TypeId::kNumeric, "Infinity");
  if ((sign != kPositiveSign && sign != kNegativeSign) || scale > kMaximumScale)
    return make_binary_error(TypeId::kNumeric);

  std::string digits;
  while (!reader.is_at_end()) {
    const auto group = read_big_endian<uint16_t>(reader);
    if (group > 9999) return make_binary_error(TypeId::kNumeric);
    fmt::format_to(std::back_inserter(digits), "{:04}", group);
  }
  digits.resize(std::max((first_position + 1) * kGroupDigits + scale, 0), '0');
  return parse_text_value(TypeId::kNumeric, fmt::format("{}0{}e-{}", sign == kNegativeSign ? "-" : "", digits, scale));
}

void append_binary_numeric(std::string& output, const Numeric& number) {
  auto [digits, exponent] =
      InterruptiblePrinting::should_skip_number() ? DecimalDigits() : number.get_significant_digits();
  const int32_t leading_zero_count = -exponent & (kGroupDigits - 1);
  digits.insert(0, leading_zero_count, '0');
  const size_t group_count = (digits.size() + kGroupDigits - 1) / kGroupDigits;
  digits.resize(group_count * kGroupDigits, '0');
  append_big_endian<uint16_t>(output, group_count);
  append_big_endian<int16_t>(output, group_count == 0 ? 0 : (exponent + leading_zero_count) / kGroupDigits - 1);
  append_big_endian(output, number.is_nan() ? kNanSign : number.get_sign() < 0 ? kNegativeSign : kPositiveSign);
  append_big_endian<uint16_t>(output, number.get_scale());
  for (size_t i = 0; i < group_count; ++i)
    append_big_endian<uint16_t>(output, std::stoi(digits.substr(i * kGroupDigits, kGroupDigits)));
}

// bytes has the size of type.
Result<Value> parse_fixed_size_value(TypeId type, std::string_view bytes) {
  if (type == TypeId::kBoolean) return Value::make_boolean(bytes[0] != 0);
  if (type == TypeId::kUuid) return Value::make_string(std::string(bytes));
  if (type == TypeId::kInternalChar) return Value::make_string(std::string(bytes[0] == 0 ? "" : bytes));
  if (type == TypeId::kInterval) {
    return Value::make_interval({.months = load_big_endian<int32_t>(&bytes[12]),
                                 .days = load_big_endian<int32_t>(&bytes[8]),
                                 .microseconds = load_big_endian<int64_t>(bytes.data())});
  }
  const int64_t integer = bytes.size() == 2   ? load_big_endian<int16_t>(bytes.data())
                          : bytes.size() == 4 ? load_big_endian<int32_t>(bytes.data())
                                              : load_big_endian<int64_t>(bytes.data());
  if (is_integer_type(type)) return Value::make_integer(integer);
  if (is_unsigned_type(type)) return Value::make_integer(static_cast<uint32_t>(integer));
  if (is_object_reference_type(type)) return make_object_reference({static_cast<uint32_t>(integer)});
  if (type == TypeId::kTime && (integer < 0 || integer > kMicrosecondsPerDay))
    return make_error(ErrorCode::kDatetimeFieldOverflow, "time out of range");
  if (type == TypeId::kReal) return Value::make_float(std::bit_cast<float>(static_cast<int32_t>(integer)));
  if (type == TypeId::kDouble) return Value::make_float(std::bit_cast<double>(integer));
  if (type == TypeId::kDate && is_finite_date(integer) && !is_date_in_range(integer))
    return make_error(ErrorCode::kDatetimeFieldOverflow, "date out of range");
  if (is_timestamp_type(type) && is_finite_timestamp(integer)) SIDEDB_TRY(check_timestamp_range(integer));
  return Value::make_integer(integer);
}

}  // namespace

bool has_complete_binary_format(TypeId type) {
  const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
  return check_binary_format_support(type) && scalar_type != TypeId::kRecord && !is_object_reference_type(scalar_type);
}

Result<Value> parse_binary_value(TypeId type, std::string_view bytes) {
  if (const int16_t size = get_type_size(type);
      size > 0 && type != TypeId::kName && type != TypeId::kVoid && type != TypeId::kAclItem && !is_enum_type(type)) {
    if (bytes.size() != static_cast<size_t>(size)) return make_binary_error(type);
    return parse_fixed_size_value(type, bytes);
  }
  SIDEDB_TRY(check_binary_format_support(type));
  if (type == TypeId::kNumeric) return parse_binary_numeric(ByteReader(bytes));
  if (is_array_type(type)) return parse_binary_array(type, bytes);
  if (is_network_type(type)) return parse_binary_network(type, bytes);
  if (type == TypeId::kBytea) {
    SIDEDB_TRY(check_value_size(bytes.size()));
    return Value::make_string(std::string(bytes));
  }
  if (type == TypeId::kJsonb) {
    if (!bytes.starts_with(kJsonbVersion)) return make_binary_error(type);
    bytes.remove_prefix(1);
  }
  return parse_text_value(type, bytes);
}

Status check_binary_format_support(TypeId type) {
  if (is_supported_type(type) || type == TypeId::kVoid) return Ok{};
  return make_error(ErrorCode::kFeatureNotSupported, "the binary format of type {} is not supported",
                    format_type_name(type));
}

void append_binary_value(std::string& output, TypeId type, const Value& value) {
  switch (type) {
    case TypeId::kBoolean:
      return output.push_back(static_cast<char>(value.get_boolean()));
    case TypeId::kInternalChar:
      return output.push_back(value.get_string()[0]);
    case TypeId::kSmallint:
      return append_big_endian<int16_t>(output, value.get_integer());
    case TypeId::kInteger:
    case TypeId::kDate:
    case TypeId::kOid:
    case TypeId::kXid:
      return append_big_endian<int32_t>(output, value.get_integer());
    case TypeId::kBigint:
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return append_big_endian(output, value.get_integer());
    case TypeId::kReal:
      return append_big_endian(output, std::bit_cast<uint32_t>(static_cast<float>(value.get_float())));
    case TypeId::kDouble:
      return append_big_endian(output, std::bit_cast<uint64_t>(value.get_float()));
    case TypeId::kNumeric:
      return append_binary_numeric(output, value.get_numeric());
    case TypeId::kInterval:
      append_big_endian(output, value.get_interval().microseconds);
      append_big_endian(output, value.get_interval().days);
      return append_big_endian(output, value.get_interval().months);
    case TypeId::kInet:
    case TypeId::kCidr:
      return append_binary_network(output, type, value);
    case TypeId::kRecord:
      return append_binary_record(output, value);
    case TypeId::kJsonb:
      output.push_back(kJsonbVersion);
      [[fallthrough]];
    default:
      if (is_array_type(type)) return append_binary_array(output, type, value.get_string());
      if (is_object_reference_type(type)) return append_big_endian(output, get_object_reference(value).oid);
      output += is_enum_type(type) ? get_enum_label(value.get_string()) : value.get_string();
  }
}

}  // namespace sidedb
