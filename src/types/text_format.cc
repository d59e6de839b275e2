#include "types/text_format.h"

#include "types/datetime_text.h"
#include "types/input_error.h"
#include "types/jsonb.h"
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

}  // namespace

Status parse_string_value(TypeId type, std::string_view text, std::string& bytes) {
  if (type == TypeId::kUuid) return parse_uuid(text, bytes);
  if (type == TypeId::kJsonb) return canonicalize_jsonb(text, bytes);
  SIDEDB_TRY(validate_utf8(text));
  if (type == TypeId::kBytea) return parse_bytea(text, bytes);
  SIDEDB_TRY(check_value_size(text.size()));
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
  std::string bytes;
  SIDEDB_TRY(parse_string_value(type, text, bytes));
  return Value::make_string(std::move(bytes));
}

void append_text_value(std::string& output, TypeId type, const Value& value, const TextOptions& options) {
  if (is_integer_type(type)) {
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
      return append_interval(output, value.get_interval());
    case TypeId::kUuid:
      return append_uuid(output, value.get_string());
    case TypeId::kBytea:
      return append_bytea(output, value.get_string());
    default:
      output += value.get_string();
  }
}

std::string format_value(TypeId type, const Value& value, const TextOptions& options) {
  if (value.is_null()) return "null";
  std::string text;
  append_text_value(text, type, value, options);
  return text;
}

}  // namespace sidedb
