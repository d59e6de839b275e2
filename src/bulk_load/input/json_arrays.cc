#include "bulk_load/input/json_arrays.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "types/array.h"
#include "types/json_text.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

// document is part of a valid JSON text. A literal with too many dimensions stays invalid, though it is cut short.
Status append_element(std::string& output, std::string_view document, TypeId type, bool has_decimal_comma,
                      size_t depth) {
  const JsonKind kind = get_json_kind(document);
  if (kind == JsonKind::kNull) {
    output += "NULL";
  } else if (kind == JsonKind::kArray && depth <= kMaximumArrayDimensions) {
    output += '{';
    for (std::string_view separator; const std::string_view element : split_json_container(document)) {
      output += std::exchange(separator, ",");
      SIDEDB_TRY(append_element(output, element, type, has_decimal_comma, depth + 1));
    }
    output += '}';
  } else if (kind == JsonKind::kString && !is_json_type(type)) {
    append_quoted_element(output, *decode_json_string(document));
  } else {
    SIDEDB_TRY(check_json_value_has_unit(type, document));
    append_quoted_element(output,
                          has_decimal_comma ? absl::StrReplaceAll(document, {{".", ","}}) : std::string(document));
  }
  return Ok{};
}

}  // namespace

void append_quoted_element(std::string& output, std::string_view text) {
  absl::StrAppend(&output, "\"", absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}), "\"");
}

Status check_json_value_has_unit(TypeId type, std::string_view value) {
  if (value.starts_with('-')) value.remove_prefix(1);
  if (type != TypeId::kInterval || value.empty() || !absl::ascii_isdigit(value.front())) return Ok{};
  return make_error(
      ErrorCode::kInvalidDatetimeFormat,
      "a JSON number has no unit, so it is no interval; write a string such as \"90 seconds\" or \"PT90S\", "
      "as pandas does with date_format=\"iso\"");
}

Status append_array_literal(std::string& output, TypeId array_type, std::string_view text, bool has_decimal_comma) {
  // Type jsonb would change the spelling of numbers and the keys of objects.
  if (text.starts_with('[') && parse_text_value(TypeId::kJson, text) && check_unicode_escapes(text)) {
    return append_element(output, text, get_element_type(array_type), has_decimal_comma, 0);
  }
  output += text;
  return Ok{};
}

}  // namespace sidedb
