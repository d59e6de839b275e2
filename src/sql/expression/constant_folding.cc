#include "sql/expression/constant_folding.h"

#include <algorithm>

#include "sql/expression/evaluator.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

// nullopt if the value depends on a row or on a function that is not immutable.
using FoldedValue = std::optional<Value>;

Result<FoldedValue> fold_expression(const Expression& expression, ExecutionContext& context);

// Date and time input depends on the session, so PostgreSQL does not fold it.
bool is_immutable_operation(const Expression& expression) {
  const bool parses_datetime = expression.kind == ExpressionKind::kCast &&
                               is_string_type(expression.arguments[0]->type.id) &&
                               (is_datetime_type(expression.type.id) || expression.type.id == TypeId::kInterval);
  return !parses_datetime && get_own_volatility(expression) == Volatility::kImmutable;
}

Result<FoldedValue> fold_case(const Expression& expression, ExecutionContext& context) {
  const ExpressionList& arguments = expression.arguments;
  bool is_constant = true;
  size_t position = 0;
  for (; position + 1 < arguments.size(); position += 2) {
    SIDEDB_ASSIGN(const FoldedValue condition, fold_expression(*arguments[position], context));
    if (condition && is_true(*condition)) break;
    if (condition) continue;
    is_constant = false;
    SIDEDB_TRY(fold_expression(*arguments[position + 1], context));
  }
  SIDEDB_ASSIGN(FoldedValue result, fold_expression(*arguments[std::min(position + 1, arguments.size() - 1)], context));
  return is_constant ? result : FoldedValue();
}

Result<FoldedValue> fold_operation(const Expression& expression, ExecutionContext& context) {
  const ExpressionKind kind = expression.kind;
  Expression folded = expression;
  bool is_constant = true;
  bool has_null_argument = false;
  for (ExpressionPointer& argument : folded.arguments) {
    SIDEDB_ASSIGN(FoldedValue value, fold_expression(*argument, context));
    is_constant = is_constant && value.has_value();
    if (!value) continue;
    if (value->is_null()) {
      has_null_argument = true;
    } else if (kind == ExpressionKind::kCoalesce) {
      return is_constant ? value : FoldedValue();
    } else if ((kind == ExpressionKind::kAnd && !is_true(*value)) || (kind == ExpressionKind::kOr && is_true(*value))) {
      return value;
    }
    argument = make_constant(argument->type, *std::move(value));
  }
  if (has_null_argument && kind == ExpressionKind::kCall && expression.function->is_strict()) {
    return FoldedValue(Value());
  }
  if (!is_constant || kind == ExpressionKind::kLet || !is_immutable_operation(expression)) return FoldedValue();
  SIDEDB_ASSIGN(Value value, evaluate_synchronously(folded, context));
  return FoldedValue(std::move(value));
}

Result<FoldedValue> fold_expression(const Expression& expression, ExecutionContext& context) {
  if (expression.kind == ExpressionKind::kSlot) return FoldedValue();
  if (const Value* value = find_leaf_value(expression, context)) return FoldedValue(*value);
  return expression.kind == ExpressionKind::kCase ? fold_case(expression, context)
                                                  : fold_operation(expression, context);
}

}  // namespace

Status check_constant_subexpressions(const Expression& expression, ExecutionContext& context) {
  // The common case, an operation on parameters that succeeds, needs no copy of the tree.
  if (is_operation_on_constants(expression) && evaluate_synchronously(expression, context)) return Ok{};
  if (expression.function != nullptr && expression.function->name == kResolveObjectFunction &&
      (expression.arguments[0]->kind == ExpressionKind::kConstant ||
       expression.arguments[0]->kind == ExpressionKind::kParameter))
    SIDEDB_TRY(evaluate_synchronously(expression, context));
  SIDEDB_TRY(fold_expression(expression, context));
  return Ok{};
}

}  // namespace sidedb
