#include "loader/input/row_layout.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <ranges>

namespace sidedb {
namespace {

Error make_unknown_column_error(const InputFile& file, const Table& table, std::string_view name) {
  if (const size_t delimiter = name.find_first_of(";\t|"); delimiter != std::string_view::npos) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "{}, line 1: the header uses {:?} as its delimiter; only comma-separated files are supported",
                      file.path, name[delimiter]);
  }
  Error error = make_error(ErrorCode::kUndefinedColumn, "{}, line 1: header name {:?} is not a column of table \"{}\"",
                           file.path, name.substr(0, 100), table.name);
  error.hint = fmt::format("The first line must name columns, separated by commas without spaces. The columns are: {}.",
                           fmt::join(table.columns | std::views::transform(&Column::name), ","));
  return error;
}

Result<size_t> find_column_index(const InputFile& file, const Table& table, std::string_view name) {
  std::vector<size_t> matches;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].name == name) return i;
    if (absl::EqualsIgnoreCase(table.columns[i].name, name)) matches.push_back(i);
  }
  if (matches.empty()) return make_unknown_column_error(file, table, name);
  if (matches.size() > 1) {
    return make_error(ErrorCode::kAmbiguousColumn, "{}, line 1: header name {:?} matches both \"{}\" and \"{}\"",
                      file.path, name, table.columns[matches[0]].name, table.columns[matches[1]].name);
  }
  return matches.front();
}

Result<ColumnSource> bind_missing_column(const InputFile& file, const Column& column, ConflictPolicy policy,
                                         const std::string& timestamp_text) {
  const std::string problem = fmt::format("{}, line 1: the header lacks column \"{}\"", file.path, column.name);
  if (policy != ConflictPolicy::kFail) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "{}; --on-conflict replace and keep-newer write whole rows, which would reset it", problem);
  }
  const ColumnDefault& default_value = column.default_value;
  switch (default_value.kind) {
    case DefaultKind::kNone:
      if (!column.is_not_null) return ColumnSource{};
      return make_error(ErrorCode::kNotNullViolation, "{}, which is NOT NULL and has no default", problem);
    case DefaultKind::kConstant:
      return ColumnSource{.constant_text = default_value.constant_text};
    case DefaultKind::kSequence:
      return ColumnSource{.sequence_values = SequenceValues{default_value.sequence}};
    case DefaultKind::kCurrentTimestamp:
      return ColumnSource{.constant_text = timestamp_text};
    case DefaultKind::kExpression:
      break;
  }
  return make_error(ErrorCode::kFeatureNotSupported, "{}, and evaluating its default {} in a load is not supported",
                    problem, default_value.expression);
}

}  // namespace

Status check_table_is_loadable(const Table& table) {
  if (table.primary_key.empty()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "loading a table without a primary key is not supported: table \"{}\" has none", table.name);
  }
  if (const auto index = std::ranges::find_if(table.indexes, &Index::is_unique); index != table.indexes.end()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "loading a table with a unique index is not supported: table \"{}\" has index \"{}\"", table.name,
                      index->name);
  }
  return Ok{};
}

Result<RowLayout> bind_header(const InputFile& file, std::shared_ptr<const Table> table, ConflictPolicy policy,
                              const std::string& timestamp_text) {
  RowLayout layout{table, static_cast<uint32_t>(file.header.size()), std::vector<ColumnSource>(table->columns.size())};
  for (uint32_t field_index = 0; field_index < layout.field_count; ++field_index) {
    SIDEDB_ASSIGN(const size_t column_index, find_column_index(file, *table, file.header[field_index]));
    if (layout.sources[column_index].field_index) {
      return make_error(ErrorCode::kDuplicateColumn, "{}, line 1: the header names column \"{}\" twice", file.path,
                        table->columns[column_index].name);
    }
    layout.sources[column_index].field_index = field_index;
  }
  for (size_t i = 0; i < layout.sources.size(); ++i) {
    if (layout.sources[i].field_index) continue;
    SIDEDB_ASSIGN(layout.sources[i], bind_missing_column(file, table->columns[i], policy, timestamp_text));
  }
  return layout;
}

}  // namespace sidedb
