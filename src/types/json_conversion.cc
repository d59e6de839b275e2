#include "types/json_conversion.h"

#include "types/array_format.h"
#include "types/json_text.h"
#include "types/record.h"

namespace sidedb {
namespace {

// From "2024-01-31 12:00:00+01" to "2024-01-31T12:00:00+01:00".
void convert_to_iso_8601(std::string& timestamp) {
  const size_t time_offset = timestamp.find(' ');
  if (time_offset == std::string::npos) return;
  timestamp[time_offset] = 'T';
  const size_t zone_offset = timestamp.find_first_of("+-", time_offset);
  if (zone_offset != std::string::npos && timestamp[zone_offset + 3] != ':') timestamp.insert(zone_offset + 3, ":00");
}

}  // namespace

void append_json_value(std::string& output, TypeId type, const Value& value, const TextOptions& options) {
  if (value.is_null()) {
    output += "null";
  } else if (type == TypeId::kBoolean) {
    output += value.get_boolean() ? "true" : "false";
  } else if (is_json_type(type)) {
    output += value.get_string();
  } else if (is_string_type(type)) {
    append_json_string(output, value.get_string());
  } else if (type == TypeId::kRecord) {
    output += '{';
    std::string_view separator;
    for (const RecordField& field : list_record_fields(value)) {
      append_json_string(output.append(std::exchange(separator, ",")), field.name);
      append_json_value(output.append(":"), field.type, field.value, options);
    }
    output += '}';
  } else if (const TypeId element_type = get_element_type(type); element_type != TypeId::kUnspecified) {
    ArrayReader reader(value.get_string());
    append_nested_elements(output, reader.get_dimensions(), "[]",
                           [&] { append_json_value(output, element_type, reader.read_value(element_type), options); });
  } else {
    std::string text = format_value(type, value, options);
    if (is_timestamp_type(type)) convert_to_iso_8601(text);
    if (!is_number_type(type) || !is_decimal_digit(text.back())) return append_json_string(output, text);
    output += text;
  }
}

Status append_json_key(std::string& output, TypeId type, const Value& value, const TextOptions& options) {
  if (is_json_type(type) || is_array_type(type) || type == TypeId::kRecord)
    return Error{ErrorCode::kInvalidParameterValue, "key value must be scalar, not array, composite, or json"};
  const size_t offset = output.size();
  append_json_value(output, type, value, options);
  if (output[offset] != '"') output.insert(offset, "\"").push_back('"');
  return Ok{};
}

}  // namespace sidedb
