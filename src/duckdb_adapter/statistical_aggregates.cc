// Aggregates of floating-point numbers and intervals. For the same input order they round and overflow as in
// PostgreSQL.
#include <cmath>
#include <duckdb/function/aggregate_function.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "sql/functions/function.h"
#include "sql/functions/moments.h"

namespace sidedb {
namespace {

using duckdb::AggregateFunction;
using duckdb::LogicalType;

template <typename T>
T add_floats(T left, T right) {
  const T sum = left + right;
  if (std::isinf(sum))
    get_or_throw(make_checked_float(TypeId::kDouble, sum, std::isinf(left) || std::isinf(right), true));
  return sum;
}

template <typename T>
struct FloatSum {
  int64_t count = 0;
  T sum = -0.0;  // the identity of addition

  void add_row(T value) { add_state({1, value}); }
  void add_state(const FloatSum& other) {
    count += other.count;
    sum = add_floats(sum, other.sum);
  }
  Value compute_sum() const { return Value::make_float(sum); }
};

struct IntervalSum {
  int64_t count = 0;
  Interval sum;

  void add_row(const duckdb::string_t& value) { add_state({1, decode_interval(get_view(value))}); }
  void add_state(const IntervalSum& other) {
    count += other.count;
    sum = get_or_throw(add_intervals(sum, other.sum));
  }
  Value compute_sum() const { return Value::make_interval(sum); }
};

template <typename State, typename... Inputs, size_t... kIndexes>
void add_rows(duckdb::Vector inputs[], duckdb::Vector& states, size_t row_count,
              std::index_sequence<kIndexes...> /*indexes*/) {
  duckdb::UnifiedVectorFormat state_format;
  states.ToUnifiedFormat(row_count, state_format);
  std::array<duckdb::UnifiedVectorFormat, sizeof...(Inputs)> formats;
  (inputs[kIndexes].ToUnifiedFormat(row_count, formats[kIndexes]), ...);
  for (size_t row = 0; row < row_count; ++row) {
    if (!(formats[kIndexes].validity.RowIsValid(formats[kIndexes].sel->get_index(row)) && ...)) continue;
    State& state = *reinterpret_cast<State* const*>(state_format.data)[state_format.sel->get_index(row)];
    state.add_row(reinterpret_cast<const Inputs*>(formats[kIndexes].data)[formats[kIndexes].sel->get_index(row)]...);
  }
}

template <typename State>
void combine_states(duckdb::Vector& sources, duckdb::Vector& targets, duckdb::AggregateInputData& /*data*/,
                    duckdb::idx_t state_count) {
  for (size_t i = 0; i < state_count; ++i) {
    const State& source = *duckdb::FlatVector::GetData<State*>(sources)[i];
    State& target = *duckdb::FlatVector::GetData<State*>(targets)[i];
    if (target.count == 0) {
      target = source;
    } else if (source.count != 0) {
      target.add_state(source);
    }
  }
}

template <typename State, Value (State::*kCompute)() const>
void finalize_states(duckdb::Vector& states, duckdb::AggregateInputData& /*data*/, duckdb::Vector& result,
                     duckdb::idx_t state_count, duckdb::idx_t offset) {
  const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  for (size_t i = 0; i < (is_constant ? 1 : state_count); ++i) {
    const State& state = *reinterpret_cast<const State* const*>(states.GetData())[i];
    if constexpr (requires { state.is_overflowed(); }) {
      if (state.is_overflowed()) throw_error(make_float_overflow_error());
    }
    write_value(result, is_constant ? 0 : offset + i, state.count == 0 ? Value() : (state.*kCompute)());
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

// The arguments and the result have type.
template <typename State, Value (State::*kCompute)() const, typename... Inputs>
AggregateFunction make_aggregate(std::string_view name, const LogicalType& type = LogicalType::DOUBLE) {
  return AggregateFunction(
      fmt::format("{}{}", kFunctionPrefix, name), duckdb::vector<LogicalType>(sizeof...(Inputs), type), type,
      AggregateFunction::StateSize<State>,
      [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) State(); },
      [](duckdb::Vector inputs[], duckdb::AggregateInputData&, duckdb::idx_t, duckdb::Vector& states,
         duckdb::idx_t row_count) {
        add_rows<State, Inputs...>(inputs, states, row_count, std::index_sequence_for<Inputs...>());
      },
      combine_states<State>, finalize_states<State, kCompute>, duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING);
}

template <Value (Moments::*kCompute)() const>
void register_unary_aggregate(duckdb::ExtensionLoader& loader, std::string_view name) {
  loader.RegisterFunction(make_aggregate<Moments, kCompute, double>(name));
}

template <Value (JointMoments::*kCompute)() const>
void register_binary_aggregate(duckdb::ExtensionLoader& loader, std::string_view name) {
  loader.RegisterFunction(make_aggregate<JointMoments, kCompute, double, double>(name));
}

}  // namespace

void register_statistical_aggregates(duckdb::ExtensionLoader& loader) {
  duckdb::AggregateFunctionSet sums(fmt::format("{}sum", kFunctionPrefix));
  sums.AddFunction(make_aggregate<FloatSum<float>, &FloatSum<float>::compute_sum, float>("sum", LogicalType::FLOAT));
  sums.AddFunction(make_aggregate<FloatSum<double>, &FloatSum<double>::compute_sum, double>("sum"));
  sums.AddFunction(
      make_aggregate<IntervalSum, &IntervalSum::compute_sum, duckdb::string_t>("sum", get_interval_type()));
  loader.RegisterFunction(std::move(sums));
  register_unary_aggregate<&Moments::compute_average>(loader, "avg");
  register_unary_aggregate<&Moments::compute_variance<false, false>>(loader, "var_pop");
  register_unary_aggregate<&Moments::compute_variance<true, false>>(loader, "var_samp");
  register_unary_aggregate<&Moments::compute_variance<false, true>>(loader, "stddev_pop");
  register_unary_aggregate<&Moments::compute_variance<true, true>>(loader, "stddev_samp");
  register_binary_aggregate<&JointMoments::compute_covariance<false>>(loader, "covar_pop");
  register_binary_aggregate<&JointMoments::compute_covariance<true>>(loader, "covar_samp");
  register_binary_aggregate<&JointMoments::compute_correlation>(loader, "corr");
  register_binary_aggregate<&JointMoments::compute_slope>(loader, "regr_slope");
  register_binary_aggregate<&JointMoments::compute_intercept>(loader, "regr_intercept");
}

}  // namespace sidedb
