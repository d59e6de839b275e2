#include "sql/routines/variables.h"

#include "sql/binder/bind_context.h"
#include "sql/expression/collation.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/function_records.h"
#include "sql/routines/enum_labels.h"
#include "types/record.h"

namespace sidedb {

Result<Value> Variable::get_value() const {
  if (!is_record() || is_null_record) return value;
  SIDEDB_TRY(field_status);
  std::vector<RecordField> record;
  record.reserve(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) record.push_back({columns[i].name, columns[i].type.id, fields[i]});
  return make_record(record);
}

Variable make_variable(const Catalog& catalog, SqlType type) {
  Variable variable{.type = type, .columns = list_row_type_columns(catalog, type)};
  variable.fields.resize(variable.columns.size());
  return variable;
}

Result<Value> convert_assigned_value(SessionState& session, Value value, SqlType source, SqlType target) {
  if (value.is_null() || source == target) return value;
  const CatalogPointer catalog = session.engine.get_catalog();
  if (target.id == TypeId::kRecord) {
    Variable record = make_variable(*catalog, target);
    SIDEDB_TRY(assign_variable(session, record, std::move(value), source));
    return record.get_value();
  }
  if (source.id == target.id && target.modifier < 0) return value;
  SIDEDB_TRY(update_enum_labels(catalog->user_objects, source.id, value));
  const SessionSettings& settings = session.connection.get_settings();
  if (!is_cast_allowed(source.id, target.id, CastContext::kAssignment)) {
    value = Value::make_string(format_value(source.id, value, settings.get_text_options()));
    source = {TypeId::kUnknown};
  }
  Plan plan;
  BindContext binding(*catalog, {.time_zone = settings.get_time_zone()}, plan);
  SIDEDB_ASSIGN(const ExpressionPointer cast,
                binding.coerce_expression(make_constant(source, std::move(value)), target, CastContext::kAssignment));
  ExecutionContext context{.session = &session};
  return evaluate_synchronously(*cast, context);
}

Status assign_variable(SessionState& session, Variable& variable, Value value, SqlType type) {
  if (variable.type.id == TypeId::kUnspecified) variable.type = type;
  if (value.is_null() && variable.is_not_null)
    return Error{ErrorCode::kNullValueNotAllowed, "null value cannot be assigned to a variable declared NOT NULL"};
  if (!variable.is_record()) {
    SIDEDB_ASSIGN(variable.value, convert_assigned_value(session, std::move(value), type, variable.type));
    return Ok{};
  }
  if (value.is_null()) {
    variable.is_null_record = true;
    variable.field_status = Ok{};
    std::ranges::fill(variable.fields, Value());
    return Ok{};
  }
  if (type.id != TypeId::kRecord)
    return Error{ErrorCode::kDatatypeMismatch, "cannot assign non-composite value to a record variable"};
  std::vector<ResultColumn> columns;
  std::vector<Value> values;
  for (RecordField& field : list_record_fields(value)) {
    columns.push_back({std::string(field.name), {field.type}});
    values.push_back(std::move(field.value));
  }
  return assign_row(session, variable, columns, values);
}

Status assign_row(SessionState& session, Variable& variable, std::span<const ResultColumn> columns,
                  std::span<const Value> values) {
  if (!is_row_type(variable.type)) variable.columns.assign(columns.begin(), columns.end());
  std::vector<Value> fields(variable.columns.size());
  for (size_t i = 0; i < std::min(fields.size(), values.size()); ++i) {
    SIDEDB_ASSIGN(fields[i], convert_assigned_value(session, values[i], columns[i].type, variable.columns[i].type));
  }
  variable.fields = std::move(fields);
  variable.is_null_record = false;
  variable.field_status = Ok{};
  return Ok{};
}

bool have_same_columns(std::span<const ResultColumn> left, std::span<const ResultColumn> right) {
  return std::ranges::equal(left, right, [](const ResultColumn& first, const ResultColumn& second) {
    return first.column_number == second.column_number && first.type == second.type;
  });
}

Result<std::vector<Value>> map_row_values(std::span<const ResultColumn> source_columns, std::vector<Value> values,
                                          std::span<const ResultColumn> target_columns) {
  if (have_same_columns(source_columns, target_columns)) return values;
  std::vector<Value> mapped_values(target_columns.size());
  for (size_t i = 0; i < target_columns.size(); ++i) {
    const ResultColumn& target = target_columns[i];
    const size_t index =
        std::ranges::find(source_columns, target.column_number, &ResultColumn::column_number) - source_columns.begin();
    if (index == source_columns.size() || values[index].is_null()) continue;
    if (source_columns[index].type != target.type) {
      return add_reason(
          make_error(ErrorCode::kDatatypeMismatch,
                     "the type of column \"{}\" has changed while a routine uses its row type", target.name),
          kOwnRestriction);
    }
    mapped_values[i] = std::move(values[index]);
  }
  return mapped_values;
}

void update_row_type(const Catalog& catalog, Variable& variable) {
  std::vector<ResultColumn> columns = list_row_type_columns(catalog, variable.type);
  if (columns.empty()) return;  // it has no row type, or that has been dropped
  Result<std::vector<Value>> fields = map_row_values(variable.columns, variable.fields, columns);
  if (!fields) variable.field_status = fields.get_error();
  variable.fields = fields ? *std::move(fields) : std::vector<Value>(columns.size());
  variable.columns = std::move(columns);
}

std::optional<VariablePath> find_variable(std::span<const VariableName> names, VariableScope scope,
                                          std::span<const std::string_view> parts) {
  for (; scope && !parts.empty(); scope = names[*scope].previous) {
    const VariableName& entry = names[*scope];
    const bool has_label = parts.size() > 1 && parts[0] == entry.label && parts[1] == entry.name;
    const auto rest = parts.subspan(has_label ? 2 : 1);
    if ((has_label || parts[0] == entry.name) && rest.size() <= 1)
      return VariablePath{entry.variable_index, rest.empty() ? "" : std::string(rest[0])};
  }
  return std::nullopt;
}

Result<size_t> find_field_index(const Variable& variable, std::string_view field) {
  const auto column = std::ranges::find(variable.columns, field, &ResultColumn::name);
  if (column != variable.columns.end()) return static_cast<size_t>(column - variable.columns.begin());
  if (variable.is_record() && variable.columns.empty() && variable.is_null_record)
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the record with field \"{}\" is not assigned yet",
                      field);
  return make_error(ErrorCode::kUndefinedColumn, "record has no field \"{}\"", field);
}

Result<ExpressionPointer> VariableBindings::bind_variable(std::span<const std::string_view> parts) {
  const std::optional<VariablePath> path = find_variable(names_, scope_, parts);
  if (!path || (!path->field.empty() && !variables_[path->variable_index].is_record())) return nullptr;
  return bind_path(*path);
}

Result<std::vector<std::pair<std::string, ExpressionPointer>>> VariableBindings::bind_fields(
    std::span<const std::string_view> parts) {
  std::vector<std::pair<std::string, ExpressionPointer>> fields;
  const std::optional<VariablePath> path = find_variable(names_, scope_, parts);
  if (!path || !path->field.empty()) return fields;
  const std::vector<ResultColumn>& columns = variables_[path->variable_index].columns;
  for (const ResultColumn& column : columns) {
    if (std::ranges::count(columns, column.name, &ResultColumn::name) > 1)
      return make_unsupported_error("* of a record with two fields of one name");
    SIDEDB_ASSIGN(ExpressionPointer value, bind_path({path->variable_index, column.name}, columns.size()));
    fields.emplace_back(column.name, std::move(value));
  }
  return fields;
}

Result<ExpressionPointer> VariableBindings::bind_path(const VariablePath& path, size_t field_count) {
  const Variable& variable = variables_[path.variable_index];
  SqlType type = variable.type;
  if (!path.field.empty()) {
    SIDEDB_ASSIGN(const size_t index, find_field_index(variable, path.field));
    type = variable.columns[index].type;
  }
  if (path.field.empty() && is_collatable_type(type.id) && type.collation == Collation::kDefault)
    type.collation = collation_;
  auto parameter = std::ranges::find(parameters_, path, &Parameter::path);
  if (parameter == parameters_.end() || field_count > 0)
    parameter = parameters_.insert(parameters_.end(), {path, type, field_count});
  if (constants_engine_ != nullptr) {
    SIDEDB_ASSIGN(auto values, read_parameters({{Parameter{path, type}}}, variables_));
    SIDEDB_TRY(update_enum_labels(constants_engine_->get_catalog()->user_objects, type.id, values->front()));
    return make_constant(type, std::move(values->front()));
  }
  return make_expression({.kind = ExpressionKind::kParameter,
                          .type = type,
                          .index = static_cast<size_t>(parameter - parameters_.begin())});
}

Result<std::optional<std::vector<Value>>> read_parameters(std::span<const VariableBindings::Parameter> parameters,
                                                          std::span<const Variable> variables) {
  std::vector<Value> values;
  values.reserve(parameters.size());
  size_t listed_index = 0;  // of the next field of a *
  for (const auto& [path, type, field_count] : parameters) {
    const Variable& variable = variables[path.variable_index];
    if (path.field.empty()) {
      if (variable.type != type) return std::nullopt;
      SIDEDB_ASSIGN(values.emplace_back(), variable.get_value());
      continue;
    }
    SIDEDB_TRY(variable.field_status);
    const Result<size_t> index = find_field_index(variable, path.field);
    if (!index || variable.columns[*index].type != type) return std::nullopt;
    if (field_count > 0) {
      if (field_count != variable.columns.size() || *index != listed_index) return std::nullopt;
      listed_index = (listed_index + 1) % field_count;
    }
    values.push_back(variable.fields[*index]);
  }
  return std::optional(std::move(values));
}

}  // namespace sidedb
