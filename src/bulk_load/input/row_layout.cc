#include "bulk_load/input/row_layout.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "bulk_load/formats/field_names.h"
#include "bulk_load/input/default_evaluator.h"
#include "bulk_load/input/directory_values.h"
#include "bulk_load/input/input_errors.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReportedNameBytes = 100;

// The index of the field of each column that has one.
using FieldIndexes = std::map<ColumnId, uint32_t>;

Error make_unknown_column_error(const InputFile& file, const Table& table, std::string_view name) {
  Error error = make_error(ErrorCode::kUndefinedColumn, "{} {:?} is not a column of table \"{}\"",
                           file.header_line != 0 ? "header name" : "field", name.substr(0, kMaximumReportedNameBytes),
                           table.name);
  error.detail =
      fmt::format("The columns are: {}.", fmt::join(table.columns | std::views::transform(&Column::name), ", "));
  std::set<std::string> column_names;
  for (const Column& column : table.columns) column_names.insert(normalize_name(column.name));
  const auto names_column = [&](std::string_view field) { return column_names.contains(normalize_name(field)); };
  if (file.header_line == 0 || std::ranges::any_of(file.header, names_column)) {
    error.hint = "To skip the field, pass its name to --ignore-column.";
    return error;
  }
  const size_t offset = name.find_first_of(";\t|,");
  if (offset == std::string_view::npos || !names_column(name.substr(0, offset))) {
    error.hint =
        "If other lines precede the header, pass --skip-lines N; if there is no header, pass --no-header. --columns "
        "replaces the header's names, and --delimiter sets the character between them.";
    return error;
  }
  return {ErrorCode::kBadCopyFileFormat,
          fmt::format("the header uses {:?} as its delimiter, not {:?}", name[offset], file.syntax.delimiter), "",
          fmt::format("Pass --delimiter {:?}.", name[offset])};
}

Result<const Column*> find_column(const InputFile& file, const Table& table, std::string_view name) {
  if (const Column* column = table.find_column(name)) return column;
  const std::string normalized_name = normalize_name(name);
  std::vector<const Column*> matches;
  for (const Column& column : table.columns) {
    if (normalize_name(column.name) == normalized_name) matches.push_back(&column);
  }
  if (matches.empty()) return make_unknown_column_error(file, table, name);
  if (matches.size() > 1) {
    return make_error(ErrorCode::kAmbiguousColumn, "header name {:?} matches both \"{}\" and \"{}\"", name,
                      matches[0]->name, matches[1]->name);
  }
  return matches.front();
}

// An ignored name matches as a header's name does, unless it is exactly that of another field or column.
bool is_ignored_field(const std::string& name, const Table& table, const BindingOptions& options) {
  return std::ranges::any_of(options.read_options.ignored_columns, [&](const std::string& ignored) {
    return ignored == name ||
           (normalize_name(ignored) == normalize_name(name) && !options.distinct_names.contains(name) &&
            (table.find_column(ignored) == nullptr || table.find_column(name) == nullptr));
  });
}

Result<std::vector<std::string>> list_field_names(const InputFile& file, const Table& table,
                                                  const BindingOptions& options) {
  if (!options.read_options.columns.empty()) return options.read_options.columns;
  if (file.header_line != 0 && file.header == std::vector<std::string>(1) && !table.columns.empty()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "no header line: the input is empty");
  }
  if (!file.header.empty()) return file.header;
  if (file.syntax.format == FileFormat::kJsonLines) {
    if (!options.json_keys.empty()) return file.header;
    return make_error(ErrorCode::kBadCopyFileFormat, "no record names the columns; pass --columns to load it anyway");
  }
  std::vector<std::string> names;
  for (const Column& column : table.columns) {
    if (!column.is_generated()) names.push_back(column.name);
  }
  return names;
}

Result<FieldIndexes> match_field_names(const InputFile& file, const Table& table, std::span<const std::string> names,
                                       const BindingOptions& options) {
  FieldIndexes indexes;
  for (uint32_t i = 0; i < names.size(); ++i) {
    if (names[i].empty() || is_ignored_field(names[i], table, options)) continue;
    SIDEDB_ASSIGN(const Column* column, find_column(file, table, names[i]));
    if (column->is_generated()) {
      return Error{ErrorCode::kInvalidColumnReference, fmt::format("column \"{}\" is a generated column", column->name),
                   "", "The load computes it. To skip the field, pass its name to --ignore-column."};
    }
    if (!indexes.emplace(column->id, i).second) {
      return make_error(ErrorCode::kDuplicateColumn, "the header names column \"{}\" twice", column->name);
    }
  }
  return indexes;
}

// Adds the columns that only other files of the table name.
void add_json_fields(const InputFile& file, const BindingOptions& options, const DirectoryValues& directory_values,
                     RowLayout& layout, FieldIndexes& fields) {
  for (const std::string& key : options.json_keys) {
    if (is_ignored_field(key, *layout.table, options)) continue;
    // The file that has an unknown key reports it.
    const Result<const Column*> column = find_column(file, *layout.table, key);
    if (column && !(*column)->is_generated() && !directory_values.contains((*column)->id) &&
        fields.emplace((*column)->id, layout.field_names.size()).second)
      layout.field_names.push_back(key);
  }
}

// The part of table that a load in mode kUpdate or kDelete writes.
Result<Table> project_table(const Table& table, const FieldIndexes& fields, const DirectoryValues& directory_values,
                            LoadMode mode) {
  const auto is_in_primary_key = [&](ColumnId id) {
    return std::ranges::count(table.primary_key, id, &KeyColumn::column) > 0;
  };
  const auto has_field = [&](ColumnId id) { return fields.contains(id) || directory_values.contains(id); };
  const auto is_assigned = [&](ColumnId id) {
    return mode == LoadMode::kUpdate && has_field(id) && !is_in_primary_key(id);
  };
  const auto is_updated = [&](ColumnId id) {
    return is_assigned(id) || std::ranges::any_of(table.get_column(id).generation_columns, is_assigned);
  };
  if (table.primary_key.empty()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "--mode update and delete find rows by their primary key, and table \"{}\" has none", table.name);
  }
  if (const auto part = std::ranges::find_if_not(table.primary_key, has_field, &KeyColumn::column);
      part != table.primary_key.end()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "the header lacks column \"{}\" of the primary key",
                      table.get_column(part->column).name);
  }
  Table projected = table;
  std::erase_if(projected.columns,
                [&](const Column& column) { return !is_in_primary_key(column.id) && !is_updated(column.id); });
  std::erase_if(projected.indexes,
                [&](const Index& index) { return std::ranges::none_of(index.list_read_columns(), is_updated); });
  // A check that also reads other columns needs the existing rows: see LoadConstraints.
  std::erase_if(projected.checks, [&](const CheckConstraint& check) {
    return mode == LoadMode::kDelete ||
           std::ranges::any_of(check.columns, [&](ColumnId id) { return !is_in_primary_key(id) && !is_updated(id); });
  });
  if (mode == LoadMode::kUpdate && projected.columns.size() == table.primary_key.size()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "--mode update needs a column outside the primary key");
  }
  // Its other value is known only at the publish, and a missing index entry would hide the row.
  const auto check_has_columns = [&](const std::vector<ColumnId>& columns, std::string_view owner) -> Status {
    const auto missing =
        std::ranges::find_if(columns, [&](ColumnId id) { return !is_in_primary_key(id) && !is_updated(id); });
    if (missing == columns.end()) return Ok{};
    return make_error(ErrorCode::kFeatureNotSupported,
                      "the header lacks column \"{}\"; --mode update must set all {} or none",
                      table.get_column(*missing).name, owner);
  };
  for (const Column& column : projected.columns)
    SIDEDB_TRY(check_has_columns(column.generation_columns, fmt::format("inputs of column \"{}\"", column.name)));
  for (const Index& index : projected.indexes)
    SIDEDB_TRY(check_has_columns(index.list_read_columns(), fmt::format("columns of index \"{}\"", index.name)));
  return projected;
}

Result<ColumnSource> bind_missing_column(const Table& table, const Column& column, const BindingOptions& options,
                                         bool is_json) {
  const std::string problem = fmt::format("the header lacks column \"{}\"", column.name);
  if (!takes_defaults(options.mode, options.policy)) {
    Error error =
        make_error(ErrorCode::kBadCopyFileFormat,
                   "{}; --on-conflict replace and keep-newer write whole rows, which would reset it", problem);
    error.hint = "--mode update changes only the file's columns, in rows that exist.";
    if (is_json) error.hint += " If the first records omit the key because it is NULL, list all keys in --columns.";
    return error;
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
    default:
      if (options.default_sequences.contains(column.id))
        return ColumnSource{.sequence_values = SequenceValues{options.default_sequences.at(column.id)}};
      const auto evaluator = DefaultEvaluator::create(table, column, {}, {});
      if (evaluator) return ColumnSource{.evaluates_default = true};
      return make_error(ErrorCode::kFeatureNotSupported, "{}, and evaluating its default {} in a load is not supported",
                        problem, default_value.expression);
  }
}

Result<RowLayout> bind_fields(const InputFile& file, const std::shared_ptr<const Table>& table,
                              const BindingOptions& options) {
  const ReadOptions& read_options = options.read_options;
  const bool is_json = file.syntax.format == FileFormat::kJsonLines;
  RowLayout layout{.table = table,
                   .value_format = read_options.value_format,
                   .empty_record_policy =
                       is_json || file.parquet_rows ? EmptyRecordPolicy::kSkipNone : read_options.empty_record_policy,
                   .requires_all_fields = options.mode == LoadMode::kUpdate};
  SIDEDB_ASSIGN(layout.field_names, list_field_names(file, *table, options));
  SIDEDB_ASSIGN(FieldIndexes fields, match_field_names(file, *table, layout.field_names, options));
  const auto is_ignored = [&](const Column& column) { return is_ignored_field(column.name, *table, options); };
  SIDEDB_ASSIGN(const DirectoryValues directory_values,
                parse_directory_values(file, *table, read_options, options.mode));
  if (is_json && read_options.columns.empty()) add_json_fields(file, options, directory_values, layout, fields);
  for (uint32_t i = 0; i < layout.field_names.size(); ++i) {
    if (layout.field_names[i].empty() && std::ranges::count(read_options.ignored_columns, "") == 0)
      layout.unnamed_fields.push_back(i);
  }
  if (options.mode == LoadMode::kUpdate || options.mode == LoadMode::kDelete) {
    SIDEDB_ASSIGN(Table projected, project_table(*table, fields, directory_values, options.mode));
    layout.table = std::make_shared<Table>(std::move(projected));
  }
  for (const Column& column : layout.table->columns) {
    ColumnSource& source = layout.sources.emplace_back();
    if (fields.contains(column.id)) {
      source.field_index = fields.at(column.id);
      continue;
    }
    if (directory_values.contains(column.id)) {
      source.constant_text = directory_values.at(column.id);
      continue;
    }
    if (column.is_generated()) continue;
    SIDEDB_ASSIGN(source, bind_missing_column(*layout.table, column, options, is_json));
    if (is_json && read_options.columns.empty() && column.default_value.kind == DefaultKind::kNone &&
        !is_ignored(column)) {
      source.field_index = layout.field_names.size();  // a later record may have the key
      layout.field_names.push_back(column.name);
    }
  }
  for (const std::string& ignored : read_options.ignored_columns) {
    if (is_json && std::ranges::count(layout.field_names, ignored) == 0) layout.field_names.push_back(ignored);
  }
  return layout;
}

}  // namespace

void BindingOptions::add_file(const InputFile& file) {
  if (file.syntax.format == FileFormat::kJsonLines) json_keys.insert(file.header.begin(), file.header.end());
  const std::vector<std::string>& names = read_options.columns.empty() ? file.header : read_options.columns;
  for (const std::string& ignored : read_options.ignored_columns) {
    if (std::ranges::count(names, ignored) == 0) continue;
    for (const std::string& name : names) {
      if (normalize_name(name) == normalize_name(ignored)) distinct_names.insert(name);
    }
  }
}

bool takes_defaults(LoadMode mode, ConflictPolicy policy) {
  return mode == LoadMode::kReplaceTable || (mode == LoadMode::kUpsert && policy == ConflictPolicy::kFail);
}

Result<RowLayout> bind_header(const InputFile& file, const std::shared_ptr<const Table>& table,
                              const BindingOptions& options) {
  Result<RowLayout> layout = bind_fields(file, table, options);
  if (!layout) return add_location(layout.get_error(), format_header_location(file));
  return layout;
}

std::vector<TypeId> list_field_types(const InputFile& file, const RowLayout& layout) {
  std::vector<TypeId> types(layout.field_names.size());
  for (const uint32_t index : layout.unnamed_fields) types[index] = TypeId::kText;
  for (size_t i = 0; i < layout.sources.size(); ++i) {
    if (const std::optional<uint32_t>& index = layout.sources[i].field_index) {
      types[*index] = layout.table->columns[i].type.id;
    }
  }
  types.resize(file.header.size());
  return types;
}

}  // namespace sidedb
