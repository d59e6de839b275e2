#include "sql/routines/routine_function.h"

#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/functions/function_records.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/routines/enum_labels.h"
#include "sql/routines/routine_execution.h"
#include "types/record.h"

namespace sidedb {
namespace {

struct RoutineFunction : Function {
  UserObjectPointer object;
  std::vector<ResultColumn> columns;                    // of a composite result, when the call was bound
  SharedMap<ObjectId, UserObjectPointer> user_objects;  // of the catalog at that time
  // The call is in a stored definition, such as a CHECK, whose plan may not be that of the running statement.
  bool is_stored_call = false;
};

Task<Result<NestedResult>> run_routine_call(const FunctionCall& call) {
  const auto& function = static_cast<const RoutineFunction&>(*call.expression.function);
  if (call.context.session == nullptr)
    co_return make_unsupported_error(fmt::format("function {} in this context", function.object->name));
  if (function.is_stored_call) {
    const PrivilegeRequirement requirement{describe_object(*function.object), kExecutePrivilege};
    SIDEDB_CO_TRY(get_authorization(*call.context.session).check_requirements({&requirement, 1}));
  }
  RoutineCall routine_call{function.object, call.arguments, {}, call.expression.type};
  for (const ExpressionPointer& argument : call.expression.arguments)
    routine_call.argument_types.push_back(argument->type);
  SIDEDB_CO_ASSIGN(NestedResult result, co_await call_routine(*call.context.session, std::move(routine_call)));
  for (std::vector<Value>& row : result.rows) {
    for (size_t i = 0; i < row.size(); ++i)
      SIDEDB_CO_TRY(
          update_enum_labels(function.user_objects, result.columns[i].type.id, row[i], UndefinedEnumValue::kKeep));
  }
  if (function.columns.empty() || have_same_columns(result.columns, function.columns)) co_return result;
  // DDL has changed the row type since the call was bound.
  for (std::vector<Value>& row : result.rows) {
    if (row.empty()) continue;
    SIDEDB_CO_ASSIGN(row, map_row_values(result.columns, std::move(row), function.columns));
  }
  result.columns = function.columns;
  co_return result;
}

Task<Result<Value>> compute_routine_value(FunctionCall call) {
  SIDEDB_CO_ASSIGN(NestedResult result, co_await run_routine_call(call));
  std::vector<Value>& row = result.rows.front();
  if (row.empty()) co_return Value();
  if (static_cast<const RoutineFunction&>(*call.expression.function).columns.empty()) co_return std::move(row[0]);
  co_return Variable{.type = call.expression.type,
                     .columns = std::move(result.columns),
                     .fields = std::move(row),
                     .is_null_record = false}
      .get_value();
}

Task<Result<RowGenerator>> start_routine_rows(FunctionCall call) {
  const UserRoutine& routine = *static_cast<const RoutineFunction&>(*call.expression.function).object->get_routine();
  NestedResult result;
  if (routine.is_strict && std::ranges::any_of(call.arguments, &Value::is_null)) {
    result.rows.resize(routine.returns_set ? 0 : 1);
  } else {
    SIDEDB_CO_ASSIGN(result, co_await run_routine_call(call));
  }
  co_return RowGenerator(
      [result = std::move(result), index = size_t{0}](std::span<Value> columns) mutable -> Result<bool> {
        if (index == result.rows.size()) return false;
        std::vector<Value>& row = result.rows[index++];
        row.resize(columns.size());
        std::ranges::move(row, columns.begin());
        return true;
      });
}

}  // namespace

Result<ExpressionPointer> make_routine_call(BindContext& context, const UserObjectPointer& object,
                                            ExpressionList arguments, RoutineUse use) {
  const UserRoutine& routine = *object->get_routine();
  const auto function = std::make_shared<RoutineFunction>();
  function->object = object;
  function->user_objects = context.get_catalog().user_objects;
  function->routine = object->id;
  function->is_stored_call = context.get_options().definition_kind != DefinitionKind::kNone;
  // The planner recognizes built-in functions by their names. No call is folded, because it needs the session.
  function->name = kRoutineCallName;
  function->parameter_types = routine.list_input_types();
  function->result_type = routine.result_type.id;
  function->flags = routine.volatility == 'v' ? Function::kVolatile : Function::kStable;
  const SqlType type = is_polymorphic_type(function->result_type) ? SqlType{get_call_result_type(*function, arguments)}
                                                                  : routine.result_type;
  function->columns = list_row_type_columns(context.get_catalog(), type);
  context.add_row_type(type);
  if (routine.returns_set || use != RoutineUse::kValue) {
    if (type.id == TypeId::kRecord && function->columns.empty())
      return make_unsupported_error(fmt::format("function {} without result columns at this position", object->name));
    std::vector<ResultColumn> columns = function->columns;
    const auto output = std::ranges::find_if(routine.parameters, &RoutineParameter::is_output);
    if (columns.empty() && output != routine.parameters.end() && !output->name.empty())
      columns = {{output->name, type}};
    function->set_returning =
        std::make_shared<const SetReturningFunction>(nullptr, std::move(columns), start_routine_rows);
    function->flags |= Function::kAcceptsNull;
  } else {
    function->compute_asynchronously = compute_routine_value;
    if (!routine.is_strict) function->flags |= Function::kAcceptsNull;
  }
  Plan& plan = context.get_plan();
  plan.routines.push_back(function);
  plan.calls_routines = plan.read_settings.may_read_any = true;
  return make_expression(
      {.kind = ExpressionKind::kCall, .type = type, .arguments = std::move(arguments), .function = function.get()});
}

}  // namespace sidedb
