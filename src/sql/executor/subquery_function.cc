#include "sql/executor/subquery_function.h"

#include "sql/expression/evaluator.h"
#include "sql/stack_limit.h"
#include "types/array.h"

namespace sidedb {
namespace {

// The arguments and results of the latest call.
struct LatestCall {
  std::vector<Value> arguments;
  std::vector<Value> results;  // empty before the first call
};

Task<Status> compute_scalars(const SubqueryFunction& subquery, ExecutionContext& context, std::span<Value> results) {
  bool has_row = false;
  const auto consume_row = [&]() -> Task<Result<Flow>> {
    if (std::exchange(has_row, true)) {
      co_return Error{ErrorCode::kCardinalityViolation,
                      "more than one row returned by a subquery used as an expression"};
    }
    for (size_t i = 0; i < results.size(); ++i) {
      SIDEDB_CO_ASSIGN(results[i], co_await evaluate_expression(*subquery.results[i], context));
    }
    co_return Flow::kContinue;
  };
  if (subquery.is_correlated || subquery.argument_slots.empty())
    co_return co_await subquery.rows.input->produce_rows(context, kAllRows, consume_row);
  // "(a, b) = (SELECT ...)" compares all operands with the row of one execution.
  SIDEDB_CO_ASSIGN(const MaterializedRows* rows, co_await MaterializedRows::load_rows(subquery.rows, context));
  co_return co_await produce_buffered_rows(rows->get_rows(), subquery.rows.layout.slots, context, consume_row);
}

Task<Result<Value>> compute_existence(const SubqueryFunction& subquery, ExecutionContext& context) {
  bool has_row = false;
  const auto consume_row = [&]() -> Task<Result<Flow>> {
    has_row = true;
    co_return Flow::kStop;
  };
  SIDEDB_CO_TRY(co_await subquery.rows.input->produce_rows(context, 1, consume_row));
  co_return Value::make_boolean(has_row);
}

Task<Result<Value>> compute_array(const SubqueryFunction& subquery, ExecutionContext& context) {
  const Expression& element = *subquery.results[0];
  std::vector<Value> elements;
  BufferedByteCount bytes(context);
  const auto consume_row = [&]() -> Task<Result<Flow>> {
    SIDEDB_CO_ASSIGN(Value value, co_await evaluate_expression(element, context));
    const DetachableSection section;
    elements.push_back(std::move(value));
    SIDEDB_CO_TRY(bytes.add_bytes(elements.back().get_memory_bytes()));
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await subquery.rows.input->produce_rows(context, kAllRows, consume_row));
  const Computation computation(context.session->control);
  const std::vector<Value> collected = std::move(elements);  // destroyed within the computation
  co_return element.type.id == subquery.result_type ? accumulate_arrays(collected)
                                                    : make_array(element.type.id, collected);
}

// ANY or ALL, over the rows that it has seen.
class QuantifiedComparison {
 public:
  QuantifiedComparison(const SubqueryFunction& subquery, ExecutionContext& context)
      : subquery_(subquery), context_(context), result_(Value::make_boolean(subquery.kind == SubqueryKind::kAll)) {}

  Task<Result<Value>> compute_result() {
    const auto consume_row = [&] { return compare_current_row(); };
    if (subquery_.is_correlated) {
      SIDEDB_CO_TRY(co_await subquery_.rows.input->produce_rows(context_, kAllRows, consume_row));
      co_return result_;
    }
    SIDEDB_CO_ASSIGN(const MaterializedRows* rows, co_await MaterializedRows::load_rows(subquery_.rows, context_));
    if (!subquery_.probes.empty()) co_return co_await look_up_operands(*rows);
    SIDEDB_CO_TRY(co_await produce_buffered_rows(rows->get_rows(), subquery_.rows.layout.slots, context_, consume_row));
    co_return result_;
  }

 private:
  Task<Result<Flow>> compare_current_row() {
    SIDEDB_CO_ASSIGN(Value comparison, co_await evaluate_expression(*subquery_.results[0], context_));
    const bool is_decisive = comparison == Value::make_boolean(subquery_.kind == SubqueryKind::kAny);
    if (is_decisive || comparison.is_null()) result_ = std::move(comparison);
    co_return is_decisive ? Flow::kStop : Flow::kContinue;
  }

  Task<Result<Value>> look_up_operands(const MaterializedRows& rows) {
    SIDEDB_CO_TRY(co_await compute_projections(subquery_.probes, context_));
    if (rows.find_first_match() != MaterializedRows::kNoRow) co_return Value::make_boolean(true);
    // Only a comparison with a NULL on one side can be unknown.
    const bool has_null_operand = rows.has_null_in_current_key();
    const size_t row_count = has_null_operand ? rows.get_rows().get_row_count() : rows.get_rows_with_null_key().size();
    for (size_t i = 0; i < row_count && !result_.is_null(); ++i) {
      if (context_.count_memory_row()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
      rows.get_rows().restore_row(has_null_operand ? i : rows.get_rows_with_null_key()[i]);
      SIDEDB_CO_TRY(co_await compare_current_row());
    }
    co_return result_;
  }

  const SubqueryFunction& subquery_;
  ExecutionContext& context_;
  Value result_;
};

Task<Result<Value>> compute_subquery(FunctionCall call) {
  const auto& subquery = static_cast<const SubqueryFunction&>(*call.expression.function);
  ExecutionContext& context = call.context;
  auto& latest = context.get_node_state<LatestCall>(&subquery);
  if (subquery.get_volatility() != Volatility::kVolatile && !latest.results.empty() &&
      std::ranges::equal(latest.arguments, call.arguments, &Value::is_identical_to)) {
    const DetachableSection section;
    co_return latest.results[call.expression.index];
  }
  SIDEDB_CO_TRY(check_stack_depth());
  for (size_t i = 0; i < call.arguments.size(); ++i)
    context.frame.slots[subquery.argument_slots[i]] = call.arguments[i];
  latest.arguments.assign(call.arguments.begin(), call.arguments.end());
  latest.results.assign(std::max<size_t>(subquery.results.size(), 1), Value());
  if (subquery.kind == SubqueryKind::kScalar) {
    SIDEDB_CO_TRY(co_await compute_scalars(subquery, context, latest.results));
  } else if (subquery.kind == SubqueryKind::kExists) {
    SIDEDB_CO_ASSIGN(latest.results[0], co_await compute_existence(subquery, context));
  } else if (subquery.kind == SubqueryKind::kArray) {
    SIDEDB_CO_ASSIGN(latest.results[0], co_await compute_array(subquery, context));
  } else {
    QuantifiedComparison comparison(subquery, context);
    SIDEDB_CO_ASSIGN(latest.results[0], co_await comparison.compute_result());
  }
  // Not before the subquery: a suspension unwinds the stack, so the limit of its depth would depend on time slices.
  if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
  const DetachableSection section;
  co_return latest.results[call.expression.index];
}

}  // namespace

SubqueryFunction::SubqueryFunction(SubqueryKind subquery_kind)
    : Function{.name = "SUBQUERY", .flags = kStable | kAcceptsNull, .compute_asynchronously = compute_subquery},
      kind(subquery_kind) {}

const SubqueryFunction* find_subquery_function(const Expression& expression) {
  if (expression.function == nullptr || expression.function->compute_asynchronously != compute_subquery) return nullptr;
  return static_cast<const SubqueryFunction*>(expression.function);
}

}  // namespace sidedb
