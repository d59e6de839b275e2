#include "types/text_format.h"

#include "types/array_format.h"
#include "types/datetime_text.h"
#include "types/enum_value.h"
#include "types/input_error.h"
#include "types/jsonb.h"
#include "types/network_address.h"
#include "types/object_reference.h"
#include "types/record.h"
#include "types/scalar_text.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

template <typename T, typename Parameter>
Result<Value> make_value(Result<T> result, Value (*make)(Parameter)) {
  if (!result) return result.get_error();
  return make(*std::move(result));
}

// The longest prefix of whole characters that fits a name, which ends with a NUL in PostgreSQL.
std::string_view truncate_name(std::string_view text) {
  const size_t limit_bytes = get_type_size(TypeId::kName) - 1;
  std::string_view prefix = get_character_prefix(text, limit_bytes);
  while (prefix.size() > limit_bytes) prefix = get_character_prefix(prefix, count_characters(prefix) - 1);
  return prefix;
}

// A negative integer wraps around.
Result<int64_t> parse_unsigned_integer(TypeId type, std::string_view text) {
  const Result<int64_t> integer = parse_integer(TypeId::kBigint, text);
  if (integer.has_error(ErrorCode::kInvalidTextRepresentation)) return make_input_syntax_error(type, text);
  if (integer && (std::in_range<uint32_t>(*integer) || std::in_range<int32_t>(*integer)))
    return static_cast<uint32_t>(*integer);
  return make_input_error(ErrorCode::kNumericValueOutOfRange,
                          "value \"{}\" is out of range for type " + format_type_name(type), text);
}

Result<Value> parse_object_reference(std::string_view text) {
  SIDEDB_TRY(validate_utf8(text));
  if (text.empty()) return Error{ErrorCode::kInvalidName, "invalid name syntax"};
  if (text == "-") return make_object_reference({});
  if (!std::ranges::all_of(text, is_decimal_digit)) return make_object_reference({.name = text});
  SIDEDB_ASSIGN(const int64_t oid, parse_unsigned_integer(TypeId::kOid, text));
  return make_object_reference({static_cast<uint32_t>(oid)});
}

void append_object_reference(std::string& output, const ObjectReference& reference) {
  output += reference.name;
  if (reference.name.empty()) output += reference.oid == 0 ? "-" : std::to_string(reference.oid);
}

// The first byte of text, or the one that an octal escape denotes. NUL is the empty string.
void parse_internal_char(std::string_view text, std::string& bytes) {
  const bool is_escape = text.size() == 4 && text[0] == '\\' && is_decimal_digit(text[1]) && parse_bytea(text, bytes);
  if (!is_escape) bytes = text.substr(0, 1);
  std::erase(bytes, '\0');
}

void append_internal_char(std::string& output, std::string_view bytes) {
  if (bytes.empty() || absl::ascii_isascii(bytes[0])) {
    output += bytes;
  } else {
    output += fmt::format("\\{:o}", static_cast<uint8_t>(bytes[0]));
  }
}

}  // namespace

Status parse_string_value(TypeId type, std::string_view text, std::string& bytes) {
  if (type == TypeId::kUuid) return parse_uuid(text, bytes);
  if (is_network_type(type)) return parse_network_text(type, text, bytes);
  if (type == TypeId::kJsonb) return canonicalize_jsonb(text, bytes);
  SIDEDB_TRY(validate_utf8(text));
  if (type == TypeId::kBytea) return parse_bytea(text, bytes);
  SIDEDB_TRY(check_value_size(text.size()));
  if (type == TypeId::kJson) SIDEDB_TRY(validate_json(text));
  if (is_enum_type(type)) {
    bytes = make_unresolved_enum(text);
    return Ok{};
  }
  if (type == TypeId::kInternalChar) {
    parse_internal_char(text, bytes);
    return Ok{};
  }
  bytes = type == TypeId::kName ? truncate_name(text) : type == TypeId::kVoid ? "" : text;
  return Ok{};
}

Result<Value> parse_text_value(TypeId type, std::string_view text, TimeZone time_zone) {
  if (is_integer_type(type)) return make_value(parse_integer(type, text), Value::make_integer);
  if (is_datetime_type(type)) return make_value(parse_datetime(type, text, time_zone), Value::make_integer);
  if (is_float_type(type)) return make_value(parse_float(type, text), Value::make_float);
  if (type == TypeId::kBoolean) return make_value(parse_boolean(text), Value::make_boolean);
  if (type == TypeId::kNumeric) return make_value(Numeric::parse_text(text), Value::make_numeric);
  if (type == TypeId::kInterval) return make_value(parse_interval(text), Value::make_interval);
  if (type == TypeId::kTime) return make_value(parse_time(text), Value::make_integer);
  if (is_unsigned_type(type)) return make_value(parse_unsigned_integer(type, text), Value::make_integer);
  if (is_object_reference_type(type)) return parse_object_reference(text);
  if (type == TypeId::kRecord || type == TypeId::kAclItem)
    return make_error(ErrorCode::kFeatureNotSupported, "input of type {} is not supported", format_type_name(type));
  if (is_array_type(type)) return parse_text_array(type, text, time_zone);
  std::string bytes;
  SIDEDB_TRY(parse_string_value(type, text, bytes));
  return Value::make_string(std::move(bytes));
}

void append_text_value(std::string& output, TypeId type, const Value& value, const TextOptions& options) {
  if (is_integer_type(type) || is_unsigned_type(type)) {
    const fmt::format_int digits(value.get_integer());
    output.append(digits.data(), digits.size());
    return;
  }
  if (is_datetime_type(type)) return append_datetime(output, type, value.get_integer(), options.time_zone);
  if (is_float_type(type)) return append_float(output, type, value.get_float(), options.extra_float_digits);
  switch (type) {
    case TypeId::kBoolean:
      return output.push_back(value.get_boolean() ? 't' : 'f');
    case TypeId::kNumeric:
      return value.get_numeric().append_text(output);
    case TypeId::kInterval:
      return (options.has_iso_intervals ? append_iso_interval : append_interval)(output, value.get_interval());
    case TypeId::kUuid:
      return append_uuid(output, value.get_string());
    case TypeId::kInet:
    case TypeId::kCidr:
      output += NetworkAddress::decode_value(value.get_string()).format_text(type == TypeId::kCidr);
      return;
    case TypeId::kBytea:
      return append_bytea(output, value.get_string());
    case TypeId::kRecord:
      return append_text_record(output, value, options);
    case TypeId::kTime:
      return append_clock_time(output, value.get_integer());
    case TypeId::kInternalChar:
      return append_internal_char(output, value.get_string());
    default:
      if (is_array_type(type)) return append_text_array(output, type, value.get_string(), options);
      if (is_object_reference_type(type)) return append_object_reference(output, get_object_reference(value));
      output += is_enum_type(type) ? get_enum_label(value.get_string()) : value.get_string();
  }
}

std::string format_value(TypeId type, const Value& value, const TextOptions& options) {
  if (value.is_null()) return "null";
  std::string text;
  append_text_value(text, type, value, options);
  return text;
}

}  // namespace sidedb
