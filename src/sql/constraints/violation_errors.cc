#include "sql/constraints/violation_errors.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "types/text_format.h"

namespace sidedb {
namespace {

// PostgreSQL's limit for each value of a failing row.
constexpr size_t kMaximumShownValueBytes = 64;

std::string abbreviate_value(std::string text) {
  if (text.size() <= kMaximumShownValueBytes) return text;
  size_t size = kMaximumShownValueBytes;
  while (size > 0 && (text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size) + "...";
}

std::string format_failing_cell(SqlType type, const Cell& cell) {
  return abbreviate_value(format_value(type.id, convert_cell_to_value(type, cell)));
}

std::string describe_key(const Table& table, std::span<const ColumnId> columns, std::span<const Value> values,
                         bool shows_values) {
  return shows_values ? "Key " + format_key_values(table, columns, values) : "Key";
}

std::string describe_failing_row(const Table& table, std::span<const Cell> cells) {
  std::vector<std::string> values;
  values.reserve(cells.size());
  for (size_t i = 0; i < cells.size(); ++i) values.push_back(format_failing_cell(table.columns[i].type, cells[i]));
  return fmt::format("Failing row contains ({}).", fmt::join(values, ", "));
}

Error make_column_error(const Table& table, const Column& column, std::string message, std::string detail = "") {
  return {.code = ErrorCode::kNotNullViolation,
          .message = std::move(message),
          .detail = std::move(detail),
          .fields = {{'s', table.schema_name}, {'t', table.name}, {'c', column.name}}};
}

}  // namespace

Error make_constraint_error(ErrorCode code, const Table& table, std::string_view constraint_name, std::string message,
                            std::string detail) {
  return {.code = code,
          .message = std::move(message),
          .detail = std::move(detail),
          .fields = {{'s', table.schema_name}, {'t', table.name}, {'n', std::string(constraint_name)}}};
}

Error make_not_null_error(const Table& table, const Column& column, std::span<const Cell> cells) {
  return make_column_error(table, column,
                           fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                                       column.name, table.name),
                           describe_failing_row(table, cells));
}

Error make_check_error(const Table& table, const CheckConstraint& check, std::span<const Cell> cells) {
  return make_constraint_error(
      ErrorCode::kCheckViolation, table, check.name,
      fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table.name, check.name),
      describe_failing_row(table, cells));
}

std::string describe_failing_columns(const Table& table, std::span<const Cell> cells,
                                     const std::set<size_t>& column_indexes) {
  if (column_indexes.empty()) return "";
  std::vector<std::string_view> names;
  std::vector<std::string> values;
  for (const size_t i : column_indexes) {
    names.push_back(table.columns[i].name);
    values.push_back(format_failing_cell(table.columns[i].type, cells[i]));
  }
  return fmt::format("Failing row contains ({}) = ({}).", fmt::join(names, ", "), fmt::join(values, ", "));
}

Error make_unique_error(const Table& table, std::string_view key_name, std::string_view key_text) {
  return make_constraint_error(ErrorCode::kUniqueViolation, table, key_name,
                               fmt::format(R"(duplicate key value violates unique constraint "{}")", key_name),
                               key_text.empty() ? "" : fmt::format("Key {} already exists.", key_text));
}

Error make_missing_parent_error(const Table& child, const ForeignKey& foreign_key, const Table& parent,
                                std::span<const Value> values, bool shows_values) {
  return make_constraint_error(
      ErrorCode::kForeignKeyViolation, child, foreign_key.name,
      fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")", child.name,
                  foreign_key.name),
      std::ranges::any_of(values, &Value::is_null)
          ? "MATCH FULL does not allow mixing of null and nonnull key values."
          : fmt::format(R"({} is not present in table "{}".)",
                        describe_key(child, foreign_key.columns, values, shows_values), parent.name));
}

Error make_referenced_row_error(const Table& child, const ForeignKey& foreign_key, const Table& parent,
                                std::span<const Value> values, bool shows_values) {
  return make_constraint_error(
      ErrorCode::kForeignKeyViolation, child, foreign_key.name,
      fmt::format(R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")", parent.name,
                  foreign_key.name, child.name),
      fmt::format(R"({} is still referenced from table "{}".)",
                  describe_key(parent, foreign_key.referenced_columns, values, shows_values), child.name));
}

Error make_existing_null_error(const Table& table, const Column& column) {
  return make_column_error(
      table, column, fmt::format(R"(column "{}" of relation "{}" contains null values)", column.name, table.name));
}

Error make_existing_check_error(const Table& table, const CheckConstraint& check) {
  return make_constraint_error(
      ErrorCode::kCheckViolation, table, check.name,
      fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)", check.name, table.name));
}

Error make_existing_duplicate_error(const Table& table, std::string_view key_name, std::string_view key_text) {
  return make_constraint_error(ErrorCode::kUniqueViolation, table, key_name,
                               fmt::format(R"(could not create unique index "{}")", key_name),
                               fmt::format("Key {} is duplicated.", key_text));
}

std::string format_key_values(const Table& table, std::span<const ColumnId> columns, std::span<const Value> values) {
  std::vector<std::string_view> names;
  std::vector<std::string> texts;
  for (size_t i = 0; i < columns.size(); ++i) {
    const Column& column = table.get_column(columns[i]);
    names.push_back(column.name);
    texts.push_back(format_value(column.type.id, values[i]));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

}  // namespace sidedb
