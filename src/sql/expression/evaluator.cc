#include "sql/expression/evaluator.h"

#include <algorithm>

#include "sql/expression/array_comparison.h"
#include "sql/expression/integer_evaluation.h"
#include "sql/functions/function.h"
#include "types/interruptible_printing.h"

namespace sidedb {
namespace {

// In a Computation, the allocator counts the large operands of a node. Many small ones are counted from this number on.
constexpr size_t kUncountedOperandCount = 16;

// The progress of one inner node. It decides which argument is evaluated next, so that the synchronous and the
// asynchronous evaluator share the short-circuit rules.
class NodeState {
 public:
  NodeState(const Expression& node, ExecutionContext& context, size_t uncounted_operand_count)
      : node_(node), context_(context), uncounted_operand_count_(uncounted_operand_count) {
    if (node.kind == ExpressionKind::kAnd || node.kind == ExpressionKind::kOr || node.kind == ExpressionKind::kIn) {
      result_ = Value::make_boolean(node.kind == ExpressionKind::kAnd);
    }
  }

  // Consumes leaves, and returns the next argument that needs evaluation, or null if there is none.
  const Expression* find_next_argument() {
    while (position_ < node_.arguments.size()) {
      const Expression& argument = *node_.arguments[position_];
      const Value* leaf_value = find_leaf_value(argument, context_);
      if (leaf_value == nullptr) return &argument;
      add_argument_value(*leaf_value);
    }
    return nullptr;
  }

  template <typename ValueReference>
  void add_argument_value(ValueReference&& value) {
    const size_t position = position_++;
    if (is_retained_argument(position)) {
      operands_.push_back(std::forward<ValueReference>(value));
      if (position >= uncounted_operand_count_) [[unlikely]]
        count_last_operand();
    } else if (is_result_argument(position, value)) {
      set_final_result(std::forward<ValueReference>(value));
    } else {
      inspect_argument_value(value);
    }
  }

  // If it is true once find_next_argument() has returned null, the operands are incomplete.
  bool is_out_of_memory() const { return is_out_of_memory_; }
  Error make_memory_error() const { return context_.session->control.get_memory().make_revocation_error(); }

  FunctionCall get_call() const { return {operands_, node_, context_}; }

  bool is_strict_call_with_null() const {
    return node_.function->is_strict() && std::ranges::any_of(operands_, &Value::is_null);
  }

  Result<Value> compute_result() {
    if (node_.kind == ExpressionKind::kCast) {
      return cast_value(node_.arguments[0]->type.id, node_.type, std::move(operands_[0]), node_.cast_context,
                        context_.get_text_options());
    }
    if (node_.function == nullptr) return std::move(result_);
    if (node_.kind != ExpressionKind::kCall) return compare_with_elements(node_, operands_[0], operands_[1], context_);
    if (is_strict_call_with_null()) return Value();
    return node_.function->compute(get_call());
  }

 private:
  void count_last_operand() {
    if (context_.session == nullptr) return;
    is_out_of_memory_ =
        !operand_memory_.add_bytes(context_.session->control.get_memory(), operands_.back().get_memory_bytes());
    if (is_out_of_memory_) position_ = node_.arguments.size();
  }

  bool is_retained_argument(size_t position) const {
    return node_.function != nullptr || node_.kind == ExpressionKind::kCast ||
           (node_.kind == ExpressionKind::kIn && position == 0);
  }

  bool is_result_argument(size_t position, const Value& value) const {
    switch (node_.kind) {
      case ExpressionKind::kAnd:
      case ExpressionKind::kOr:
        return !value.is_null() && value.get_boolean() == (node_.kind == ExpressionKind::kOr);
      case ExpressionKind::kCoalesce:
        return !value.is_null();
      case ExpressionKind::kCase:
      case ExpressionKind::kLet:
        return position % 2 == 1 || position + 1 == node_.arguments.size();
      default:
        return false;
    }
  }

  void inspect_argument_value(const Value& value) {
    if (node_.kind == ExpressionKind::kCase) {
      if (!is_true(value)) ++position_;
    } else if (node_.kind == ExpressionKind::kLet) {
      context_.frame.slots[node_.index] = value;
    } else if (value.is_null() || (node_.kind == ExpressionKind::kIn && operands_[0].is_null())) {
      result_ = Value();
    } else if (node_.kind == ExpressionKind::kIn &&
               compare_values(node_.arguments[0]->type.id, operands_[0], value) == 0) {
      set_final_result(Value::make_boolean(true));
    }
  }

  void set_final_result(Value value) {
    result_ = std::move(value);
    position_ = node_.arguments.size();
  }

  const Expression& node_;
  ExecutionContext& context_;
  const size_t uncounted_operand_count_;
  size_t position_ = 0;
  MemoryCharge operand_memory_;
  bool is_out_of_memory_ = false;
  absl::InlinedVector<Value, 2> operands_;
  Value result_;
};

// PostgreSQL's planner replaces such an expression by NULL, so the errors of its other arguments never occur.
bool is_always_null(const Expression& expression, const ExecutionContext& context) {
  if (expression.kind == ExpressionKind::kSlot) return false;
  if (const Value* value = find_leaf_value(expression, context)) return value->is_null();
  const bool is_strict = expression.kind == ExpressionKind::kCast ||
                         (expression.kind == ExpressionKind::kCall && expression.function->is_strict());
  return is_strict && std::ranges::any_of(expression.arguments,
                                          [&](const auto& argument) { return is_always_null(*argument, context); });
}

// expression is not a leaf.
Result<Value> evaluate_node(const Expression& expression, ExecutionContext& context) {
  if (Computation::should_stop()) [[unlikely]]
    SIDEDB_TRY(Computation::check_current());
  if (int64_t integer = 0; try_evaluate_integer(expression, context, integer)) return Value::make_integer(integer);
  if (is_array_comparison(expression.kind)) return evaluate_array_comparison(expression, context);
  if (expression.kind == ExpressionKind::kIn && std::ssize(expression.arguments) > kMinimumHashedElementCount) {
    SIDEDB_ASSIGN(std::optional<Value> result, search_hashed_list(expression, context));
    if (result) return *std::move(result);
  }
  NodeState state(expression, context, kUncountedOperandCount);
  while (const Expression* argument = state.find_next_argument()) {
    Result<Value> value = evaluate_node(*argument, context);
    if (!value) [[unlikely]]
      return is_always_null(expression, context) ? Result<Value>(Value()) : std::move(value);
    state.add_argument_value(*std::move(value));
  }
  if (state.is_out_of_memory()) [[unlikely]]
    return state.make_memory_error();
  return state.compute_result();
}

// Runs compute, which returns the value of expression, as a Computation of the session. The caller will probably keep
// the value until the next one, so a large one counts as the statement's memory.
template <typename Compute>
Result<Value> compute_for_session(const Expression& expression, ExecutionContext& context, Compute compute) {
  if (context.session == nullptr) return compute_interruptibly(compute);
  Result<Value> value = [&] {
    const Computation computation(context.session->control);
    return compute_interruptibly(compute);
  }();
  if (value && value->get_memory_bytes() >= DetachableSection::kMinimumBytes) [[unlikely]]
    SIDEDB_TRY(context.count_result_bytes(&expression, value->get_memory_bytes()));
  return value;
}

}  // namespace

Result<Value> evaluate_synchronously(const Expression& expression, ExecutionContext& context) {
  const Value* leaf_value = find_leaf_value(expression, context);
  if (leaf_value == nullptr) {
    if (int64_t integer = 0; try_evaluate_integer(expression, context, integer)) return Value::make_integer(integer);
    return compute_for_session(expression, context, [&] { return evaluate_node(expression, context); });
  }
  if (leaf_value->get_memory_bytes() < DetachableSection::kMinimumBytes) return *leaf_value;
  return compute_for_session(expression, context, [&] { return Result<Value>(*leaf_value); });
}

Task<Result<Value>> Evaluation::evaluate_asynchronously() {
  NodeState state(expression_, context_, 0);
  while (const Expression* argument = state.find_next_argument()) {
    SIDEDB_CO_ASSIGN(Value value, co_await evaluate_expression(*argument, context_));
    state.add_argument_value(std::move(value));
  }
  if (state.is_out_of_memory()) co_return state.make_memory_error();
  const Function* function = expression_.function;
  if (function == nullptr || function->compute_asynchronously == nullptr || state.is_strict_call_with_null()) {
    co_return compute_for_session(expression_, context_, [&] { return state.compute_result(); });
  }
  co_return co_await function->compute_asynchronously(state.get_call());
}

}  // namespace sidedb
