#include "bulk_load/formats/parquet/column_text.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "bulk_load/formats/parquet/scalar_text.h"
#include "bulk_load/input/json_arrays.h"
#include "types/json_text.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

using enum ParquetKind;

bool is_number_kind(ParquetKind kind) {
  return kind == kSigned || kind == kUnsigned || kind == kFloat || kind == kIntegerDecimal || kind == kBinaryDecimal;
}

const ParquetVector& get_child(const ParquetField& field, const ParquetVector& vector, size_t index) {
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): no vector is a temporary.
  return field.is_collapsed ? vector : vector.children[index];
}

Status append_json(std::string& output, const ParquetField& field, const ParquetVector& vector, size_t row);

// As to_jsonb() writes the value's SQL type.
Status append_json_scalar(std::string& output, const ParquetField& field, std::string_view bytes) {
  std::string text;
  SIDEDB_TRY(append_scalar_text(text, field, bytes, TypeId::kBytea));
  if (field.kind == kJson) SIDEDB_TRY(parse_text_value(TypeId::kJson, text));
  if (field.kind == kJson || field.kind == kBoolean ||
      (is_number_kind(field.kind) && absl::ascii_isdigit(text.back()))) {
    output += text;
  } else {
    append_json_string(output, text);
  }
  return Ok{};
}

// Writes the members of a JSON object.
class ObjectWriter {
 public:
  explicit ObjectWriter(std::string& output) : output_(output) {}

  Status append_member(std::string key, const ParquetField& field, const ParquetVector& vector, size_t row) {
    if (!keys_.empty()) output_ += ',';
    append_json_string(output_, key);
    if (const auto [existing, is_new] = keys_.insert(std::move(key)); !is_new) {
      return make_error(ErrorCode::kBadCopyFileFormat, "key {:.100?} occurs twice in a map or struct", *existing);
    }
    return append_json(output_ += ':', field, vector, row);
  }

 private:
  std::string& output_;
  absl::flat_hash_set<std::string> keys_;
};

Status append_map_members(ObjectWriter& writer, const ParquetField& field, const ParquetVector& list, size_t row) {
  const ParquetField& key_field = field.children[0];
  const std::vector<ParquetVector>& entries = list.children.front().children;
  for (const size_t entry : list.list_elements(row)) {
    if (entries[0].is_null(entry)) return make_error(ErrorCode::kBadCopyFileFormat, "a key of a map is NULL");
    std::string key;
    SIDEDB_TRY(append_column_text(key, key_field, entries[0], entry, TypeId::kBytea));
    SIDEDB_TRY(writer.append_member(std::move(key), field.children[1], entries[1], entry));
  }
  return Ok{};
}

Status append_json(std::string& output, const ParquetField& field, const ParquetVector& vector, size_t row) {
  // The validity of a collapsed struct's vector is that of its child.
  if (vector.is_null(row) && !(field.kind == kStruct && field.is_collapsed)) {
    output += "null";
    return Ok{};
  }
  if (field.children.empty()) return append_json_scalar(output, field, vector.get_bytes(row));
  if (field.kind == kList) {
    const ParquetVector& list = get_child(field, vector, 0);
    output += '[';
    for (std::string_view separator; const size_t element : list.list_elements(row)) {
      SIDEDB_TRY(append_json(output += std::exchange(separator, ","), field.children[0], list.children[0], element));
    }
    output += ']';
    return Ok{};
  }
  ObjectWriter writer(output += '{');
  if (field.kind == kMap) SIDEDB_TRY(append_map_members(writer, field, get_child(field, vector, 0), row));
  for (size_t i = 0; field.kind == kStruct && i < field.children.size(); ++i) {
    SIDEDB_TRY(writer.append_member(field.children[i].name, field.children[i], get_child(field, vector, i), row));
  }
  output += '}';
  return Ok{};
}

// A list of lists has one more dimension.
Status append_array(std::string& output, const ParquetField& field, const ParquetVector& vector, size_t row,
                    TypeId element_type) {
  const ParquetVector& list = get_child(field, vector, 0);
  const ParquetField& element_field = field.children[0];
  const ParquetVector& elements = list.children[0];
  output += '{';
  std::string text;
  for (std::string_view separator; const size_t element : list.list_elements(row)) {
    output += std::exchange(separator, ",");
    if (elements.is_null(element) && !(element_field.kind == kStruct && element_field.is_collapsed)) {
      output += "NULL";
    } else if (element_field.kind == kList) {
      SIDEDB_TRY(append_array(output, element_field, elements, element, element_type));
      if (output.ends_with("{}"))
        return make_error(ErrorCode::kBadCopyFileFormat, "an array cannot hold an empty list");
    } else {
      text.clear();
      SIDEDB_TRY(is_json_type(element_type) ? append_json(text, element_field, elements, element)
                                            : append_column_text(text, element_field, elements, element, element_type));
      append_quoted_element(output, text);
    }
  }
  output += '}';
  return Ok{};
}

}  // namespace

Status check_conversion(const ParquetField& field, TypeId target) {
  if (field.kind == kUnsupported) {
    return Error{ErrorCode::kFeatureNotSupported, field.unsupported_type + " is not supported", "",
                 "To skip the column, pass its name to --ignore-column."};
  }
  const TypeId scalar_target = is_array_type(target) ? get_element_type(target) : target;
  if (is_number_kind(field.kind) && !field.is_always_null && scalar_target == TypeId::kInterval) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a number cannot be loaded as an interval, because the file does not state its unit");
  }
  for (const ParquetField& child : field.children) SIDEDB_TRY(check_conversion(child, target));
  return Ok{};
}

Status append_column_text(std::string& output, const ParquetField& field, const ParquetVector& vector, size_t row,
                          TypeId target) {
  if (field.children.empty()) return append_scalar_text(output, field, vector.get_bytes(row), target);
  if (field.kind == kList && is_array_type(target)) {
    return append_array(output, field, vector, row, get_element_type(target));
  }
  return append_json(output, field, vector, row);
}

}  // namespace sidedb
