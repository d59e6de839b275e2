// The methods of ExpressionBinder for operators, function calls and aggregates.
#include <algorithm>

#include "sql/binder/expression_binder.h"
#include "sql/binder/named_arguments.h"
#include "sql/expression/collation.h"
#include "sql/expression/setting_usage.h"
#include "sql/functions/enum_functions.h"
#include "types/object_reference.h"
#include "types/oid_qualifier.h"
#include "types/record.h"

namespace sidedb {
namespace {

bool is_aggregate_name(std::string_view name) {
  const std::deque<Function>* overloads = FunctionRegistry::get_instance().find_overloads(name);
  return overloads != nullptr && overloads->front().aggregate.has_value();
}

bool is_null_literal(const ExpressionPointer& expression) {
  return expression->kind == ExpressionKind::kConstant && expression->type.id == TypeId::kUnknown &&
         expression->constant.is_null();
}

Status prepend_current_date(BindContext& context, ExpressionList& arguments) {
  if (arguments[0]->type.id == TypeId::kXid) return make_unsupported_error("age(xid)");
  SIDEDB_ASSIGN(ExpressionPointer date,
                context.coerce_expression(make_builtin_call("now", {}), {TypeId::kDate}, CastContext::kExplicit));
  arguments.insert(arguments.begin(), std::move(date));
  return Ok{};
}

// A row as the key of a JSON object fails when the call is evaluated, as in PostgreSQL. Release 0.1.0 used the row's
// JSON text, which stored definitions still do. So a new definition cannot have such a key.
Status convert_row_keys(BindContext& context, std::string_view function_name, ExpressionList& arguments) {
  const DefinitionKind kind = context.get_options().definition_kind;
  if (kind == DefinitionKind::kNone) return Ok{};
  if (!function_name.ends_with("_build_object") && !function_name.ends_with("_object_agg")) return Ok{};
  for (size_t i = 0; i < arguments.size(); i += 2) {
    if (arguments[i]->type.id != TypeId::kRecord) continue;
    if (kind == DefinitionKind::kNew)
      return make_unsupported_error(fmt::format("a row as a key of {} in a view, DEFAULT or CHECK", function_name));
    SIDEDB_ASSIGN(const ExpressionPointer document,
                  ExpressionBinder(context, {}).make_resolved_call("to_json", {arguments[i]}, CallSyntax::kFunction));
    SIDEDB_ASSIGN(arguments[i], context.coerce_expression(document, {TypeId::kText}, CastContext::kExplicit));
  }
  return Ok{};
}

}  // namespace

Result<const Function*> ExpressionBinder::resolve_call(std::string_view name, ExpressionList& arguments,
                                                       CallSyntax syntax) {
  // A name is compared as text, but an untyped operand is a name too, which has a maximum length.
  for (size_t i = 0; i < 2 && arguments.size() == 2 && is_comparison_symbol(name); ++i) {
    if (arguments[i]->type.id != TypeId::kUnknown || arguments[1 - i]->type.id != TypeId::kName) continue;
    SIDEDB_ASSIGN(arguments[i], context_.coerce_expression(arguments[i], {TypeId::kName}));
  }
  SIDEDB_TRY(convert_row_keys(context_, name, arguments));
  const std::vector<TypeId> types = list_expression_types(arguments);
  SIDEDB_ASSIGN(const Function* function, resolve_overload(*context_.get_options().functions, name, types, syntax));
  for (size_t i = 0; i < arguments.size(); ++i) {
    ExpressionPointer& argument = arguments[i];
    SIDEDB_ASSIGN(const TypeId type, resolve_parameter_type(*function, types, i));
    if (is_comparison_symbol(name)) SIDEDB_TRY(check_comparable_type(type));
    if (type == kAnyType && argument->kind == ExpressionKind::kParameter && argument->type.id == TypeId::kUnknown) {
      return make_error(ErrorCode::kIndeterminateDatatype, "could not determine data type of parameter ${}",
                        argument->index + 1);
    }
    if (name == "pg_typeof") continue;  // it reports an untyped literal as such
    SIDEDB_ASSIGN(argument, type == kAnyType ? context_.resolve_unknown_type(argument)
                                             : context_.coerce_expression(argument, {type}));
  }
  collect_read_settings(function, function->result_type, arguments, context_.get_plan().read_settings);
  if (auto& functions = context_.get_plan().volatile_functions;
      function->has_flag(Function::kVolatile) && std::ranges::count(functions, function) == 0)
    functions.push_back(function);
  if ((function->flags & Function::kUsesCharacterRules) == 0) return function;
  return &context_.get_options().functions->get_variant(
      *function, get_character_rules(combine_collations(arguments), context_.get_catalog().character_rules));
}

Result<ExpressionPointer> ExpressionBinder::make_resolved_call(std::string_view name, ExpressionList arguments,
                                                               CallSyntax syntax) {
  SIDEDB_ASSIGN(const Function* function, resolve_call(name, arguments, syntax));
  if (function->aggregate)
    return make_error(ErrorCode::kGroupingError, "aggregate functions are not allowed in {}", scope_.clause_name);
  if (takes_enum_definition(name)) {
    SIDEDB_ASSIGN(ExpressionPointer definition, context_.bind_enum_definition(arguments[0]->type.id));
    arguments.push_back(std::move(definition));
  }
  return make_call(*function, std::move(arguments));
}

Result<ExpressionPointer> ExpressionBinder::bind_operator(const PgQuery__AExpr& expression) {
  SIDEDB_ASSIGN(const std::string_view name, get_builtin_name(SIDEDB_NODE_LIST(expression, name)));
  std::vector<ParseNode*> operand_nodes;
  if (expression.lexpr != nullptr) operand_nodes.push_back(expression.lexpr);
  const bool has_list = expression.rexpr->node_case == PG_QUERY__NODE__NODE_LIST;
  std::ranges::copy(has_list ? SIDEDB_NODE_LIST(*expression.rexpr->list, items) : ParseNodeList(&expression.rexpr, 1),
                    std::back_inserter(operand_nodes));
  if (auto comparison = bind_row_operator(expression.kind, name, operand_nodes); !comparison || *comparison)
    return comparison;
  SIDEDB_ASSIGN(ExpressionList operands, bind_expressions(operand_nodes));

  switch (expression.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
      return make_resolved_call(name, std::move(operands));
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
      return bind_array_comparison(ExpressionKind::kAny, name, std::move(operands));
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
      return bind_array_comparison(ExpressionKind::kAll, name, std::move(operands));
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return bind_in_list(name, std::move(operands));
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return bind_nullif(std::move(operands));
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      return bind_distinctness(std::move(operands));
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT: {
      SIDEDB_ASSIGN(ExpressionPointer is_distinct, bind_distinctness(std::move(operands)));
      return make_builtin_call(kNotFunction, {std::move(is_distinct)});
    }
    default:
      return bind_between(expression.kind, operands);
  }
}

// As in PostgreSQL, several items without columns get their common type with the operand. Other items are compared one
// by one.
Result<ExpressionPointer> ExpressionBinder::bind_in_list(std::string_view operator_name, ExpressionList operands) {
  const std::span items = std::span(operands).subspan(1);
  const bool is_negated = operator_name != "=";
  std::vector<TypeId> types = {operands[0]->type.id};
  for (const ExpressionPointer& item : items) {
    if (!reads_own_column(item)) types.push_back(item->type.id);
  }
  const Result<TypeId> common_type = select_common_type(types, "IN");
  const bool has_common_type = types.size() > 2 && common_type;
  const ExpressionPointer written_operand = operands[0];
  for (size_t i = 0; has_common_type && i < operands.size(); ++i) {
    if (i == 0 ? types[0] != TypeId::kUnknown : reads_own_column(operands[i])) continue;
    SIDEDB_ASSIGN(operands[i], context_.coerce_expression(operands[i], {*common_type}));
  }
  if (has_common_type && std::ranges::none_of(items, &Expression::reads_slots)) {
    // The operator for another number type and real converts to double precision.
    const TypeId type =
        *common_type == TypeId::kReal && operands[0]->type.id != TypeId::kReal ? TypeId::kDouble : *common_type;
    for (ExpressionPointer& operand : operands) {
      SIDEDB_ASSIGN(operand, context_.coerce_expression(operand, {type}));
    }
    SIDEDB_TRY(check_comparable_type(type));
    ExpressionPointer is_member =
        make_expression({.kind = ExpressionKind::kIn, .type = {TypeId::kBoolean}, .arguments = std::move(operands)});
    return is_negated ? make_builtin_call(kNotFunction, {is_member}) : is_member;
  }
  ExpressionList comparisons;
  for (const ExpressionPointer& item : items) {
    ExpressionPointer operand = operands[0];
    if (has_common_type && reads_own_column(item)) {  // a literal is read again in the type of that item
      SIDEDB_ASSIGN(operand, context_.apply_inferred_type(written_operand));
    }
    SIDEDB_ASSIGN(comparisons.emplace_back(), make_resolved_call(operator_name, {operand, item}));
  }
  return make_logical_expression(is_negated ? ExpressionKind::kAnd : ExpressionKind::kOr, std::move(comparisons));
}

Result<ExpressionPointer> ExpressionBinder::bind_between(PgQuery__AExprKind kind, const ExpressionList& operands) {
  const bool is_symmetric =
      kind == PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM || kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  const bool is_negated =
      kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN || kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  const auto compare_with_bound = [&](std::string_view symbol, size_t bound_index) -> Result<ExpressionPointer> {
    SIDEDB_ASSIGN(ExpressionPointer operand, context_.apply_inferred_type(operands[0]));
    SIDEDB_ASSIGN(ExpressionPointer bound, context_.apply_inferred_type(operands[bound_index]));
    return make_resolved_call(symbol, {std::move(operand), std::move(bound)});
  };
  ExpressionList alternatives;
  for (size_t lower = 1; lower <= (is_symmetric ? 2 : 1); ++lower) {
    SIDEDB_ASSIGN(ExpressionPointer lower_test, compare_with_bound(">=", lower));
    SIDEDB_ASSIGN(ExpressionPointer upper_test, compare_with_bound("<=", 3 - lower));
    alternatives.push_back(make_logical_expression(ExpressionKind::kAnd, {lower_test, upper_test}));
  }
  ExpressionPointer is_between = make_logical_expression(ExpressionKind::kOr, std::move(alternatives));
  return is_negated ? make_builtin_call(kNotFunction, {is_between}) : is_between;
}

Result<ExpressionPointer> ExpressionBinder::bind_distinctness(ExpressionList operands) {
  if (is_null_literal(operands[1])) return make_resolved_call(kIsNotNullFunction, {operands[0]});
  SIDEDB_TRY(resolve_call("=", operands, CallSyntax::kOperator));
  return make_builtin_call(kIsDistinctFunction, std::move(operands));
}

Result<ExpressionPointer> ExpressionBinder::bind_nullif(ExpressionList operands) {
  const ExpressionPointer original = operands[0];
  SIDEDB_TRY(resolve_call("=", operands, CallSyntax::kOperator));
  // PostgreSQL compares integers, dates and timestamps, or a name and text, without converting the first.
  const auto have_category = [&](bool (*has_category)(TypeId)) {
    return has_category(original->type.id) && has_category(operands[1]->type.id);
  };
  const bool keeps_type =
      have_category(is_integer_type) || have_category(is_datetime_type) || original->type.id == TypeId::kName;
  return bind_with_operand(
      keeps_type ? original : operands[0], [&](const ExpressionPointer& value) -> Result<ExpressionPointer> {
        SIDEDB_ASSIGN(ExpressionPointer is_equal, make_resolved_call("=", {value, operands[1]}));
        return make_expression({.kind = ExpressionKind::kCase,
                                .type = value->type,
                                .arguments = {std::move(is_equal), make_constant(value->type, Value()), value}});
      });
}

Result<ExpressionPointer> ExpressionBinder::bind_function_call(const PgQuery__FuncCall& call) {
  if (!list_called_routines(context_, call).empty()) {
    SIDEDB_ASSIGN(ExpressionPointer result, bind_routine_call(call, RoutineUse::kValue));
    if (result->function == nullptr || !result->function->set_returning) return result;
    return make_unsupported_error("a set-returning function at this position");
  }
  if (const auto qualified = read_relation_name(SIDEDB_NODE_LIST(call, funcname)); qualified && call.n_funcname > 1) {
    if (parse_oid_qualifier(qualified->schema_name))
      return make_unsupported_error(fmt::format("function {} in this context", qualified->name));
    if (qualified->schema_name != "pg_catalog" && qualified->schema_name != "information_schema")
      return make_error(ErrorCode::kUndefinedFunction, "function {} does not exist", *qualified);
  }
  SIDEDB_TRY(check_supported_fields(call.base, {"funcname", "args", "agg_star", "agg_distinct", "funcformat"}));
  SIDEDB_ASSIGN(const std::string_view name, get_builtin_name(SIDEDB_NODE_LIST(call, funcname)));
  if (is_aggregate_name(name))
    return make_error(ErrorCode::kGroupingError, "aggregate functions are not allowed in {}", scope_.clause_name);
  const bool takes_sequence = takes_sequence_argument(name);
  ExpressionList arguments;
  SIDEDB_ASSIGN(const auto argument_nodes, order_arguments(name, SIDEDB_NODE_LIST(call, args)));
  for (const ParseNode* node : argument_nodes) {
    if (node == nullptr) {
      arguments.push_back(make_constant({TypeId::kInteger}, Value::make_integer(0)));
      continue;
    }
    const bool is_sequence = takes_sequence && arguments.empty();
    SIDEDB_ASSIGN(arguments.emplace_back(), is_sequence ? bind_sequence_argument(*node) : bind_expression(*node));
  }
  if (is_syntax_function(name)) {
    return make_error(ErrorCode::kUndefinedFunction, "function \"{}\" does not exist", name);
  }
  if (arguments.size() == 1) {
    // PostgreSQL would look for a field of that name.
    if (arguments[0]->type.id == TypeId::kRecord && context_.get_options().functions->find_overloads(name) == nullptr)
      return make_unsupported_error(fmt::format("function {}(record)", name));
    if (const SqlType type = arguments[0]->type; name == "pg_typeof" && (is_row_type(type) || is_enum_type(type.id) ||
                                                                         is_enum_type(get_element_type(type.id)))) {
      const auto oid = static_cast<uint32_t>(get_external_type(type).id);
      return context_.resolve_object_reference(make_constant({TypeId::kRegtype}, make_object_reference({oid})));
    }
    // An array of a table's rows has the type record[] here, and the table's array type in PostgreSQL.
    if (name == "pg_typeof" && get_element_type(arguments[0]->type.id) == TypeId::kRecord)
      return make_unsupported_error("pg_typeof of an array of rows");
    // The name of a type, as in date(x), is a cast.
    const Result<SqlType> type = resolve_type_name(name);
    if (type.has_error(ErrorCode::kFeatureNotSupported)) return type.get_error();
    if (type && get_catalog_type_name(type->id) == name && type->id != TypeId::kUnknown &&
        is_cast_allowed(arguments[0]->type.id, type->id, CastContext::kExplicit))
      return context_.coerce_expression(arguments[0], *type, CastContext::kExplicit);
    if (name == "age") SIDEDB_TRY(prepend_current_date(context_, arguments));
  }
  SIDEDB_ASSIGN(ExpressionPointer expression, make_resolved_call(name, std::move(arguments), CallSyntax::kFunction));
  if (expression->function != nullptr && expression->function->set_returning) {
    return make_unsupported_error(fmt::format("set-returning function {} at this position", name));
  }
  if (call.agg_star != 0 || call.agg_distinct != 0) {
    return make_error(ErrorCode::kWrongObjectType, "* or DISTINCT specified, but {} is not an aggregate function",
                      name);
  }
  return expression;
}

// A constant name is resolved now, and any other at execution. So is one of type text in a default, as in PostgreSQL.
Result<ExpressionPointer> ExpressionBinder::bind_sequence_argument(const ParseNode& node) {
  const bool is_regclass_cast = node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
                                get_string(*SIDEDB_NODE_LIST(*node.type_cast->type_name, names).back()) == "regclass";
  SIDEDB_ASSIGN(ExpressionPointer name, bind_expression(is_regclass_cast ? *node.type_cast->arg : node));
  const bool is_late_bound = name->type.id != TypeId::kUnknown && scope_.clause_name == "DEFAULT";
  const TypeId type = name->type.id;
  const bool is_oid = is_integer_type(type) || type == TypeId::kOid || type == TypeId::kRegclass;
  if (is_oid) {
    SIDEDB_ASSIGN(name, context_.coerce_expression(name, {TypeId::kRegclass}));
    SIDEDB_ASSIGN(name, context_.coerce_expression(name, {TypeId::kText}, CastContext::kExplicit));
  }
  SIDEDB_ASSIGN(
      ExpressionPointer lookup,
      make_resolved_call(kSequenceIdFunction, {name, make_constant({TypeId::kBoolean}, Value::make_boolean(is_oid))},
                         CallSyntax::kFunction));
  name = lookup->arguments[0];
  if (is_late_bound || name->kind != ExpressionKind::kConstant || name->constant.is_null()) return lookup;
  SIDEDB_ASSIGN(const Sequence* sequence,
                resolve_sequence_name(context_.get_catalog(), name->constant.get_string(), context_.get_search_path()));
  return context_.bind_sequence(*sequence);
}

}  // namespace sidedb
