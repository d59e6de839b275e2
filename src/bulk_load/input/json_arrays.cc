#include "bulk_load/input/json_arrays.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "types/array.h"
#include "types/json_text.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

// document is part of a valid JSON text. A literal with too many dimensions stays invalid, though it is cut short.
void append_element(std::string& output, std::string_view document, bool has_json_elements, size_t depth) {
  const JsonKind kind = get_json_kind(document);
  if (kind == JsonKind::kNull) {
    output += "NULL";
  } else if (kind == JsonKind::kArray && depth <= kMaximumArrayDimensions) {
    output += '{';
    for (std::string_view separator; const std::string_view element : split_json_container(document)) {
      output += std::exchange(separator, ",");
      append_element(output, element, has_json_elements, depth + 1);
    }
    output += '}';
  } else {
    const bool is_decoded = kind == JsonKind::kString && !has_json_elements;
    append_quoted_element(output, is_decoded ? *decode_json_string(document) : std::string(document));
  }
}

}  // namespace

void append_quoted_element(std::string& output, std::string_view text) {
  absl::StrAppend(&output, "\"", absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}), "\"");
}

void append_array_literal(std::string& output, TypeId array_type, std::string_view text) {
  // Type jsonb would change the spelling of numbers and the keys of objects.
  if (text.starts_with('[') && parse_text_value(TypeId::kJson, text) && check_unicode_escapes(text)) {
    return append_element(output, text, is_json_type(get_element_type(array_type)), 0);
  }
  output += text;
}

}  // namespace sidedb
