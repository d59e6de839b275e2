// CREATE and ALTER of functions and procedures.
#include "sql/ddl/routine_statements.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/binder/expression_binder.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/ddl/view_definition.h"
#include "sql/functions/overload_resolution.h"
#include "sql/parser/expression_text.h"
#include "sql/routines/routine_execution.h"
#include "sql/routines/routine_types.h"
#include "sql/session/setting_statements.h"
#include "sql/system/object_literals.h"
#include "sql/system/user_object_names.h"
#include "types/record.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumParameterCountOfRoutine = 100;
constexpr size_t kMaximumRoutineBodyBytes = size_t{1} << 20;

Error make_routine_error(std::string message) { return {ErrorCode::kInvalidFunctionDefinition, std::move(message)}; }

Result<RoutineParameter> read_routine_parameter(const DdlContext& context, const PgQuery__FunctionParameter& node) {
  // In the order of the parser's modes, the last of which is for a parameter without a keyword.
  constexpr std::array kModes = {ParameterMode::kIn,       ParameterMode::kOut,   ParameterMode::kInOut,
                                 ParameterMode::kVariadic, ParameterMode::kTable, ParameterMode::kIn};
  const CatalogPointer catalog = context.get_catalog();
  RoutineParameter parameter{.name = node.name,
                             .mode = kModes.at(node.mode - PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_IN)};
  SIDEDB_ASSIGN(parameter.type, resolve_permitted_type(context.get_session(), *node.arg_type));
  if (!is_row_type(parameter.type)) parameter.type = {parameter.type.id};
  if (node.arg_type->setof != 0 || parameter.type.id == TypeId::kVoid || parameter.type.id == kTriggerType)
    return make_routine_error("a parameter cannot be a set, void or a trigger");
  if (parameter.mode == ParameterMode::kVariadic && !is_array_type(parameter.type.id) &&
      !is_polymorphic_array_type(parameter.type.id))
    return make_routine_error("VARIADIC parameter must be an array");
  if (node.defexpr == nullptr) return parameter;
  if (!parameter.is_input()) return make_routine_error("only input parameters can have default values");
  Plan plan;
  BindContext binding(*catalog, context.get_bind_options(DefinitionKind::kNew), plan);
  SIDEDB_ASSIGN(const ExpressionPointer value, ExpressionBinder(binding, {"DEFAULT"}).bind_expression(*node.defexpr));
  if (!is_polymorphic_type(parameter.type.id))
    SIDEDB_TRY(binding.coerce_for_assignment(value, parameter.type, "argument of DEFAULT"));
  if (!plan.sequences.empty() || plan.calls_routines || binding.has_local_time_literal())
    return make_unsupported_error("a parameter's default with a sequence, a user-defined function or a local time");
  SIDEDB_ASSIGN(std::string text, format_expression(*node.defexpr));
  if (value->type.id == TypeId::kUnknown && is_object_reference_type(get_scalar_type(parameter.type.id)))
    text += "::" + format_type_name(parameter.type.id);
  SIDEDB_ASSIGN(text, qualify_names_with_oids(context.get_session(), {}, text));
  SIDEDB_ASSIGN(parameter.default_expression, replace_names_by_oids(context.get_session(), {}, text));
  return parameter;
}

Status check_routine_parameters(const UserRoutine& routine) {
  if (routine.parameters.size() > kMaximumParameterCountOfRoutine)
    return make_error(ErrorCode::kTooManyArguments, "functions cannot have more than {} arguments",
                      kMaximumParameterCountOfRoutine);
  const RoutineParameter* previous_input = nullptr;
  for (const RoutineParameter& parameter : routine.parameters) {
    const auto has_same_name = [&](const RoutineParameter& other) {
      return other.name == parameter.name &&
             ((other.is_input() && parameter.is_input()) || (other.is_output() && parameter.is_output()));
    };
    if (!parameter.name.empty() && std::ranges::count_if(routine.parameters, has_same_name) > 1)
      return make_routine_error(fmt::format("parameter name \"{}\" used more than once", parameter.name));
    if (!parameter.is_input() && !routine.is_procedure) continue;  // a CALL has an argument for each OUT parameter
    if (previous_input != nullptr && previous_input->mode == ParameterMode::kVariadic)
      return make_routine_error("VARIADIC parameter must be the last input parameter");
    if (previous_input != nullptr && !previous_input->default_expression.empty() &&
        parameter.default_expression.empty())
      return make_routine_error("input parameters after one with a default value must also have defaults");
    previous_input = &parameter;
  }
  return Ok{};
}

// Several OUT parameters are a row type that has the routine's own OID.
Status set_result_type(const DdlContext& context, const PgQuery__CreateFunctionStmt& statement, ObjectId id,
                       UserRoutine& routine) {
  routine.result_type = {TypeId::kVoid};
  if (statement.return_type != nullptr) {
    SIDEDB_ASSIGN(const SqlType type, resolve_permitted_type(context.get_session(), *statement.return_type));
    routine.result_type = is_row_type(type) ? type : SqlType{type.id};
    routine.returns_set = statement.return_type->setof != 0;
  }
  std::vector<SqlType> outputs;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_output()) outputs.push_back(parameter.type);
  }
  if (outputs.empty() && statement.return_type == nullptr && !routine.is_procedure)
    return make_routine_error("function result type must be specified");
  if (!outputs.empty()) {
    const bool is_composite = outputs.size() > 1 || routine.is_procedure;
    const SqlType type = is_composite ? make_row_type(compute_oid(id)) : outputs[0];
    if (statement.return_type != nullptr && routine.result_type.id != type.id)
      return make_routine_error(
          fmt::format("function result type must be {} because of OUT parameters", format_type_name(type.id)));
    if (is_composite && std::ranges::any_of(outputs, is_polymorphic_type, &SqlType::id))
      return make_unsupported_error("one of several OUT parameters with a polymorphic type");
    routine.result_type = type;
  }
  const auto determines_result = [&](TypeId type) { return is_in_polymorphic_family(type, routine.result_type.id); };
  if (is_polymorphic_type(routine.result_type.id) &&
      std::ranges::none_of(routine.list_input_types(), determines_result))
    return make_routine_error("cannot determine result data type");
  if (routine.result_type.id == kTriggerType &&
      (!routine.parameters.empty() || routine.returns_set || routine.language != RoutineLanguage::kPlPgSql))
    return make_routine_error("a trigger function must be in PL/pgSQL, and cannot have declared arguments");
  return Ok{};
}

Status apply_setting_option(const DdlContext& context, const PgQuery__VariableSetStmt& statement,
                            UserRoutine& routine) {
  if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) routine.settings.clear();
  std::erase_if(routine.settings,
                [&](const auto& setting) { return absl::EqualsIgnoreCase(setting.first, statement.name); });
  if (statement.kind != PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE &&
      statement.kind != PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT)
    return Ok{};
  if (is_role_setting(statement.name))
    return make_unsupported_error(fmt::format("SET {} for a function", statement.name));
  SessionSettings& settings = context.get_session().connection.get_settings();
  const SessionSettings::Mark mark = settings.get_mark();
  const Result<TransactionOptions> options =
      statement.n_args == 0 ? TransactionOptions() : apply_set_statement(statement, settings);
  const Result<SessionSettings::Setting> setting = settings.get_setting(statement.name);
  settings.roll_back_to_mark(mark);
  SIDEDB_TRY(options);
  SIDEDB_TRY(setting);
  routine.settings.emplace_back(setting->name, setting->value);
  return Ok{};
}

Status apply_routine_option(const DdlContext& context, const PgQuery__DefElem& option, UserRoutine& routine) {
  const std::string_view name = option.defname;
  if (routine.is_procedure && name != "as" && name != "language" && name != "security" && name != "set" &&
      name != "transform")
    return make_routine_error(fmt::format("invalid attribute in procedure definition: {}", name));
  if (name == "set") return apply_setting_option(context, *option.arg->variable_set_stmt, routine);
  if (name == "window" || name == "transform" || name == "support" || (name == "as" && option.arg->list->n_items != 1))
    return make_unsupported_error(fmt::format("this {} clause of a function", absl::AsciiStrToUpper(name)));
  SIDEDB_ASSIGN(std::string value, get_constant_text(name == "as" ? *option.arg->list->items[0] : *option.arg));
  if (name == "language" && value != "sql" && value != "plpgsql")
    return make_unsupported_error(fmt::format("a function in language {}", value));
  if (name == "language") routine.language = value == "sql" ? RoutineLanguage::kSql : RoutineLanguage::kPlPgSql;
  if (name == "volatility") routine.volatility = value[0];
  if (name == "parallel") routine.parallel_safety = value[0];
  if (name == "strict") routine.is_strict = value == "true";
  if (name == "security") routine.is_security_definer = value == "true";
  if (name == "leakproof" && value == "true" &&
      !get_authorization(context.get_session()).get_current_roles().is_superuser)
    return Error{ErrorCode::kInsufficientPrivilege, "only superuser can define a leakproof function"};
  if (name == "leakproof") routine.is_leakproof = value == "true";
  if (name == "cost" || name == "rows") {
    double& estimate = name == "cost" ? routine.cost : routine.row_estimate;
    if (!absl::SimpleAtod(value, &estimate) || estimate <= 0)
      return make_error(ErrorCode::kInvalidParameterValue, "{} must be positive", absl::AsciiStrToUpper(name));
  }
  if (name == "as") routine.body = std::move(value);
  if (routine.body.size() <= kMaximumRoutineBodyBytes) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded, "the body of a function has at most {} bytes",
                    kMaximumRoutineBodyBytes);
}

// Views and defaults rely on these properties.
Status check_replacement(const UserRoutine& previous, const UserRoutine& routine) {
  if (previous.is_procedure != routine.is_procedure)
    return Error{ErrorCode::kWrongObjectType, "cannot change routine kind"};
  const auto list_outputs = [](const UserRoutine& definition) {
    std::vector<std::pair<std::string, SqlType>> outputs;
    for (const RoutineParameter& parameter : definition.parameters) {
      if (parameter.is_output() && is_row_type(definition.result_type))
        outputs.emplace_back(parameter.name, parameter.type);
    }
    return outputs;
  };
  if (previous.result_type != routine.result_type || previous.returns_set != routine.returns_set ||
      list_outputs(previous) != list_outputs(routine))
    return make_routine_error("cannot change return type of existing function");
  const auto is_compatible = [](const RoutineParameter& old_input, const RoutineParameter& input) {
    return (old_input.name.empty() || old_input.name == input.name) &&
           (old_input.default_expression.empty() || !input.default_expression.empty());
  };
  if (std::ranges::equal(previous.parameters | std::views::filter(&RoutineParameter::is_input),
                         routine.parameters | std::views::filter(&RoutineParameter::is_input), is_compatible))
    return Ok{};
  return make_routine_error("cannot change the name of an input parameter, or remove its default");
}

}  // namespace

Task<Status> create_routine(DdlContext& context, const PgQuery__CreateFunctionStmt& statement) {
  if (statement.sql_body != nullptr)
    co_return make_unsupported_error("BEGIN ATOMIC or RETURN, unlike a body in quotes,");
  SIDEDB_CO_TRY(
      co_await context.lock_schema(statement.replace != 0 ? SchemaLockMode::kChange : SchemaLockMode::kAddition));
  SIDEDB_CO_ASSIGN(QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(statement, funcname)));
  SIDEDB_CO_ASSIGN(name, context.qualify_new_name(std::move(name)));
  UserRoutine routine{.is_procedure = statement.is_procedure != 0};
  for (const ParseNode* option : SIDEDB_NODE_LIST(statement, options))
    SIDEDB_CO_TRY(apply_routine_option(context, *option->def_elem, routine));
  if (routine.language == RoutineLanguage::kInternal) co_return make_routine_error("no language specified");
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, parameters)) {
    SIDEDB_CO_ASSIGN(routine.parameters.emplace_back(), read_routine_parameter(context, *node->function_parameter));
  }
  SIDEDB_CO_TRY(check_routine_parameters(routine));
  UserObject object{ObjectId(context.allocate_ids()), name.schema_name, name.name};
  const UserRoutine* previous = nullptr;
  const CatalogPointer catalog = context.get_catalog();
  for (const UserObjectPointer& existing : list_user_routines(*catalog, name, {})) {
    if (statement.replace == 0 || !has_same_input_types(*existing->get_routine(), routine)) continue;
    SIDEDB_CO_TRY(check_owner(context.get_session(), describe_object(*existing)));
    if (existing->extension) co_return make_unsupported_error("replacing a function of an extension");
    object = *existing;
    previous = existing->get_routine();
    routine.owner = previous->owner;
  }
  SIDEDB_CO_TRY(set_result_type(context, statement, object.id, routine));
  if (previous != nullptr) SIDEDB_CO_TRY(check_replacement(*previous, routine));
  object.definition = std::move(routine);
  if (previous != nullptr) SIDEDB_CO_TRY(context.change_catalog(PutUserObject{object}));
  if (previous == nullptr) SIDEDB_CO_TRY(add_user_object(context, object));
  if (context.get_session().get_setting("check_function_bodies")->value == "off") co_return Ok{};
  co_return validate_routine(context.get_session(), context.get_catalog()->user_objects.at(object.id));
}

Task<Status> alter_routine(DdlContext& context, const PgQuery__AlterFunctionStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  const ParseNode name{.node_case = PG_QUERY__NODE__NODE_OBJECT_WITH_ARGS, .object_with_args = statement.func};
  SIDEDB_CO_ASSIGN(const auto existing, resolve_owned_object(context, statement.objtype, name));
  if (existing->extension) co_return make_unsupported_error("changing a function of an extension");
  UserObject object = *existing;
  for (const ParseNode* option : SIDEDB_NODE_LIST(statement, actions))
    SIDEDB_CO_TRY(apply_routine_option(context, *option->def_elem, std::get<UserRoutine>(object.definition)));
  co_return context.change_catalog(PutUserObject{std::move(object)});
}

}  // namespace sidedb
