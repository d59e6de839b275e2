#include "sql/expression/expression.h"

#include <algorithm>

#include "sql/expression/collation.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/integer_evaluation.h"
#include "sql/functions/function.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

bool is_foldable(const Expression& expression) {
  return !expression.arguments.empty() && expression.volatility == Volatility::kImmutable &&
         expression.kind != ExpressionKind::kLet && std::ranges::all_of(expression.arguments, [](const auto& argument) {
           return argument->kind == ExpressionKind::kConstant;
         });
}

// As in PostgreSQL, which inlines this operator, it is only as volatile as the casts of its operands to text.
bool is_immutable_concatenation(const Expression& call) {
  return call.function->name == "||" && std::ranges::all_of(call.arguments, [](const ExpressionPointer& operand) {
           const TypeId type = operand->type.id;
           return is_string_type(type) || is_integer_type(type) || is_json_type(type) || is_network_type(type) ||
                  type == TypeId::kNumeric || type == TypeId::kBoolean || type == TypeId::kUuid ||
                  type == TypeId::kTime;
         });
}

bool has_time_zone(TypeId type) {
  return type == TypeId::kTimestampTz || get_element_type(type) == TypeId::kTimestampTz;
}

// Views, * and whole rows let a short text have any number of nodes, so each counts as memory of the current
// Computation, although it is too small for the allocator to count it.
class CountedExpression : public Expression {
 public:
  explicit CountedExpression(Expression expression) : Expression(std::move(expression)) {
    Computation::count_allocation(compute_size_bytes());
  }
  CountedExpression(const CountedExpression&) = delete;
  ~CountedExpression() {
    if (Computation::has_counted_allocations()) Computation::count_deallocation(compute_size_bytes());
  }

 private:
  // The allocator counts a block of this size.
  static constexpr size_t kLargeBlockBytes = size_t{4} << 10;

  size_t compute_size_bytes() const {
    return sizeof(*this) + std::min(constant.get_memory_bytes() + std::span(arguments).size_bytes(), kLargeBlockBytes);
  }
};

}  // namespace

bool depends_on_float_digits(const Expression& expression) {
  if (expression.kind != ExpressionKind::kCast) return false;
  const TypeId source = expression.arguments[0]->type.id;
  const TypeId target = expression.type.id;
  return (is_float_type(source) || is_float_type(get_element_type(source))) &&
         (is_string_type(target) || is_string_type(get_element_type(target)));
}

Volatility get_own_volatility(const Expression& expression) {
  if (expression.function != nullptr)
    return is_immutable_concatenation(expression) ? Volatility::kImmutable : expression.function->get_volatility();
  const bool depends_on_time_zone =
      expression.kind == ExpressionKind::kCast &&
      has_time_zone(expression.type.id) != has_time_zone(expression.arguments[0]->type.id);
  const bool depends_on_interval_style =
      expression.kind == ExpressionKind::kCast &&
      (expression.arguments[0]->type.id == TypeId::kInterval ||
       get_element_type(expression.arguments[0]->type.id) == TypeId::kInterval) &&
      (is_string_type(expression.type.id) || is_string_type(get_element_type(expression.type.id)));
  return depends_on_time_zone || depends_on_interval_style || depends_on_float_digits(expression)
             ? Volatility::kStable
             : Volatility::kImmutable;
}

bool is_operation_on_constants(const Expression& expression) {
  return !expression.arguments.empty() && expression.volatility == Volatility::kImmutable && !expression.reads_slots &&
         std::ranges::all_of(expression.arguments, [](const auto& argument) { return argument->arguments.empty(); });
}

ExpressionPointer make_expression(Expression expression) {
  expression.type.collation = derive_collation(expression);
  expression.volatility = get_own_volatility(expression);
  expression.reads_slots = expression.kind == ExpressionKind::kSlot;
  expression.reads_parameters = expression.kind == ExpressionKind::kParameter;
  expression.is_asynchronous = expression.function != nullptr && expression.function->compute_asynchronously != nullptr;
  for (const ExpressionPointer& argument : expression.arguments) {
    expression.volatility = std::max(expression.volatility, argument->volatility);
    expression.reads_slots |= argument->reads_slots;
    expression.reads_parameters |= argument->reads_parameters;
    expression.is_asynchronous |= argument->is_asynchronous;
    expression.has_constant_operation |= argument->has_constant_operation;
    expression.node_count = std::min(expression.node_count + argument->node_count, kMaximumExpressionNodes + 1);
  }
  expression.has_constant_operation |= is_operation_on_constants(expression);
  expression.integer_operation = find_integer_operation(expression);
  if (is_foldable(expression)) {
    // An error is left to check_constant_subexpressions(), because this node may be unreachable.
    ExecutionContext context;
    Result<Value> value = evaluate_synchronously(expression, context);
    if (value) return make_constant(expression.type, *std::move(value));
  }
  return std::make_shared<const CountedExpression>(std::move(expression));
}

ExpressionPointer make_constant(SqlType type, Value value) {
  return make_expression({.kind = ExpressionKind::kConstant, .type = type, .constant = std::move(value)});
}

ExpressionPointer make_slot_reference(SqlType type, size_t slot) {
  return make_expression({.kind = ExpressionKind::kSlot, .type = type, .index = slot});
}

ExpressionPointer make_call(const Function& function, ExpressionList arguments) {
  const SqlType type{get_call_result_type(function, arguments)};
  return make_expression(
      {.kind = ExpressionKind::kCall, .type = type, .arguments = std::move(arguments), .function = &function});
}

ExpressionPointer make_logical_expression(ExpressionKind kind, ExpressionList operands) {
  if (operands.size() <= 1) return operands.empty() ? nullptr : operands[0];
  // PostgreSQL evaluates no other operand if a constant decides the result, apart from earlier constant operations.
  const auto decisive =
      std::ranges::find(operands, Value::make_boolean(kind == ExpressionKind::kOr), &Expression::constant);
  if (decisive != operands.end() &&
      std::ranges::none_of(operands.begin(), decisive, &Expression::has_constant_operation)) {
    std::rotate(operands.begin(), decisive, decisive + 1);
  }
  return make_expression({.kind = kind, .type = {TypeId::kBoolean}, .arguments = std::move(operands)});
}

bool are_expressions_equal(const Expression& left, const Expression& right) {
  if (left.kind != right.kind || left.index != right.index) return false;
  if (left.function != right.function && (left.function == nullptr || right.function == nullptr ||
                                          !left.function->routine || left.function->routine != right.function->routine))
    return false;
  if (left.kind == ExpressionKind::kSlot) return true;  // the types differ at most by a cast that changes no value
  if (left.type != right.type || left.node_count != right.node_count) return false;
  // The text tells 1.0 from 1.00 and 0 from -0, and is the same for two NaNs.
  const TypeId type = left.type.id;
  if (type == TypeId::kNumeric || is_float_type(type)
          ? format_value(type, left.constant) != format_value(type, right.constant)
          : left.constant != right.constant)
    return false;
  return std::ranges::equal(left.arguments, right.arguments, [](const auto& first, const auto& second) {
    // A function such as pg_typeof tells the types of one slot apart.
    return first->type.id == second->type.id && are_expressions_equal(*first, *second);
  });
}

ExpressionList split_conjuncts(const ExpressionPointer& predicate) {
  if (!predicate) return {};
  if (predicate->kind != ExpressionKind::kAnd) return {predicate};
  ExpressionList conjuncts;
  for (const ExpressionPointer& operand : predicate->arguments) {
    std::ranges::move(split_conjuncts(operand), std::back_inserter(conjuncts));
  }
  return conjuncts;
}

}  // namespace sidedb
