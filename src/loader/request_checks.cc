#include "loader/request_checks.h"

#include "types/key_encoding.h"

namespace sidedb {
namespace {

// Whether DDL could have declared the type.
bool is_type_valid(SqlType type) {
  if (type.modifier < -1 || !check_column_type(type.id)) return false;
  if (is_enum_type(type.id) || is_enum_type(get_element_type(type.id))) return type.modifier == -1;
  std::vector<int32_t> arguments;
  if (type.modifier >= 0) {
    const TypeId scalar = is_array_type(type.id) ? get_element_type(type.id) : type.id;
    if (scalar == TypeId::kInterval) return true;  // CREATE TABLE AS keeps the fields of a literal
    arguments = {is_string_type(scalar) ? get_string_length(type) : type.modifier};
    if (scalar == TypeId::kNumeric) arguments = {get_numeric_precision(type), get_numeric_scale(type)};
  }
  const Result<SqlType> resolved = resolve_type_name(get_catalog_type_name(type.id), arguments);
  return resolved && *resolved == type;
}

bool is_table_valid(const Table& table) {
  ColumnId previous_id;
  for (const Column& column : table.columns) {
    if (column.id <= std::exchange(previous_id, column.id) || !is_type_valid(column.type)) return false;
  }
  const auto is_key_valid = [&](const std::vector<KeyColumn>& key) {
    return std::ranges::all_of(key, [&](const KeyColumn& part) {
      if (!part.expression.empty())
        return &key != &table.primary_key && is_type_valid(part.expression_type) &&
               is_key_type(part.expression_type.id);
      const auto column = std::ranges::find(table.columns, part.column, &Column::id);
      return column != table.columns.end() && is_key_type(column->type.id);
    });
  };
  return is_key_valid(table.primary_key) && std::ranges::all_of(table.indexes, is_key_valid, &Index::columns);
}

bool is_layout_valid(const RowLayout& layout) {
  return layout.table && is_table_valid(*layout.table) && layout.sources.size() == layout.table->columns.size() &&
         std::ranges::all_of(layout.sources, [&](const ColumnSource& source) {
           return !source.field_index || *source.field_index < layout.field_names.size();
         });
}

}  // namespace

Status check_split(const FileSplit& split) {
  if (!is_layout_valid(split.layout)) {
    return make_error(ErrorCode::kProtocolViolation, "the split's table or row layout is invalid");
  }
  if (split.file && (split.file->syntax.delimiter == '\0' || split.file->syntax.line_terminator == '\0')) {
    return make_error(ErrorCode::kProtocolViolation, "the split's delimiter or line terminator is NUL");
  }
  const SplitRange& range = split.range;
  if (!split.file || range.begin > range.end || range.end > range.data_end || range.data_end > split.file->data_end ||
      (!split.file->needs_decoding() && range.data_end > split.file->size_bytes)) {
    return make_error(ErrorCode::kProtocolViolation, "range [{}, {}) of {} bytes is not inside the split's file",
                      range.begin, range.end, range.data_end);
  }
  return Ok{};
}

Status check_map_request(const MapSplit& request, const TablePlan* plan, const FileSplit& split) {
  SIDEDB_TRY(check_split(split));
  if ((plan != nullptr && plan->boundaries.size() != 1 + split.layout.table->indexes.size()) ||
      (split.text && split.text->records_offset > split.text->bytes.size())) {
    return make_error(ErrorCode::kProtocolViolation, "the request for split {} is inconsistent", request.output.split);
  }
  return Ok{};
}

Status check_split(const TableSplit& split) {
  const TableCopy& copy = split.copy;
  if (copy.source && copy.target) {
    Table source = *copy.source;
    if (copy.index) source.indexes.push_back(*copy.index);
    const bool has_matching_target =
        copy.index ? copy.target->indexes.empty() : copy.target->columns.size() == source.columns.size();
    if (has_matching_target && is_table_valid(source) && is_table_valid(*copy.target)) return Ok{};
  }
  return make_error(ErrorCode::kProtocolViolation, "the split's tables are invalid");
}

Status check_map_request(const MapSplit& request, const TablePlan* plan, const TableSplit& split) {
  SIDEDB_TRY(check_split(split));
  // Build tasks would decode the plain strings of copied rows as if they were coded.
  if (plan != nullptr && !plan->shared_dictionaries.empty())
    return make_error(ErrorCode::kProtocolViolation, "split {} cannot use shared dictionaries", request.output.split);
  if (plan != nullptr && plan->boundaries.size() == 1 + split.copy.target->indexes.size()) return Ok{};
  return make_error(ErrorCode::kProtocolViolation, "the boundaries for split {} do not match its table",
                    request.output.split);
}

}  // namespace sidedb
