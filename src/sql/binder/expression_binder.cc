#include "sql/binder/expression_binder.h"

#include <algorithm>
#include <bit>

#include <absl/strings/numbers.h>
#include "common/interruption.h"
#include "sql/expression/collation.h"
#include "sql/expression/setting_usage.h"
#include "sql/functions/record_functions.h"
#include "sql/parser/literal_extraction.h"

namespace sidedb {
namespace {

constexpr SqlType kBooleanType{TypeId::kBoolean};
constexpr std::string_view kSystemColumnNames[] = {"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"};

// A keyword such as CURRENT_DATE: the result of a function, cast to type.
struct ValueFunction {
  PgQuery__SQLValueFunctionOp operation;
  std::string_view function_name;
  TypeId type;
};

constexpr ValueFunction kValueFunctions[] = {
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE, "now", TypeId::kDate},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP, "now", TypeId::kTimestampTz},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N, "now", TypeId::kTimestampTz},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME, "now", TypeId::kTime},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N, "now", TypeId::kTime},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP, "now", TypeId::kTimestamp},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N, "now", TypeId::kTimestamp},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE, "current_user", TypeId::kName},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER, "current_user", TypeId::kName},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER, "current_user", TypeId::kName},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER, "session_user", TypeId::kName},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG, "current_database", TypeId::kName},
    {PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA, "current_schema", TypeId::kName},
};

// Interval types have no fields, except in a literal such as INTERVAL '90' DAY. Returns null for any other cast.
Result<ExpressionPointer> bind_interval_literal(const PgQuery__TypeCast& cast) {
  const PgQuery__TypeName& type = *cast.type_name;
  if (type.n_typmods != 1 || type.n_array_bounds != 0 ||
      get_string(*SIDEDB_NODE_LIST(type, names).back()) != "interval")
    return nullptr;
  const Result<std::string> modifier = get_constant_text(*type.typmods[0]);
  const Result<std::string> literal = get_constant_text(*cast.arg);
  int32_t count = 0;
  int32_t field_mask = 0;
  if (!modifier || !literal || cast.arg->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL ||
      !absl::SimpleAtoi(*literal, &count) || !absl::SimpleAtoi(*modifier, &field_mask) ||
      !std::has_single_bit(static_cast<uint16_t>(field_mask)))
    return nullptr;
  const SqlType result_type{TypeId::kInterval, make_interval_modifier(field_mask)};
  SIDEDB_ASSIGN(Value interval, parse_interval_with_fields(*literal, result_type.modifier));
  return make_constant(result_type, std::move(interval));
}

Result<ExpressionPointer> bind_constant(const ParseNode& node, const BindOptions& options) {
  const PgQuery__AConst& constant = *node.a_const;
  if (constant.isnull != 0) return make_constant({TypeId::kUnknown}, Value());
  if (constant.val_case == PG_QUERY__A__CONST__VAL_BOOLVAL) {
    return make_constant(kBooleanType, Value::make_boolean(constant.boolval->boolval != 0));
  }
  SIDEDB_ASSIGN(const std::string text, get_constant_text(node));
  const bool is_string = constant.val_case == PG_QUERY__A__CONST__VAL_SVAL;
  const TypeId type = is_string ? TypeId::kUnknown : get_number_literal_type(text);
  SIDEDB_ASSIGN(Value value, parse_text_value(is_string ? TypeId::kText : type, text));
  ExpressionPointer literal = make_constant({type}, std::move(value));
  if (is_string && options.observe_literal_node) options.observe_literal_node(node, literal);
  return literal;
}

}  // namespace

bool is_system_column_name(std::string_view name) { return std::ranges::count(kSystemColumnNames, name) > 0; }

std::vector<std::string_view> list_name_parts(const PgQuery__ColumnRef& column) {
  std::vector<std::string_view> parts;
  for (const ParseNode* field : SIDEDB_NODE_LIST(column, fields)) {
    if (field->node_case == PG_QUERY__NODE__NODE_STRING) parts.push_back(get_string(*field));
  }
  return parts;
}

ExpressionPointer make_builtin_call(std::string_view name, ExpressionList arguments) {
  return make_call(FunctionRegistry::get_instance().get_function(name), std::move(arguments));
}

Result<ExpressionPointer> ExpressionBinder::bind_expression(const ParseNode& node) {
  SIDEDB_TRY(check_interruption());
  Result<ExpressionPointer> expression = bind_node(node);
  if (expression && (*expression)->node_count > kMaximumExpressionNodes) {
    return make_error(ErrorCode::kStatementTooComplex, "expression exceeds the limit of {} nodes",
                      kMaximumExpressionNodes);
  }
  return expression;
}

Result<ExpressionPointer> ExpressionBinder::bind_node(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return bind_constant(node, context_.get_options());
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return context_.bind_parameter(node.param_ref->number);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_column_reference(*node.column_ref);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return bind_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return bind_collation(*node.collate_clause);
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return bind_array_constructor(*node.a_array_expr, {});
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return bind_row_constructor(node);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return bind_subscripts(*node.a_indirection);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return bind_operator(*node.a_expr);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_function_call(*node.func_call);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return bind_logical_operator(*node.bool_expr);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return bind_null_test(*node.null_test);
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return bind_boolean_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return bind_case(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return bind_coalesce(*node.coalesce_expr);
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return bind_greatest_or_least(*node.min_max_expr);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return bind_value_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return make_error(ErrorCode::kGroupingError, "grouping operations are not allowed in {}", scope_.clause_name);
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      return Error{ErrorCode::kSyntaxError, "DEFAULT is not allowed in this context"};
    default:
      return make_unsupported_error(node);
  }
}

Result<ExpressionList> ExpressionBinder::bind_expressions(ParseNodeList nodes) {
  ExpressionList expressions;
  for (const ParseNode* node : nodes) {
    SIDEDB_ASSIGN(expressions.emplace_back(), bind_expression(*node));
  }
  return expressions;
}

Result<ExpressionPointer> ExpressionBinder::bind_predicate(const ParseNode* node) {
  if (node == nullptr) return nullptr;
  return bind_condition(*node, scope_.clause_name);
}

Result<ExpressionPointer> ExpressionBinder::bind_condition(const ParseNode& node, std::string_view construct) {
  SIDEDB_ASSIGN(ExpressionPointer expression, bind_expression(node));
  return context_.coerce_for_assignment(std::move(expression), kBooleanType, fmt::format("argument of {}", construct));
}

Result<std::vector<TableReference*>> ExpressionBinder::resolve_qualifier(const PgQuery__ColumnRef& column) const {
  const ParseNodeList qualifier = SIDEDB_NODE_LIST(column, fields).first(column.n_fields - 1);
  if (qualifier.empty()) return scope_.tables;
  const std::string_view name = get_string(*qualifier.back());
  const auto found = std::ranges::find(scope_.tables, name, &TableReference::name);
  if (found == scope_.tables.end()) {
    return make_error(ErrorCode::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name);
  }
  return std::vector{*found};
}

Result<ExpressionPointer> ExpressionBinder::bind_column_reference(const PgQuery__ColumnRef& column) {
  if (VariableResolver* variables = context_.get_options().variables) {
    if (auto variable = variables->bind_variable(list_name_parts(column)); !variable || *variable) return variable;
  }
  const ParseNode& last_field = *SIDEDB_NODE_LIST(column, fields).back();
  if (last_field.node_case != PG_QUERY__NODE__NODE_STRING) return make_unsupported_error("a whole-row reference");
  const std::string_view name = get_string(last_field);
  SIDEDB_ASSIGN(const auto references, resolve_qualifier(column));
  ExpressionPointer expression;
  for (TableReference* reference : references) {
    const Column* definition = reference->table->find_column(name);
    if (definition == nullptr) continue;
    if (expression) return make_error(ErrorCode::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    expression = context_.bind_column(*reference, reference->table->get_column_index(definition->id));
  }
  if (expression) return expression;
  if (std::ranges::count(references, name, &TableReference::name) > 0) {
    return make_unsupported_error("a whole-row reference");
  }
  if (!references.empty() && is_system_column_name(name)) {
    return make_unsupported_error(fmt::format("system column \"{}\"", name));
  }
  if (scope_.clause_name == "DEFAULT") return make_unsupported_error("a column reference in a DEFAULT expression");
  return make_error(ErrorCode::kUndefinedColumn, "column \"{}\" does not exist", name);
}

Result<ExpressionPointer> ExpressionBinder::bind_cast(const PgQuery__TypeCast& cast) {
  if (Result<ExpressionPointer> literal = bind_interval_literal(cast); !literal || *literal) return literal;
  SIDEDB_ASSIGN(const SqlType type, context_.resolve_type_name(*cast.type_name));
  if (cast.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && is_array_type(type.id) && !is_vector_type(type.id))
    return bind_array_constructor(*cast.arg->a_array_expr, type);
  if (cast.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && is_vector_type(type.id)) {
    SIDEDB_ASSIGN(ExpressionPointer array,
                  bind_array_constructor(*cast.arg->a_array_expr, {get_array_type(get_element_type(type.id))}));
    SIDEDB_ASSIGN(ExpressionPointer text,
                  make_resolved_call("array_to_string",
                                     {std::move(array), make_constant({TypeId::kText}, Value::make_string(" ")),
                                      make_constant({TypeId::kText}, Value::make_string("NULL"))},
                                     CallSyntax::kFunction));
    return context_.coerce_expression(std::move(text), type, CastContext::kExplicit);
  }
  SIDEDB_ASSIGN(ExpressionPointer argument, bind_expression(*cast.arg));
  return context_.coerce_expression(std::move(argument), type, CastContext::kExplicit);
}

Result<ExpressionPointer> ExpressionBinder::bind_collation(const PgQuery__CollateClause& clause) {
  SIDEDB_ASSIGN(ExpressionPointer argument, bind_expression(*clause.arg));
  SIDEDB_TRY(check_collation(SIDEDB_NODE_LIST(clause, collname), argument->type.id));
  const std::string_view name = get_string(*SIDEDB_NODE_LIST(clause, collname).back());
  SIDEDB_TRY(context_.add_explicit_collation(name));
  return set_collation(std::move(argument), name == "default"               ? Collation::kExplicitDefault
                                            : name == kUnicodeCollationName ? Collation::kExplicitUnicode
                                                                            : Collation::kExplicitC);
}

Result<ExpressionPointer> ExpressionBinder::bind_logical_operator(const PgQuery__BoolExpr& expression) {
  const bool is_negation = expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR;
  const bool is_conjunction = expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  ExpressionList operands;
  for (const ParseNode* node : SIDEDB_NODE_LIST(expression, args)) {
    SIDEDB_ASSIGN(operands.emplace_back(), bind_condition(*node, is_negation ? "NOT" : "AND or OR"));
  }
  if (is_negation) return make_builtin_call(kNotFunction, std::move(operands));
  return make_logical_expression(is_conjunction ? ExpressionKind::kAnd : ExpressionKind::kOr, std::move(operands));
}

Result<ExpressionPointer> ExpressionBinder::bind_null_test(const PgQuery__NullTest& test) {
  SIDEDB_ASSIGN(ExpressionList columns, bind_row(*test.arg));
  const bool expects_null = test.nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL;
  if (test.arg->node_case != PG_QUERY__NODE__NODE_ROW_EXPR && columns[0]->type.id == TypeId::kRecord)
    return make_builtin_call(expects_null ? kRowIsNullFunction : kRowIsNotNullFunction, std::move(columns));
  for (ExpressionPointer& column : columns) {
    SIDEDB_ASSIGN(column, make_resolved_call(expects_null ? kIsNullFunction : kIsNotNullFunction, {column}));
  }
  return make_logical_expression(ExpressionKind::kAnd, std::move(columns));
}

Result<ExpressionPointer> ExpressionBinder::bind_boolean_test(const PgQuery__BooleanTest& test) {
  // The enumerators are TRUE, FALSE and UNKNOWN, each followed by its negation.
  const int position = test.booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE;
  const Value expected_values[] = {Value::make_boolean(true), Value::make_boolean(false), Value()};
  SIDEDB_ASSIGN(ExpressionPointer operand, bind_condition(*test.arg, "IS"));
  ExpressionPointer is_distinct = make_builtin_call(
      kIsDistinctFunction, {std::move(operand), make_constant(kBooleanType, expected_values[position / 2])});
  return position % 2 == 1 ? is_distinct : make_builtin_call(kNotFunction, {is_distinct});
}

Result<ExpressionPointer> ExpressionBinder::bind_with_operand(
    ExpressionPointer operand, absl::FunctionRef<Result<ExpressionPointer>(const ExpressionPointer&)> bind_body) {
  if (operand->volatility != Volatility::kVolatile) return bind_body(operand);
  const size_t slot = context_.allocate_slots();
  SIDEDB_ASSIGN(ExpressionPointer body, bind_body(make_slot_reference(operand->type, slot)));
  return make_expression(
      {.kind = ExpressionKind::kLet, .type = body->type, .arguments = {std::move(operand), body}, .index = slot});
}

Result<ExpressionPointer> ExpressionBinder::bind_case(const PgQuery__CaseExpr& expression) {
  if (expression.arg == nullptr) return bind_case_branches(expression, nullptr);
  SIDEDB_ASSIGN(ExpressionPointer operand, bind_expression(*expression.arg));
  SIDEDB_ASSIGN(operand, context_.resolve_unknown_type(operand));
  return bind_with_operand(operand, [&](const auto& reference) { return bind_case_branches(expression, reference); });
}

Result<ExpressionPointer> ExpressionBinder::bind_case_branches(const PgQuery__CaseExpr& expression,
                                                               const ExpressionPointer& operand) {
  ExpressionList conditions;
  // The default result comes first in type resolution.
  ExpressionList results = {make_constant({TypeId::kUnknown}, Value())};
  for (const ParseNode* node : SIDEDB_NODE_LIST(expression, args)) {
    const ParseNode& test = *node->case_when->expr;
    SIDEDB_ASSIGN(conditions.emplace_back(), operand ? bind_expression(test) : bind_condition(test, "CASE/WHEN"));
    if (operand) {
      SIDEDB_ASSIGN(conditions.back(), make_resolved_call("=", {operand, conditions.back()}));
    }
    SIDEDB_ASSIGN(results.emplace_back(), bind_expression(*node->case_when->result));
  }
  if (expression.defresult != nullptr) {
    SIDEDB_ASSIGN(results.front(), bind_expression(*expression.defresult));
  }
  SIDEDB_ASSIGN(const SqlType type, context_.coerce_to_common_type(results, "CASE"));
  ExpressionList arguments;
  for (size_t i = 0; i < conditions.size(); ++i) arguments.insert(arguments.end(), {conditions[i], results[i + 1]});
  arguments.push_back(results.front());
  return make_expression({.kind = ExpressionKind::kCase, .type = type, .arguments = std::move(arguments)});
}

Result<ExpressionPointer> ExpressionBinder::bind_coalesce(const PgQuery__CoalesceExpr& expression) {
  SIDEDB_ASSIGN(ExpressionList arguments, bind_expressions(SIDEDB_NODE_LIST(expression, args)));
  SIDEDB_ASSIGN(const SqlType type, context_.coerce_to_common_type(arguments, "COALESCE"));
  return make_expression({.kind = ExpressionKind::kCoalesce, .type = type, .arguments = std::move(arguments)});
}

Result<ExpressionPointer> ExpressionBinder::bind_greatest_or_least(const PgQuery__MinMaxExpr& expression) {
  const std::string_view name = expression.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? kGreatestFunction : kLeastFunction;
  SIDEDB_ASSIGN(ExpressionList arguments, bind_expressions(SIDEDB_NODE_LIST(expression, args)));
  SIDEDB_ASSIGN(const SqlType type, context_.coerce_to_common_type(arguments, name));
  SIDEDB_TRY(check_comparable_type(type.id));
  return context_.coerce_expression(make_builtin_call(name, std::move(arguments)), type);
}

Result<ExpressionPointer> ExpressionBinder::bind_value_function(const PgQuery__SQLValueFunction& function) {
  const auto* definition = std::ranges::find(kValueFunctions, function.op, &ValueFunction::operation);
  if (definition == std::end(kValueFunctions)) return make_unsupported_error("type time with time zone");
  constexpr int32_t kMaximumPrecision = 6;
  ExpressionPointer call = make_builtin_call(definition->function_name, {});
  collect_read_settings(call->function, call->type.id, {}, context_.get_plan().read_settings);
  return context_.coerce_expression(std::move(call), {definition->type, std::min(function.typmod, kMaximumPrecision)},
                                    CastContext::kExplicit);
}

}  // namespace sidedb
