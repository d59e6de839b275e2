// min() and max() of strings, with their values in a StatePool. DuckDB's own states would leak theirs.
#include <cstring>

#include "duckdb_adapter/state_pool.h"

namespace sidedb {
namespace {

using duckdb::string_t;

string_t copy_string(const string_t& value, StatePool& pool) {
  if (value.IsInlined()) return value;
  char* const bytes = static_cast<char*>(pool.allocate_block(value.GetSize()));
  std::memcpy(bytes, value.GetData(), value.GetSize());
  return {bytes, static_cast<uint32_t>(value.GetSize())};
}

struct ExtremeState {
  string_t value;
  bool has_value;
};

// NOLINTBEGIN(readability-identifier-naming): the library's names
template <typename Comparison>
struct StringExtreme {
  static bool IgnoreNull() { return true; }
  static void Initialize(ExtremeState& state) { state.has_value = false; }

  template <typename Input, typename State, typename Self>
  static void Operation(State& state, const Input& value, duckdb::AggregateUnaryInput& input) {
    add_value(state, value, input.input);
  }
  template <typename Input, typename State, typename Self>
  static void ConstantOperation(State& state, const Input& value, duckdb::AggregateUnaryInput& input,
                                duckdb::idx_t /*row_count*/) {
    add_value(state, value, input.input);
  }
  template <typename State, typename Self>
  static void Combine(const State& source, State& target, duckdb::AggregateInputData& input) {
    if (source.has_value) add_value(target, source.value, input);
  }
  template <typename Output, typename State>
  static void Finalize(State& state, Output& result, duckdb::AggregateFinalizeData& output) {
    if (!state.has_value) return output.ReturnNull();
    result = duckdb::StringVector::AddStringOrBlob(output.result, state.value);
  }
  template <typename State>
  static void Destroy(State& state, duckdb::AggregateInputData& /*input*/) {
    if (state.has_value && !state.value.IsInlined()) StatePool::free_block(state.value.GetPointer());
  }

  static void add_value(ExtremeState& state, const string_t& value, duckdb::AggregateInputData& input) {
    if (state.has_value && !Comparison()(value, state.value)) return;
    const string_t copy = copy_string(value, *input.bind_data->Cast<PoolReference>().pool);
    Destroy(state, input);
    state = {copy, true};
  }
};
// NOLINTEND(readability-identifier-naming)

template <typename Comparison>
void replace_function(duckdb::BoundAggregateExpression& call) {
  auto function =
      duckdb::AggregateFunction::UnaryAggregateDestructor<ExtremeState, string_t, string_t, StringExtreme<Comparison>>(
          call.return_type, call.return_type);
  function.name = call.function.name;
  function.order_dependent = call.function.order_dependent;
  call.function = std::move(function);
  call.bind_info = duckdb::make_uniq<PoolReference>();
}

}  // namespace

void pool_string_extreme(duckdb::BoundAggregateExpression& call) {
  if (call.function.name == "min") return replace_function<std::less<>>(call);
  replace_function<std::greater<>>(call);
}

}  // namespace sidedb
