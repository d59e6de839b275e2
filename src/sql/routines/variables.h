// The parameters and variables of one call of a routine, and their use in its SQL statements.
#pragma once

#include "sql/binder/variable_resolver.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

struct Variable {
  SqlType type;  // kUnspecified: it takes the type of its first value
  Value value;   // unless it is a record
  // A record keeps its columns when it becomes NULL. One without a row type has none before its first assignment.
  std::vector<ResultColumn> columns;
  std::vector<Value> fields;
  bool is_null_record = true;
  bool is_not_null = false;
  // An error if DDL has changed the type of a field that had a value. Reads fail until the whole record is assigned.
  Status field_status = Ok{};

  bool is_record() const { return type.id == TypeId::kRecord; }
  Result<Value> get_value() const;
};

Variable make_variable(const Catalog& catalog, SqlType type);
// These convert as an assignment does, or else through the text form.
Result<Value> convert_assigned_value(SessionState& session, Value value, SqlType source, SqlType target);
Status assign_variable(SessionState& session, Variable& variable, Value value, SqlType type);
// For a record. Missing values are NULL, so values may be empty.
Status assign_row(SessionState& session, Variable& variable, std::span<const ResultColumn> columns,
                  std::span<const Value> values);

// Whether two results of list_row_type_columns() have the same columns, whatever their names.
bool have_same_columns(std::span<const ResultColumn> left, std::span<const ResultColumn> right);
// Makes the values of a row with source_columns those of one with target_columns, which are of the same row type at
// another time. A column that the source lacks is NULL. kDatatypeMismatch if a value's column has another type.
Result<std::vector<Value>> map_row_values(std::span<const ResultColumn> source_columns, std::vector<Value> values,
                                          std::span<const ResultColumn> target_columns);
// Gives a variable of a row type the columns that the type has in catalog.
void update_row_type(const Catalog& catalog, Variable& variable);

// A name of a variable. Each links to the one that was visible before it, so its index stands for a whole scope.
struct VariableName {
  std::string name;
  std::string label;  // of its block, or the name of the routine
  size_t variable_index = 0;
  std::optional<size_t> previous;
};
using VariableScope = std::optional<size_t>;

struct VariablePath {
  size_t variable_index = 0;
  std::string field;  // empty for the whole variable

  bool operator==(const VariablePath&) const = default;
};

// parts is [label.]variable[.field].
std::optional<VariablePath> find_variable(std::span<const VariableName> names, VariableScope scope,
                                          std::span<const std::string_view> parts);

// Binds variables as the parameters of one plan.
class VariableBindings final : public VariableResolver {
 public:
  VariableBindings(std::span<const VariableName> names, VariableScope scope, std::span<const Variable> variables,
                   bool prefers_columns, Collation collation = Collation::kDefault)
      : VariableResolver(prefers_columns), names_(names), scope_(scope), variables_(variables), collation_(collation) {}

  Result<ExpressionPointer> bind_variable(std::span<const std::string_view> parts) override;
  Result<std::vector<std::pair<std::string, ExpressionPointer>>> bind_fields(
      std::span<const std::string_view> parts) override;

  // For a statement that is bound for one execution and takes no parameters.
  void bind_values_as_constants(EngineSession& engine) { constants_engine_ = &engine; }
  bool has_bound_variables() const override { return !parameters_.empty(); }

  struct Parameter {
    VariablePath path;
    SqlType type;
    size_t field_count = 0;  // of a record whose fields the plan lists
  };
  std::vector<Parameter> take_parameters() { return std::move(parameters_); }

 private:
  Result<ExpressionPointer> bind_path(const VariablePath& path, size_t field_count = 0);

  std::span<const VariableName> names_;
  VariableScope scope_;
  std::span<const Variable> variables_;
  Collation collation_;                        // of the variables that have none of their own
  EngineSession* constants_engine_ = nullptr;  // its catalog has the labels of enum constants
  std::vector<Parameter> parameters_;
};

// nullopt if a type is no longer the one for which the plan was built.
Result<std::optional<std::vector<Value>>> read_parameters(std::span<const VariableBindings::Parameter> parameters,
                                                          std::span<const Variable> variables);
Result<size_t> find_field_index(const Variable& variable, std::string_view field);

}  // namespace sidedb
