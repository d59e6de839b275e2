#include "sql/executor/source_nodes.h"

#include "sql/expression/evaluator.h"
#include "sql/functions/set_returning_functions.h"

namespace sidedb {
namespace {

class ValuesNode : public PlanNode {
 public:
  ValuesNode(std::vector<ExpressionList> rows, std::vector<size_t> slots)
      : rows_(std::move(rows)), slots_(std::move(slots)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    for (const ExpressionList& row : rows_) {
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      for (size_t i = 0; i < row.size(); ++i) {
        SIDEDB_CO_ASSIGN(context.frame.slots[slots_[i]], co_await evaluate_expression(*row[i], context));
      }
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) break;
    }
    co_return Ok{};
  }

 private:
  std::vector<ExpressionList> rows_;
  std::vector<size_t> slots_;
};

Task<Result<RowGenerator>> start_call(const Expression& expression, ExecutionContext& context) {
  if (!is_set_returning_call(expression)) {
    SIDEDB_CO_ASSIGN(Value value, co_await evaluate_expression(expression, context));
    co_return make_list_generator({std::move(value)});
  }
  std::vector<Value> arguments;
  for (const ExpressionPointer& argument : expression.arguments) {
    SIDEDB_CO_ASSIGN(arguments.emplace_back(), co_await evaluate_expression(*argument, context));
  }
  if (expression.function->is_strict() && std::ranges::any_of(arguments, &Value::is_null)) {
    co_return make_list_generator({});
  }
  if (const auto start = expression.function->set_returning->start_asynchronously)
    co_return co_await start({arguments, expression, context});
  const Computation computation(context.session->control);
  SIDEDB_CO_ASSIGN(RowGenerator generator, expression.function->set_returning->start({arguments, expression, context}));
  if (const uint64_t byte_count = computation.get_allocated_bytes(); byte_count > 0)
    SIDEDB_CO_TRY(context.count_result_bytes(&expression, byte_count));
  co_return generator;
}

class FunctionNode : public PlanNode {
 public:
  FunctionNode(std::vector<SetCall> calls, std::optional<size_t> ordinality_slot)
      : calls_(std::move(calls)), ordinality_slot_(ordinality_slot) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    std::vector<RowGenerator> generators;
    for (const SetCall& call : calls_) {
      SIDEDB_CO_ASSIGN(generators.emplace_back(), co_await start_call(*call.expression, context));
    }
    for (int64_t row_number = 1;; ++row_number) {
      SIDEDB_CO_ASSIGN(const bool has_row, generate_row(generators, context.frame));
      if (!has_row) co_return Ok{};
      if (ordinality_slot_) context.frame.slots[*ordinality_slot_] = Value::make_integer(row_number);
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return Ok{};
    }
  }

 private:
  // Resets each generator that has ended.
  Result<bool> generate_row(std::span<RowGenerator> generators, RowFrame& frame) const {
    const DetachableSection section;
    bool has_row = false;
    for (size_t i = 0; i < calls_.size(); ++i) {
      const std::span<Value> columns = std::span(frame.slots).subspan(calls_[i].first_slot, calls_[i].column_count);
      SIDEDB_ASSIGN(const bool has_columns, generators[i] ? generators[i](columns) : Result<bool>(false));
      has_row |= has_columns;
      if (has_columns) continue;
      generators[i] = nullptr;
      std::ranges::fill(columns, Value());
    }
    return has_row;
  }

  std::vector<SetCall> calls_;
  std::optional<size_t> ordinality_slot_;
};

}  // namespace

PlanNodePointer make_values_node(std::vector<ExpressionList> rows, std::vector<size_t> slots) {
  return std::make_unique<ValuesNode>(std::move(rows), std::move(slots));
}

PlanNodePointer make_function_node(std::vector<SetCall> calls, std::optional<size_t> ordinality_slot) {
  return std::make_unique<FunctionNode>(std::move(calls), ordinality_slot);
}

}  // namespace sidedb
