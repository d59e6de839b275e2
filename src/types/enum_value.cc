#include "types/enum_value.h"

#include <absl/strings/str_split.h>

#include "types/array.h"

namespace sidedb {
namespace {

// A key is a fraction with these digits, which are above the space. None ends with the lowest, so there is always a
// key below it.
constexpr char kLowestDigit = '!';
constexpr char kHighestDigit = '~';
// It precedes each value in a definition, and is not part of UTF-8.
constexpr char kValueSeparator = '\xff';

}  // namespace

std::string make_enum_sort_key(std::string_view lower_key, std::string_view upper_key) {
  // Appending counts in two digits, so that the keys of a long list stay short.
  if (upper_key.empty() && lower_key.empty()) return {kLowestDigit + 1, kLowestDigit + 1};
  if (upper_key.empty() && lower_key.size() >= 2 && lower_key[1] < kHighestDigit)
    return {lower_key[0], static_cast<char>(lower_key[1] + 1)};
  if (upper_key.empty() && lower_key[0] < kHighestDigit) return {static_cast<char>(lower_key[0] + 1), kLowestDigit + 1};
  std::string key;
  for (size_t i = 0;; ++i) {
    const int lower = i < lower_key.size() ? static_cast<uint8_t>(lower_key[i]) : kLowestDigit;
    const int upper = i < upper_key.size() ? static_cast<uint8_t>(upper_key[i]) : kHighestDigit + 1;
    key += static_cast<char>((lower + upper) / 2);
    if (upper - lower > 1) return key;
    if (lower != upper) upper_key = {};
  }
}

void append_enum_label(std::string& definition, std::string_view label, std::string_view sort_key) {
  definition.append(1, kValueSeparator).append(sort_key).append(" ").append(label);
}

std::vector<std::string_view> list_enum_values(std::string_view definition) {
  std::vector<std::string_view> values = absl::StrSplit(definition, kValueSeparator);
  values.erase(values.begin());
  return values;
}

Result<std::string_view> resolve_enum_bytes(std::string_view definition, std::string_view value) {
  const std::string_view label = get_enum_label(value);
  const std::string_view key_prefix = value.substr(0, value.size() - label.size());
  const size_t name_size = definition.find(kValueSeparator);
  for (size_t offset = name_size; offset != std::string_view::npos;) {
    const size_t begin = offset + 1;
    offset = definition.find(kValueSeparator, begin);
    const std::string_view candidate = definition.substr(begin, offset - begin);
    if (key_prefix.size() > 1 ? candidate.starts_with(key_prefix) : get_enum_label(candidate) == label)
      return candidate;
  }
  return make_error(ErrorCode::kInvalidTextRepresentation, "invalid input value for enum {}: \"{:.200}\"",
                    definition.substr(0, name_size), label);
}

Result<Value> resolve_enum_value(std::string_view definition, TypeId type, const Value& value) {
  const auto resolve_element = [&](const Value& element) -> Result<Value> {
    SIDEDB_ASSIGN(const std::string_view bytes, resolve_enum_bytes(definition, element.get_string()));
    return Value::make_string(std::string(bytes));
  };
  if (value.is_null()) return value;
  if (is_enum_type(type)) return resolve_element(value);
  return transform_array(get_element_type(type), get_element_type(type), value.get_string(), resolve_element);
}

}  // namespace sidedb
