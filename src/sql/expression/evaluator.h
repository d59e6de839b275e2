// Evaluates expressions against the current frame.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"

namespace sidedb {

// The value of a constant, parameter or slot, without a copy; null for any other expression.
inline const Value* find_leaf_value(const Expression& expression, const ExecutionContext& context) {
  switch (expression.kind) {
    case ExpressionKind::kConstant:
      return &expression.constant;
    case ExpressionKind::kParameter:
      return &context.parameters[expression.index];
    case ExpressionKind::kSlot:
      return &context.frame.slots[expression.index];
    default:
      return nullptr;
  }
}

// expression is not asynchronous.
Result<Value> evaluate_synchronously(const Expression& expression, ExecutionContext& context);

// Awaits to the value of any expression. Only an asynchronous expression costs a coroutine frame.
class [[nodiscard]] Evaluation {
 public:
  Evaluation(const Expression& expression, ExecutionContext& context) : expression_(expression), context_(context) {}

  bool await_ready() { return !expression_.is_asynchronous || task_.emplace(evaluate_asynchronously()).await_ready(); }
  void await_suspend(std::coroutine_handle<> awaiter) { task_->await_suspend(awaiter); }
  Result<Value> await_resume() { return task_ ? task_->await_resume() : evaluate_synchronously(expression_, context_); }

 private:
  Task<Result<Value>> evaluate_asynchronously();

  const Expression& expression_;
  ExecutionContext& context_;
  std::optional<Task<Result<Value>>> task_;
};

inline Evaluation evaluate_expression(const Expression& expression, ExecutionContext& context) {
  return {expression, context};
}

inline bool is_true(const Value& value) { return !value.is_null() && value.get_boolean(); }

}  // namespace sidedb
