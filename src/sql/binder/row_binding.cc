// The methods of ExpressionBinder for row constructors, whose comparisons become comparisons of their columns.
#include <algorithm>

#include "sql/binder/expression_binder.h"
#include "sql/functions/record_functions.h"
#include "sql/parser/column_name.h"

namespace sidedb {
namespace {

bool is_row(const ParseNode* node) { return node != nullptr && node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }

Status check_row_sizes(size_t left_size, size_t right_size) {
  if (left_size == right_size) return Ok{};
  return make_error(ErrorCode::kSyntaxError, "cannot compare rows of {} and {} columns", left_size, right_size);
}

}  // namespace

bool is_comparison_symbol(std::string_view symbol) {
  constexpr std::string_view kSymbols[] = {"=", "<>", "<", "<=", ">", ">="};
  return std::ranges::count(kSymbols, symbol) != 0;
}

Result<ExpressionList> ExpressionBinder::bind_row(const ParseNode& node) {
  if (!is_row(&node)) {
    SIDEDB_ASSIGN(ExpressionPointer value, bind_expression(node));
    return ExpressionList{std::move(value)};
  }
  if (node.row_expr->n_args == 0 || node.row_expr->n_args > kMaximumNestingDepth / 4)
    return make_unsupported_error("a row of this size");
  SIDEDB_TRY(check_no_star(SIDEDB_NODE_LIST(*node.row_expr, args), "a row constructor"));
  return bind_expressions(SIDEDB_NODE_LIST(*node.row_expr, args));
}

Result<ExpressionPointer> ExpressionBinder::bind_row_constructor(const ParseNode& node) {
  SIDEDB_ASSIGN(const ExpressionList columns, bind_row(node));
  ExpressionList arguments;
  for (size_t i = 0; i < columns.size(); ++i) {
    arguments.push_back(make_constant({TypeId::kText}, Value::make_string(fmt::format("f{}", i + 1))));
    SIDEDB_ASSIGN(arguments.emplace_back(), context_.resolve_unknown_type(columns[i]));
  }
  return make_builtin_call(kRowFunction, std::move(arguments));
}

Result<ExpressionPointer> ExpressionBinder::compare_rows(std::string_view symbol, const ExpressionList& left,
                                                         const ExpressionList& right) {
  SIDEDB_TRY(check_row_sizes(left.size(), right.size()));
  if (left.size() > 1 && !is_comparison_symbol(symbol))
    return make_unsupported_error(fmt::format("operator {} on rows", symbol));
  SIDEDB_ASSIGN(ExpressionPointer result, make_resolved_call(symbol, {left.back(), right.back()}));
  if (result->type.id != TypeId::kBoolean)
    return Error{ErrorCode::kDatatypeMismatch, "the operator of a row comparison, ANY or ALL must yield type boolean"};
  const bool is_ordering = symbol != "=" && symbol != "<>";
  for (size_t i = left.size() - 1; i-- > 0;) {
    SIDEDB_ASSIGN(const ExpressionPointer comparison, make_resolved_call(symbol, {left[i], right[i]}));
    if (is_ordering) {  // the first pair that is unequal or has a NULL decides
      SIDEDB_ASSIGN(const ExpressionPointer is_equal, make_resolved_call("=", {left[i], right[i]}));
      result = make_expression(
          {.kind = ExpressionKind::kCase, .type = {TypeId::kBoolean}, .arguments = {is_equal, result, comparison}});
    } else {
      result =
          make_logical_expression(symbol == "=" ? ExpressionKind::kAnd : ExpressionKind::kOr, {comparison, result});
    }
  }
  return result;
}

Result<ExpressionPointer> ExpressionBinder::bind_row_operator(PgQuery__AExprKind kind, std::string_view symbol,
                                                              ParseNodeList rows) {
  const bool is_distinctness =
      kind == PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT || kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT;
  const size_t row_count = std::ranges::count_if(rows, is_row);
  if (!is_row(rows.front()) || row_count == 1) return nullptr;
  if (row_count < rows.size() ||
      (!is_distinctness && kind != PG_QUERY__A__EXPR__KIND__AEXPR_IN && kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP))
    return make_unsupported_error("this comparison of row constructors");
  SIDEDB_ASSIGN(const ExpressionList left, bind_row(*rows.front()));
  ExpressionList operands;
  for (const ParseNode* row : rows.subspan(1)) {
    SIDEDB_ASSIGN(const ExpressionList right, bind_row(*row));
    SIDEDB_TRY(check_row_sizes(left.size(), right.size()));
    if (!is_distinctness) {
      SIDEDB_ASSIGN(operands.emplace_back(), compare_rows(symbol, left, right));
    }
    for (size_t i = 0; is_distinctness && i < left.size(); ++i) {
      SIDEDB_ASSIGN(operands.emplace_back(), bind_distinctness({left[i], right[i]}));
    }
  }
  const ExpressionPointer result =
      make_logical_expression(symbol == "=" ? ExpressionKind::kOr : ExpressionKind::kAnd, std::move(operands));
  return kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT ? make_builtin_call(kNotFunction, {result}) : result;
}

}  // namespace sidedb
