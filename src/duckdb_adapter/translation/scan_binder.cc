#include "duckdb_adapter/translation/scan_binder.h"

#include "duckdb_adapter/errors.h"
#include "sql/parser/column_name.h"

namespace sidedb {
namespace {

const RangeVariable* find_range(const QueryScope* scope, const QualifiedName& name) {
  for (; scope != nullptr; scope = scope->parent) {
    if (scope->input == nullptr) continue;
    if (const RangeVariable* range = get_or_throw(scope->input->find_range(name))) return range;
  }
  return nullptr;
}

bool is_row_subquery_comparison(const PgQuery__AExpr& operation) {
  return operation.lexpr != nullptr && operation.lexpr->node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
         operation.rexpr->node_case == PG_QUERY__NODE__NODE_SUB_LINK;
}

}  // namespace

ExpressionPointer ScanBinder::bind_value(const ParseNode& node) { return get_or_throw(bind_expression(node)); }

ExpressionPointer ScanBinder::bind_filter(const ParseNode* node, std::string_view clause_name) {
  return node == nullptr ? nullptr : get_or_throw(bind_condition(*node, clause_name));
}

ExpressionPointer ScanBinder::make_operation(std::string_view name, ExpressionList arguments, CallSyntax syntax) {
  return get_or_throw(make_resolved_call(name, std::move(arguments), syntax));
}

ExpressionPointer ScanBinder::coerce_value(ExpressionPointer value, TypeId type) {
  return get_or_throw(context_.binding.coerce_expression(std::move(value), {type}));
}

Result<ExpressionPointer> ScanBinder::bind_node(const ParseNode& node) {
  if (ExpressionPointer expression = bind_scan_node(node)) return expression;
  SIDEDB_ASSIGN(ExpressionPointer expression, ExpressionBinder::bind_node(node));
  if (get_own_volatility(*expression) == Volatility::kVolatile) ++context_.counts.volatile_calls;
  if (is_partial_operation(*expression)) ++context_.counts.partial_operations;
  if (is_fallible_operation(*expression)) ++context_.counts.fallible_operations;
  return expression;
}

ExpressionPointer ScanBinder::bind_scan_node(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return is_star(node) ? bind_whole_row(resolve_range(*node.column_ref)) : bind_column(*node.column_ref);
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return bind_parameter_value(node.param_ref->number);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return bind_subquery(*node.sub_link);
    case PG_QUERY__NODE__NODE_A_EXPR:
      if (is_row_subquery_comparison(*node.a_expr)) throw_unsupported_error("a comparison of a row with a subquery");
      return nullptr;
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_call(*node.func_call);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return bind_grouping_function(*node.grouping_func);
    default:
      return nullptr;
  }
}

const RangeVariable& ScanBinder::resolve_range(const PgQuery__ColumnRef& column) const {
  const QualifiedName name = get_or_throw(get_qualifier(column));
  if (const RangeVariable* range = find_range(&scope_, name)) return *range;
  throw_error(make_missing_range_error(name));
}

std::vector<Target> ScanBinder::expand_star(const PgQuery__ColumnRef& star) {
  const std::vector<Target>& columns = star.n_fields == 1 ? scope_.input->columns : resolve_range(star).columns;
  for (const Target& column : columns) context_.referenced_columns.push_back(column.expression);
  return columns;
}

ExpressionPointer ScanBinder::bind_column(const PgQuery__ColumnRef& column) {
  const std::string_view name = get_string(*SIDEDB_NODE_LIST(column, fields).back());
  const bool is_qualified = column.n_fields > 1;
  const Target* target = is_qualified ? get_or_throw(find_column(resolve_range(column).columns, name)) : nullptr;
  for (const QueryScope* scope = &scope_; !is_qualified && target == nullptr && scope != nullptr;
       scope = scope->parent) {
    if (scope->input != nullptr) target = get_or_throw(find_column(scope->input->columns, name));
  }
  if (target != nullptr) return context_.referenced_columns.emplace_back(target->expression);
  const RangeVariable* range = is_qualified ? nullptr : find_range(&scope_, {"", std::string(name)});
  if (range == nullptr) throw_error(make_missing_column_error(name, true));
  return bind_whole_row(*range);
}

ExpressionPointer ScanBinder::bind_whole_row(const RangeVariable& range) {
  return make_whole_row(
      range, [&](const Target& column) { return context_.referenced_columns.emplace_back(column.expression); });
}

// As constants, parameters are pushed into scans and can be arguments that must be constant.
ExpressionPointer ScanBinder::bind_parameter_value(int32_t number) {
  ExpressionPointer parameter = get_or_throw(context_.binding.bind_parameter(number));
  if (number > std::ssize(context_.parameter_values)) return parameter;
  return get_or_throw(
      context_.binding.resolve_object_reference(make_constant(parameter->type, context_.parameter_values[number - 1])));
}

}  // namespace sidedb
