#include "sql/expression/integer_evaluation.h"

#include "sql/expression/evaluator.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

// Bounds the work that cannot be interrupted, and that is repeated after a NULL.
constexpr size_t kMaximumIntegerNodeCount = 64;

IntegerOperation find_integer_operator(const Expression& call) {
  using enum IntegerOperation;
  constexpr std::pair<std::string_view, IntegerOperation> kOperators[] = {
      {"=", kEqual},           {"<>", kNotEqual}, {"<", kLess},     {"<=", kLessOrEqual}, {">", kGreater},
      {">=", kGreaterOrEqual}, {"+", kAdd},       {"-", kSubtract}, {"*", kMultiply}};
  const auto* found = std::ranges::find(kOperators, call.function->name, [](const auto& entry) { return entry.first; });
  if (call.arguments.size() != 2 || found == std::end(kOperators)) return kNone;
  const TypeId left = call.arguments[0]->type.id;
  const TypeId right = call.arguments[1]->type.id;
  const bool is_comparison = call.type.id == TypeId::kBoolean;
  return (is_integer_type(left) && is_integer_type(right)) || (is_comparison && left == right) ? found->second : kNone;
}

[[gnu::always_inline]] inline bool try_evaluate_operand(const Expression& operand, const ExecutionContext& context,
                                                        int64_t& result) {
  const Value* value = find_leaf_value(operand, context);
  if (value == nullptr) return try_evaluate_integer(operand, context, result);
  if (value->is_null()) return false;
  result = value->get_integer();
  return true;
}

}  // namespace

IntegerOperation find_integer_operation(const Expression& expression) {
  using enum IntegerOperation;
  const auto lacks_operation = [](const ExpressionPointer& argument) { return argument->integer_operation == kNone; };
  if (!has_integer_values(expression.type.id) || expression.node_count > kMaximumIntegerNodeCount ||
      std::ranges::any_of(expression.arguments, lacks_operation)) {
    return kNone;
  }
  switch (expression.kind) {
    case ExpressionKind::kConstant:
    case ExpressionKind::kParameter:
    case ExpressionKind::kSlot:
      return kLeaf;
    case ExpressionKind::kCast:
      return is_integer_type(expression.type.id) && is_integer_type(expression.arguments[0]->type.id) ? kCast : kNone;
    case ExpressionKind::kAnd:
      return kAnd;
    case ExpressionKind::kOr:
      return kOr;
    case ExpressionKind::kCall:
      return find_integer_operator(expression);
    default:
      return kNone;
  }
}

bool try_evaluate_integer(const Expression& expression, const ExecutionContext& context, int64_t& result) {
  using enum IntegerOperation;
  const IntegerOperation operation = expression.integer_operation;
  if (operation <= kLeaf) return false;
  if (operation == kAnd || operation == kOr) {
    for (const ExpressionPointer& operand : expression.arguments) {
      if (!try_evaluate_operand(*operand, context, result)) return false;
      if ((result != 0) == (operation == kOr)) break;
    }
    return true;
  }
  int64_t left = 0;
  int64_t right = 0;
  if (!try_evaluate_operand(*expression.arguments[0], context, left)) return false;
  if (operation != kCast && !try_evaluate_operand(*expression.arguments[1], context, right)) return false;
  const auto set_comparison = [&](bool is_true) {
    result = is_true ? 1 : 0;
    return true;
  };
  const auto set_number = [&](Int128 number) {
    result = static_cast<int64_t>(number);
    return is_in_integer_range(expression.type.id, number);
  };
  switch (operation) {
    case kEqual:
      return set_comparison(left == right);
    case kNotEqual:
      return set_comparison(left != right);
    case kLess:
      return set_comparison(left < right);
    case kLessOrEqual:
      return set_comparison(left <= right);
    case kGreater:
      return set_comparison(left > right);
    case kGreaterOrEqual:
      return set_comparison(left >= right);
    case kAdd:
      return set_number(Int128{left} + right);
    case kSubtract:
      return set_number(Int128{left} - right);
    case kMultiply:
      return set_number(Int128{left} * right);
    default:
      return set_number(left);
  }
}

}  // namespace sidedb
