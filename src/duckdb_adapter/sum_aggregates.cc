// sum() and avg() of integers and numerics, with PostgreSQL's result types and scales.
#include <absl/cleanup/cleanup.h>

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/function/aggregate_function.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "storage/vectorization.h"

namespace sidedb {
namespace {

using duckdb::AggregateInputData;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Vector;

enum class Aggregate : uint8_t { kSum, kAverage };

// The sum of integers or scaled integers. DuckDB aligns states to 8 bytes only.
struct [[gnu::packed, gnu::aligned(8)]] IntegerSum {
  Int128 sum = 0;
  int64_t row_count = 0;

  // Fewer than 2^63 values of 64 bits cannot overflow.
  void add_value(int64_t value) { sum += value; }
  void add_state(const IntegerSum& other) { sum += other.sum; }
  Numeric get_sum(int32_t scale) const { return Numeric(sum, scale); }
};

// The sum of values of any size. The Numeric needs 16-byte alignment, so it is allocated.
struct NumericSum {
  std::unique_ptr<Numeric> sum = std::make_unique<Numeric>();
  int64_t row_count = 0;

  void add_value(const Numeric& value) const { *sum = get_or_throw(add_numerics(*sum, value)); }
  void add_value(const duckdb::string_t& value) const { add_value(decode_exact_numeric(get_view(value))); }
  void add_value(duckdb::hugeint_t value) const { add_value(Numeric(convert_hugeint(value))); }
  void add_state(const NumericSum& other) const { add_value(*other.sum); }
  Numeric get_sum(int32_t scale) const { return get_or_throw(multiply_numerics(*sum, Numeric(1, scale))); }
};

struct InputScale : duckdb::FunctionData {
  explicit InputScale(int32_t digit_count) : scale(digit_count) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<InputScale>(scale); }
  bool Equals(const FunctionData& other) const override { return scale == other.Cast<InputScale>().scale; }

  int32_t scale;
};

template <typename Input, typename StateFunction>
[[gnu::always_inline]] inline void add_rows(Vector& input, idx_t row_count, StateFunction get_state) {
  duckdb::UnifiedVectorFormat format;
  input.ToUnifiedFormat(row_count, format);
  const auto* values = reinterpret_cast<const Input*>(format.data);
  const auto add_row = [&](idx_t row, idx_t index) {
    auto& state = get_state(row);
    state.add_value(values[index]);
    ++state.row_count;
  };
  if (!format.sel->IsSet() && format.validity.AllValid()) {
    for (idx_t row = 0; row < row_count; ++row) add_row(row, row);
    return;
  }
  for (idx_t row = 0; row < row_count; ++row) {
    const idx_t index = format.sel->get_index(row);
    if (format.validity.RowIsValid(index)) add_row(row, index);
  }
}

template <typename State, typename Input>
void update_groups(Vector inputs[], AggregateInputData& /*data*/, idx_t /*input_count*/, Vector& states,
                   idx_t row_count) {
  Vector flat_states(states);
  flat_states.Flatten(row_count);
  auto* const* pointers = duckdb::FlatVector::GetData<State*>(flat_states);
  add_rows<Input>(inputs[0], row_count, [=](idx_t row) -> State& { return *pointers[row]; });
}

// The halves of the values are added apart, which one chunk cannot overflow.
template <typename Input>
Int128 sum_integers(const Input* values, idx_t row_count) {
  return run_vectorized([=] {
    int64_t high_sum = 0;
    int64_t low_sum = 0;
    for (idx_t row = 0; row < row_count; ++row) {
      high_sum += int64_t{values[row]} >> 32;
      low_sum += int64_t{values[row]} & UINT32_MAX;
    }
    return Int128{high_sum} * (Int128{1} << 32) + low_sum;
  });
}

// Returns false, and does nothing, unless input is flat or constant, and has no NULL.
template <typename Input>
bool try_add_vector(Vector& input, idx_t row_count, IntegerSum& total) {
  const auto* values = reinterpret_cast<const Input*>(input.GetData());
  if (input.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR && !duckdb::ConstantVector::IsNull(input)) {
    total.sum += Int128{values[0]} * row_count;
  } else if (input.GetVectorType() == duckdb::VectorType::FLAT_VECTOR &&
             duckdb::FlatVector::Validity(input).AllValid()) {
    total.sum += sum_integers(values, row_count);
  } else {
    return false;
  }
  total.row_count += static_cast<int64_t>(row_count);
  return true;
}

template <typename State, typename Input>
void update_total(Vector inputs[], AggregateInputData& /*data*/, idx_t /*input_count*/, duckdb::data_ptr_t state,
                  idx_t row_count) {
  if constexpr (std::is_same_v<State, IntegerSum>) {
    if (try_add_vector<Input>(inputs[0], row_count, *reinterpret_cast<State*>(state))) return;
  }
  State total = std::move(*reinterpret_cast<State*>(state));  // a local variable stays in registers
  const absl::Cleanup store_total = [&] { *reinterpret_cast<State*>(state) = std::move(total); };
  add_rows<Input>(inputs[0], row_count, [&](idx_t) -> State& { return total; });
}

template <typename State>
void combine_states(Vector& sources, Vector& targets, AggregateInputData& /*data*/, idx_t state_count) {
  State** source_states = duckdb::FlatVector::GetData<State*>(sources);
  State** target_states = duckdb::FlatVector::GetData<State*>(targets);
  for (idx_t i = 0; i < state_count; ++i) {
    target_states[i]->add_state(*source_states[i]);
    target_states[i]->row_count += source_states[i]->row_count;
  }
}

template <typename State>
Value compute_result(const State& state, Aggregate aggregate, int32_t scale, const LogicalType& result_type) {
  if (state.row_count == 0) return {};
  Numeric sum = state.get_sum(scale);
  if (aggregate == Aggregate::kAverage) {
    return Value::make_numeric(get_or_throw(divide_numerics(sum, Numeric(state.row_count))));
  }
  if (result_type.id() != LogicalTypeId::BIGINT) return Value::make_numeric(std::move(sum));
  const std::optional<int64_t> integer = sum.get_scaled_integer();
  if (!integer) throw_error({ErrorCode::kNumericValueOutOfRange, "bigint out of range"});
  return Value::make_integer(*integer);
}

template <typename State, Aggregate Kind>
void finalize_states(Vector& states, AggregateInputData& data, Vector& result, idx_t state_count, idx_t offset) {
  const int32_t scale = data.bind_data ? data.bind_data->Cast<InputScale>().scale : 0;
  const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
  const auto* const* pointers = reinterpret_cast<const State* const*>(states.GetData());
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  for (idx_t i = 0; i < (is_constant ? 1 : state_count); ++i) {
    write_value(result, is_constant ? 0 : offset + i, compute_result(*pointers[i], Kind, scale, result.GetType()));
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

template <typename State>
void destroy_states(Vector& states, AggregateInputData& /*data*/, idx_t state_count) {
  auto* const* pointers = reinterpret_cast<State* const*>(states.GetData());
  for (idx_t i = 0; i < state_count; ++i) std::destroy_at(pointers[i]);
}

template <Aggregate Kind, typename State, typename Input>
duckdb::AggregateFunction make_overload(const LogicalType& input_type) {
  const bool is_bigint = Kind == Aggregate::kSum && sizeof(Input) < sizeof(int64_t);
  duckdb::AggregateFunction function(
      Kind == Aggregate::kSum ? "sum" : "avg", {input_type}, is_bigint ? LogicalType::BIGINT : get_exact_numeric_type(),
      duckdb::AggregateFunction::StateSize<State>,
      [](const duckdb::AggregateFunction&, duckdb::data_ptr_t state) { new (state) State(); },
      update_groups<State, Input>, combine_states<State>, finalize_states<State, Kind>,
      duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING, update_total<State, Input>);
  if (!std::is_trivially_destructible_v<State>) function.destructor = destroy_states<State>;
  function.order_dependent = duckdb::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  return function;
}

template <Aggregate Kind>
duckdb::unique_ptr<duckdb::FunctionData> bind_decimal(
    duckdb::ClientContext& /*context*/, duckdb::AggregateFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  const LogicalType& type = arguments[0]->return_type;
  const uint8_t scale = duckdb::DecimalType::GetScale(type);
  if (type.InternalType() == duckdb::PhysicalType::INT128) {
    function = make_overload<Kind, NumericSum, duckdb::hugeint_t>(type);
  } else {
    const bool is_int64 = type.InternalType() == duckdb::PhysicalType::INT64;
    function = make_overload<Kind, IntegerSum, int64_t>(is_int64 ? type : LogicalType::DECIMAL(18, scale));
  }
  return duckdb::make_uniq<InputScale>(scale);
}

template <Aggregate Kind>
void replace_overloads(duckdb::DatabaseInstance& database) {
  duckdb::AggregateFunction decimal = make_overload<Kind, IntegerSum, int64_t>(LogicalTypeId::DECIMAL);
  decimal.bind = bind_decimal<Kind>;
  const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
  auto entry = duckdb::Catalog::GetSystemCatalog(database)
                   .GetSchema(transaction, DEFAULT_SCHEMA)
                   .GetEntry(transaction, duckdb::CatalogType::AGGREGATE_FUNCTION_ENTRY, decimal.name);
  auto& overloads = entry->template Cast<duckdb::AggregateFunctionCatalogEntry>().functions.functions;
  std::erase_if(overloads, [](const duckdb::AggregateFunction& overload) {
    const LogicalTypeId input = overload.arguments[0].id();
    return input != LogicalTypeId::DOUBLE && input != LogicalTypeId::INTERVAL;
  });
  overloads.push_back(std::move(decimal));
  overloads.push_back(make_overload<Kind, IntegerSum, int16_t>(LogicalType::SMALLINT));
  overloads.push_back(make_overload<Kind, IntegerSum, int32_t>(LogicalType::INTEGER));
  overloads.push_back(make_overload<Kind, IntegerSum, int64_t>(LogicalType::BIGINT));
  overloads.push_back(make_overload<Kind, NumericSum, duckdb::string_t>(get_exact_numeric_type()));
}

}  // namespace

void register_sum_aggregates(duckdb::ExtensionLoader& loader) {
  replace_overloads<Aggregate::kSum>(loader.GetDatabaseInstance());
  replace_overloads<Aggregate::kAverage>(loader.GetDatabaseInstance());
}

}  // namespace sidedb
