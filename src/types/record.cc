#include "types/record.h"

#include "types/array_format.h"
#include "types/big_endian.h"

namespace sidedb {
namespace {

// The number of times that the innermost fields of value can be quoted.
int64_t get_nesting_depth(TypeId type, const Value& value) {
  if (value.is_null()) return 0;
  if (type == TypeId::kRecord) return ArrayReader(value.get_string()).read_cell().integer;
  if (get_element_type(type) != TypeId::kRecord) return is_array_type(type) ? 1 : 0;
  int64_t depth = 0;
  for (const Value& element : list_array_elements(TypeId::kRecord, value))
    depth = std::max(depth, get_nesting_depth(TypeId::kRecord, element));
  return depth + 1;
}

}  // namespace

Result<Value> make_record(std::span<const RecordField> fields) {
  constexpr size_t kMaximumQuotedBytes = 16 * kMaximumValueBytes;
  int64_t depth = 1;
  for (const RecordField& field : fields) depth = std::max(depth, get_nesting_depth(field.type, field.value) + 1);
  ArrayBuilder builder;
  builder.append_cell(Cell::make_integer(depth));
  for (const RecordField& field : fields) {
    builder.append_cell(Cell::make_bytes(field.name));
    builder.append_cell(Cell::make_integer(static_cast<int64_t>(field.type)));
    builder.append_value(field.type, field.value);
  }
  SIDEDB_ASSIGN(Value record, builder.build_array());
  if (record.get_string().size() <= kMaximumQuotedBytes >> depth) return record;
  return make_error(ErrorCode::kProgramLimitExceeded, "a record with {} levels exceeds the limit of {} bytes", depth,
                    kMaximumQuotedBytes >> depth);
}

std::vector<RecordField> list_record_fields(const Value& record) {
  std::vector<RecordField> fields;
  fields.reserve(ArrayReader(record.get_string()).get_element_count() / 3);
  visit_record_cells(record, [&](std::string_view name, TypeId type, const Cell& cell) {
    fields.push_back({name, type, convert_cell_to_value({type}, cell)});
  });
  return fields;
}

void append_text_record(std::string& output, const Value& record, const TextOptions& options) {
  output += '(';
  std::string_view separator;
  for (const RecordField& field : list_record_fields(record)) {
    output += std::exchange(separator, ",");
    if (field.value.is_null()) continue;
    const std::string text = format_value(field.type, field.value, options);
    const bool needs_quotes = text.empty() || text.find_first_of("\"\\(), \t\n\v\f\r") != std::string::npos;
    if (needs_quotes) output += '"';
    for (const char character : text) output.append(character == '"' || character == '\\' ? 2 : 1, character);
    if (needs_quotes) output += '"';
  }
  output += ')';
}

void append_binary_record(std::string& output, const Value& record) {
  const std::vector<RecordField> fields = list_record_fields(record);
  append_big_endian<uint32_t>(output, fields.size());
  for (const RecordField& field : fields) {
    append_big_endian(output, static_cast<uint32_t>(field.type));
    append_sized_binary_value(output, field.type, field.value);
  }
}

}  // namespace sidedb
