#include "types/sort_key.h"

#include "types/array.h"
#include "types/json_text.h"
#include "types/key_encoding.h"
#include "types/object_reference.h"
#include "types/record.h"

namespace sidedb {
namespace {

enum class KeyMarker : char { kEndOfArray = 1, kValue, kNull };

void append_marker(std::string& key, KeyMarker marker) { key.push_back(static_cast<char>(marker)); }

void append_integer_key(std::string& key, int64_t integer) {
  append_key_part(key, {{TypeId::kBigint}}, Cell::make_integer(integer));
}

void append_jsonb_key(std::string& key, std::string_view document) {
  const JsonKind kind = get_json_kind(document);
  key.push_back(static_cast<char>(kind));
  if (kind == JsonKind::kNumber) append_key_part(key, {{TypeId::kNumeric}}, Cell::make_bytes(document));
  if (kind == JsonKind::kString)
    append_key_part(key, {{TypeId::kText}}, Cell::make_bytes(*decode_json_string(document)));
  if (!is_json_container(document)) return;
  const std::vector<std::string_view> parts = split_json_container(document);
  append_big_endian<uint32_t>(key, parts.size());
  for (const std::string_view part : parts) append_jsonb_key(key, part);
}

// For an element of an array or a record. A numeric is not parsed, which would take quadratic time.
void append_cell_key(std::string& key, TypeId type, const Cell& cell) {
  if (type != TypeId::kNumeric || cell.kind != CellKind::kBytes)
    return append_sort_key(key, type, convert_cell_to_value({type}, cell));
  append_marker(key, KeyMarker::kValue);
  append_key_part(key, {{type}}, cell);
}

}  // namespace

std::weak_ordering compare_numeric_texts(std::string_view left, std::string_view right) {
  std::string left_key;
  std::string right_key;
  append_key_part(left_key, {{TypeId::kNumeric}}, Cell::make_bytes(left));
  append_key_part(right_key, {{TypeId::kNumeric}}, Cell::make_bytes(right));
  return left_key <=> right_key;
}

void append_sort_key(std::string& key, TypeId type, const Value& value) {
  if (value.is_null()) return append_marker(key, KeyMarker::kNull);
  // PostgreSQL sorts an empty top-level array before every scalar.
  if (type == TypeId::kJsonb && value.get_string() == "[]") return append_marker(key, KeyMarker::kEndOfArray);
  append_marker(key, KeyMarker::kValue);
  if (type == TypeId::kJsonb) return append_jsonb_key(key, value.get_string());
  if (is_object_reference_type(type)) return append_integer_key(key, get_object_reference(value).oid);
  if (type == TypeId::kInterval) {
    const Int128 length = get_interval_microseconds(value.get_interval());
    append_integer_key(key, static_cast<int64_t>(length >> 64));
    return append_big_endian(key, static_cast<uint64_t>(length));
  }
  if (const TypeId element_type = get_element_type(type); element_type != TypeId::kUnspecified) {
    ArrayReader reader(value.get_string());
    while (!reader.is_at_end()) append_cell_key(key, element_type, reader.read_cell());
    append_marker(key, KeyMarker::kEndOfArray);
    for (const int64_t field : list_shape_fields(reader)) append_integer_key(key, field);
    return;
  }
  if (type == TypeId::kRecord) {
    visit_record_cells(value, [&](std::string_view /*name*/, TypeId field_type, const Cell& cell) {
      append_cell_key(key, field_type, cell);
    });
    return append_marker(key, KeyMarker::kEndOfArray);
  }
  if (type == TypeId::kJson) type = TypeId::kText;  // the binder cannot see it inside a record
  CellArena arena;
  append_key_part(key, {{type}}, convert_value_to_cell({type}, value, arena));
}

}  // namespace sidedb
