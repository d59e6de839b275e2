// The methods of ExpressionBinder for calls of the functions in the catalog.
#include <fmt/ranges.h>

#include "catalog/relation_privileges.h"
#include "catalog/user_object_lookup.h"
#include "sql/binder/expression_binder.h"
#include "sql/parser/expression_text.h"
#include "sql/routines/routine_function.h"
#include "types/oid_qualifier.h"
#include "types/record.h"

namespace sidedb {
namespace {

TypeId get_variadic_element_type(TypeId array_type) {
  if (array_type == TypeId::kAnyArray) return TypeId::kAnyElement;
  return array_type == TypeId::kAnyCompatibleArray ? TypeId::kAnyCompatible : get_element_type(array_type);
}

// A routine as one call could use it.
struct RoutineCandidate {
  UserObjectPointer object;
  std::vector<const RoutineParameter*> parameters;  // that the call supplies
  std::vector<size_t> positions;                    // in parameters, for each argument
  bool collects_arguments = false;                  // into the array of a VARIADIC parameter

  std::vector<TypeId> list_argument_types() const {
    std::vector<TypeId> types;
    for (const size_t position : positions) {
      const TypeId type = parameters[position]->type.id;
      const bool is_collected = collects_arguments && position + 1 == parameters.size();
      types.push_back(is_collected ? get_variadic_element_type(type) : type);
    }
    return types;
  }
};

// nullopt unless the numbers and names of the arguments fit. A positional argument has an empty name.
std::optional<RoutineCandidate> match_arguments(UserObjectPointer object, std::span<const std::string_view> names,
                                                bool passes_array) {
  RoutineCandidate candidate{std::move(object)};
  const UserRoutine& routine = *candidate.object->get_routine();
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_input() || routine.is_procedure) candidate.parameters.push_back(&parameter);
  }
  const auto& parameters = candidate.parameters;
  candidate.collects_arguments = !passes_array && !parameters.empty() &&
                                 parameters.back()->mode == ParameterMode::kVariadic &&
                                 names.size() >= parameters.size();
  for (size_t i = 0; i < names.size(); ++i) {
    size_t position = candidate.collects_arguments ? std::min(i, parameters.size() - 1) : i;
    if (!names[i].empty()) {
      position = std::ranges::find(parameters, names[i], &RoutineParameter::name) - parameters.begin();
      if (candidate.collects_arguments || std::ranges::count(candidate.positions, position) > 0) return std::nullopt;
    }
    if (position >= parameters.size()) return std::nullopt;
    candidate.positions.push_back(position);
  }
  for (size_t i = 0; i < parameters.size(); ++i) {
    if (parameters[i]->default_expression.empty() && std::ranges::count(candidate.positions, i) == 0)
      return std::nullopt;
  }
  return candidate;
}

// Overload resolution knows all row types as record. A row without the type of a relation fits each of them.
bool accepts_row_types(const RoutineCandidate& candidate, const ExpressionList& arguments) {
  const auto is_relation_row = [](SqlType type) { return get_external_type(type).id != type.id; };
  for (size_t i = 0; i < arguments.size(); ++i) {
    const SqlType type = candidate.parameters[candidate.positions[i]]->type;
    if (is_relation_row(type) && is_relation_row(arguments[i]->type) && type != arguments[i]->type) return false;
  }
  return true;
}

// The result is empty if a built-in overload of name fits best.
Result<std::optional<RoutineCandidate>> choose_candidate(const FunctionRegistry& builtins, const QualifiedName& name,
                                                         std::span<const RoutineCandidate> candidates,
                                                         std::span<const TypeId> types, bool has_names,
                                                         const SearchPath& search_path) {
  FunctionRegistry overloads;
  const auto add_candidate = [&](const RoutineCandidate& candidate) {
    overloads.add_function(
        {.name = name.name, .parameter_types = candidate.list_argument_types(), .aggregate = Aggregate()});
  };
  std::ranges::for_each(candidates, add_candidate);
  // They replace the candidates with the same types, because pg_catalog is first unless the search path names it.
  if (const auto* builtin_overloads = builtins.find_overloads(name.name);
      builtin_overloads != nullptr && name.schema_name.empty() && !has_names && !is_syntax_function(name.name)) {
    for (const Function& overload : *builtin_overloads) {
      if (!overload.is_unicode_variant()) overloads.add_function(overload);
    }
  }
  const auto builtin_schema = std::ranges::find(search_path, "pg_catalog");
  for (const RoutineCandidate& candidate : candidates) {
    if (builtin_schema != search_path.end() &&
        std::ranges::find(search_path, candidate.object->schema_name) < builtin_schema)
      add_candidate(candidate);
  }
  SIDEDB_ASSIGN(const Function* function, resolve_overload(overloads, name.name, types, CallSyntax::kFunction));
  if (function->name.data() != name.name.data()) return std::nullopt;
  std::vector<RoutineCandidate> matches;
  std::ranges::copy_if(candidates, std::back_inserter(matches), [&](const RoutineCandidate& candidate) {
    return candidate.list_argument_types() == function->parameter_types;
  });
  const std::string& first_schema = matches.front().object->schema_name;
  std::erase_if(matches, [&](const RoutineCandidate& match) { return match.object->schema_name != first_schema; });
  if (matches.size() > 1)
    std::erase_if(matches, [](const RoutineCandidate& match) { return match.collects_arguments; });
  if (matches.size() == 1) return std::optional(matches.front());
  return make_error(ErrorCode::kAmbiguousFunction, "the call of function {} is not unique", name);
}

Result<ExpressionPointer> bind_parameter_default(BindContext& context, const RoutineParameter& parameter) {
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(parameter.default_expression));
  const auto stored_scope = context.enter_view();
  SIDEDB_ASSIGN(ExpressionPointer value, ExpressionBinder(context, {"DEFAULT"}).bind_expression(parsed.get_node()));
  if (is_polymorphic_type(parameter.type.id)) return value;
  return context.coerce_for_assignment(std::move(value), parameter.type, "the default");
}

// Coerces arguments, and returns one value for each of candidate.parameters.
Result<ExpressionList> complete_arguments(BindContext& context, RoutineCandidate candidate, ExpressionList arguments) {
  // A default of a polymorphic parameter takes part in resolving the types, like an argument.
  for (size_t i = 0; i < candidate.parameters.size(); ++i) {
    if (std::ranges::count(candidate.positions, i) > 0) continue;
    SIDEDB_ASSIGN(arguments.emplace_back(), bind_parameter_default(context, *candidate.parameters[i]));
    candidate.positions.push_back(i);
  }
  const Function signature{.parameter_types = candidate.list_argument_types()};
  const std::vector<TypeId> types = list_expression_types(arguments);
  ExpressionList values(candidate.parameters.size());
  for (size_t i = 0; i < arguments.size(); ++i) {
    SIDEDB_ASSIGN(const TypeId type, resolve_parameter_type(signature, types, i));
    SIDEDB_ASSIGN(arguments[i], context.coerce_expression(arguments[i], {type}));
    values[candidate.positions[i]] = arguments[i];
  }
  if (candidate.collects_arguments) {
    arguments.erase(arguments.begin(), arguments.begin() + std::ssize(values) - 1);
    SIDEDB_ASSIGN(const TypeId array_type, resolve_array_type(arguments.front()->type.id));
    values.back() = make_expression({.kind = ExpressionKind::kCall,
                                     .type = {array_type},
                                     .arguments = std::move(arguments),
                                     .function = &FunctionRegistry::get_instance().get_function(kArrayFunction)});
  }
  return values;
}

}  // namespace

std::vector<UserObjectPointer> list_called_routines(const BindContext& context, const PgQuery__FuncCall& call) {
  const Result<QualifiedName> name = read_relation_name(SIDEDB_NODE_LIST(call, funcname));
  if (context.get_catalog().user_objects.empty() || !name) return {};
  // Stored text has an OID wherever it does not mean a built-in function.
  if (context.has_only_oid_names() && !parse_oid_qualifier(name->schema_name)) return {};
  if (!name->schema_name.empty()) return list_user_routines(context.get_catalog(), *name, context.get_search_path());
  // One hides another only if both fit the call, so all are listed, in the order of the search path.
  std::vector<UserObjectPointer> routines;
  for (const std::string& schema_name : context.get_search_path()) {
    for (UserObjectPointer& routine : list_user_routines(context.get_catalog(), *name, {schema_name})) {
      if (std::ranges::count(routines, routine) == 0) routines.push_back(std::move(routine));
    }
  }
  return routines;
}

Result<ExpressionPointer> ExpressionBinder::bind_routine_call(const PgQuery__FuncCall& call, RoutineUse use) {
  SIDEDB_TRY(check_supported_fields(call.base, {"funcname", "args", "funcformat", "func_variadic"}));
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(call, funcname)));
  ExpressionList arguments;
  std::vector<std::string_view> names;
  for (const ParseNode* node : SIDEDB_NODE_LIST(call, args)) {
    const bool is_named = node->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
    if (!is_named && !names.empty() && !names.back().empty())
      return Error{ErrorCode::kSyntaxError, "positional argument cannot follow named argument"};
    names.emplace_back(is_named ? node->named_arg_expr->name : "");
    SIDEDB_ASSIGN(arguments.emplace_back(), bind_expression(is_named ? *node->named_arg_expr->arg : *node));
  }
  std::vector<RoutineCandidate> candidates;
  for (UserObjectPointer& object : list_called_routines(context_, call)) {
    auto candidate = match_arguments(std::move(object), names, call.func_variadic != 0);
    if (candidate && accepts_row_types(*candidate, arguments)) candidates.push_back(*std::move(candidate));
  }
  SIDEDB_ASSIGN(const auto candidate,
                choose_candidate(*context_.get_options().functions, name, candidates, list_expression_types(arguments),
                                 !names.empty() && !names.back().empty(), context_.get_search_path()));
  if (!candidate) {
    if (use == RoutineUse::kProcedure) return make_error(ErrorCode::kWrongObjectType, "{} is not a procedure", name);
    if (takes_sequence_argument(name.name))
      return make_unsupported_error(fmt::format("built-in function {} beside a user's function of that name", name));
    return make_resolved_call(name.name, std::move(arguments), CallSyntax::kFunction);
  }
  const UserObject& object = *candidate->object;
  const UserRoutine& routine = *object.get_routine();
  if (routine.is_procedure != (use == RoutineUse::kProcedure))
    return make_error(ErrorCode::kWrongObjectType, "{} is {} procedure", object.name,
                      routine.is_procedure ? "a" : "not a");
  context_.add_named_object(candidate->object, name, call.location);
  context_.get_plan().add_privilege_requirement({describe_object(object), kExecutePrivilege});
  SIDEDB_ASSIGN(arguments, complete_arguments(context_, *candidate, std::move(arguments)));
  if (routine.language == RoutineLanguage::kInternal)
    return make_resolved_call(routine.body, std::move(arguments), CallSyntax::kFunction);
  return make_routine_call(context_, candidate->object, std::move(arguments), use);
}

}  // namespace sidedb
