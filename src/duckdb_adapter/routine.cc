#include "duckdb_adapter/routine.h"

#include <deque>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

struct RoutineBinding : duckdb::FunctionData {
  RoutineBinding(const Routine& bound_routine, TextOptions options) : routine(bound_routine), text_options(options) {}
  duckdb::unique_ptr<FunctionData> Copy() const override {
    return duckdb::make_uniq<RoutineBinding>(routine, text_options);
  }
  bool Equals(const FunctionData& other) const override { return &routine == &other.Cast<RoutineBinding>().routine; }

  const Routine& routine;
  TextOptions text_options;
};

duckdb::unique_ptr<duckdb::FunctionData> bind_routine(
    duckdb::ClientContext& context, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  const auto index = arguments[0]->Cast<duckdb::BoundConstantExpression>().value.GetValue<int32_t>();
  const Routine& routine = QueryState::get_routines(context).at(index);
  for (size_t i = 1; i < arguments.size(); ++i)
    check_vector_type(arguments[i]->return_type, routine.argument_types.at(i - 1));
  function.return_type = routine.result_type;
  if (routine.can_fail) duckdb::BaseScalarFunction::SetReturnsError(function);
  return duckdb::make_uniq<RoutineBinding>(routine, QueryState::get_request(context).text_options);
}

void evaluate_routine(duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
  const auto& binding = state.expr.Cast<duckdb::BoundFunctionExpression>().bind_info->Cast<RoutineBinding>();
  const bool is_constant = input.AllConstant();
  const size_t row_count = is_constant ? 1 : input.size();
  std::deque<ValueReader> readers;
  for (size_t i = 1; i < input.ColumnCount(); ++i) readers.emplace_back(input.data[i], row_count);
  ExecutionContext context{.sessionless_text_options = binding.text_options};
  context.frame.slots.resize(readers.size());
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  duckdb::FlatVector::Validity(result).Reset();
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < readers.size(); ++i) context.frame.slots[i] = readers[i].read_value(row);
    write_value(result, row, get_or_throw(evaluate_synchronously(*binding.routine.expression, context)));
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

void register_routine_function(duckdb::ExtensionLoader& loader) {
  duckdb::ScalarFunction function(kRoutineFunction, {duckdb::LogicalType::INTEGER}, duckdb::LogicalType::ANY,
                                  evaluate_routine, bind_routine);
  function.varargs = duckdb::LogicalType::ANY;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(function));
}

}  // namespace sidedb
