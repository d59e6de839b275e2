// The methods of ScanBinder for subqueries, and for comparisons of rows and with arrays.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/scan_binder.h"

namespace sidedb {
namespace {

constexpr std::string_view kComparisonSymbols[] = {"=", "<>", "<", "<=", ">", ">="};
constexpr SqlType kBooleanType{TypeId::kBoolean};

bool is_row(const ParseNode* node) { return node != nullptr && node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }
bool is_comparison(std::string_view symbol) { return std::ranges::count(kComparisonSymbols, symbol) != 0; }

void check_row_sizes(size_t left_size, size_t right_size) {
  if (left_size == right_size) return;
  throw_error(make_error(ErrorCode::kSyntaxError, "cannot compare rows of {} and {} columns", left_size, right_size));
}

ExpressionPointer check_is_boolean(ExpressionPointer comparison) {
  if (comparison->type.id == TypeId::kBoolean) return comparison;
  throw_error({ErrorCode::kDatatypeMismatch, "the operator of a row comparison, ANY or ALL must yield type boolean"});
}

}  // namespace

ExpressionList ScanBinder::bind_row(const ParseNode& node) {
  if (!is_row(&node)) return {bind_value(node)};
  if (node.row_expr->n_args == 0 || node.row_expr->n_args > kMaximumNestingDepth / 4)
    throw_unsupported_error("a row of this size");
  return get_or_throw(bind_expressions(SIDEDB_NODE_LIST(*node.row_expr, args)));
}

ExpressionPointer ScanBinder::compare_rows(std::string_view symbol, const ExpressionList& left,
                                           const ExpressionList& right) {
  check_row_sizes(left.size(), right.size());
  if (left.size() > 1 && !is_comparison(symbol)) throw_unsupported_error(fmt::format("operator {} on rows", symbol));
  ExpressionPointer result = check_is_boolean(make_operation(symbol, {left.back(), right.back()}));
  for (size_t i = left.size() - 1; i-- > 0;) {
    const auto compare_column = [&](std::string_view column_symbol) {
      return make_operation(column_symbol, {left[i], right[i]});
    };
    if (symbol == "=" || symbol == "<>") {
      result = make_logical_expression(symbol == "=" ? ExpressionKind::kAnd : ExpressionKind::kOr,
                                       {compare_column(symbol), result});
    } else {  // the first pair that is unequal or has a NULL decides
      result = make_expression({.kind = ExpressionKind::kCase,
                                .type = kBooleanType,
                                .arguments = {compare_column("="), result, compare_column(symbol)}});
    }
  }
  return result;
}

ExpressionPointer ScanBinder::bind_row_operator(const PgQuery__AExpr& expression) {
  const bool is_list = expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_IN;
  const bool is_distinctness = expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT ||
                               expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT;
  const ParseNodeList items =
      is_list ? SIDEDB_NODE_LIST(*expression.rexpr->list, items) : ParseNodeList(&expression.rexpr, 1);
  if (!is_row(expression.lexpr) || !std::ranges::all_of(items, is_row) ||
      (!is_list && !is_distinctness && expression.kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP))
    return nullptr;
  const std::string_view symbol = get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(expression, name)));
  const ExpressionList left = bind_row(*expression.lexpr);
  ExpressionList operands;
  if (!is_distinctness) {
    for (const ParseNode* item : items) operands.push_back(compare_rows(symbol, left, bind_row(*item)));
    return make_logical_expression(symbol == "=" ? ExpressionKind::kOr : ExpressionKind::kAnd, std::move(operands));
  }
  const ExpressionList right = bind_row(*expression.rexpr);
  check_row_sizes(left.size(), right.size());
  for (size_t i = 0; i < left.size(); ++i) operands.push_back(get_or_throw(bind_distinctness({left[i], right[i]})));
  const ExpressionPointer is_distinct = make_logical_expression(ExpressionKind::kOr, std::move(operands));
  return expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT ? is_distinct
                                                                    : make_builtin_call(kNotFunction, {is_distinct});
}

// operand symbol ANY (ARRAY[...]), or ALL.
ExpressionPointer ScanBinder::bind_array_comparison(const PgQuery__AExpr& expression) {
  const bool is_any = expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY;
  const PgQuery__AArrayExpr& array = *expression.rexpr->a_array_expr;
  if ((!is_any && expression.kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL) || array.n_elements == 0) return nullptr;
  const std::string_view symbol = get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(expression, name)));
  const ExpressionPointer operand = bind_value(*expression.lexpr);
  ExpressionList elements = get_or_throw(bind_expressions(SIDEDB_NODE_LIST(array, elements)));
  get_or_throw(context_.binding.coerce_to_common_type(elements, "ARRAY"));
  for (ExpressionPointer& element : elements) element = compare_rows(symbol, {operand}, {element});
  return make_logical_expression(is_any ? ExpressionKind::kOr : ExpressionKind::kAnd, std::move(elements));
}

ExpressionPointer ScanBinder::bind_subquery(const PgQuery__SubLink& link) {
  const size_t first_slot = context_.writer.get_slot_count();
  const size_t first_reference = context_.referenced_columns.size();
  const size_t recursion_count = context_.recursive_reference_count;
  const Subquery query = translate_select(context_, &scope_, *link.subselect->select_stmt);
  context_.check_no_recursion(recursion_count, "a subquery");
  SlotDefinition definition{.kind = SlotKind::kSubquery,
                            .correlated_columns = context_.list_outer_columns(first_reference, first_slot)};
  switch (link.sub_link_type) {
    case PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK:
      definition.fragment = {fmt::format("EXISTS ({})", query.sql), {TypeId::kBoolean}};
      return SlotBuilder(context_).add_slot(std::move(definition), kBooleanType);
    case PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK:
      if (query.columns.size() != 1) throw_error({ErrorCode::kSyntaxError, "subquery must return only one column"});
      definition.fragment = {fmt::format("({})", query.sql), query.columns[0].vector_type};
      return SlotBuilder(context_).add_slot(std::move(definition), query.columns[0].type);
    case PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK:
    case PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK:
      return bind_quantified_comparison(link, query, std::move(definition));
    default:
      throw_unsupported_error("ARRAY");
  }
}

ExpressionPointer ScanBinder::bind_quantified_comparison(const PgQuery__SubLink& link, const Subquery& query,
                                                         SlotDefinition definition) {
  ExpressionWriter& writer = context_.writer;
  const bool is_any = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK;
  const std::string_view symbol =
      link.n_oper_name == 0 ? "=" : get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(link, oper_name)));
  SlotBuilder builder(context_);
  ExpressionList left = bind_row(*link.testexpr);
  for (ExpressionPointer& operand : left) {
    if (operand->reads_slots || operand->volatility == Volatility::kVolatile)
      operand = make_slot_reference(operand->type, writer.add_slot({.fragment = builder.add_argument(operand)}));
  }
  const Relation relation = context_.make_relation(query);
  ExpressionList right;
  for (const Target& column : relation.columns) right.push_back(column.expression);
  const ExpressionPointer comparison = compare_rows(symbol, left, right);
  const bool has_native_order = right[0]->type.id != TypeId::kJsonb && right[0]->type.id != TypeId::kBytea;
  std::string sql;
  if (left.size() == 1 && is_comparison(symbol) && has_native_order) {
    const std::vector<std::string> keys = writer.write_comparison_keys(
        {writer.write_expression(*comparison->arguments[0]), writer.write_expression(*comparison->arguments[1])});
    sql = fmt::format("({} {} {} (SELECT {} FROM {}))", keys[0], symbol, is_any ? "ANY" : "ALL", keys[1], relation.sql);
  } else {
    const std::string condition = writer.write_expression(*comparison).sql;
    const auto write_existence = [&](std::string_view test) {
      return fmt::format("EXISTS (SELECT true FROM {} WHERE {}{})", relation.sql, condition, test);
    };
    sql = fmt::format("CASE WHEN {} THEN {} WHEN NOT {} THEN {} END", write_existence(is_any ? "" : " IS FALSE"),
                      is_any, write_existence(" IS NULL"), !is_any);
    if (is_any) definition.predicate_sql = write_existence("");
  }
  definition.fragment = {std::move(sql), {TypeId::kBoolean}};
  return builder.add_slot(std::move(definition), kBooleanType);
}

}  // namespace sidedb
