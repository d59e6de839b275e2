// An optimizer rule for min() and max() of strings in groups. DuckDB's states own heap blocks, but a hash aggregate
// that ends early, after a LIMIT, an error or a cancel request, keeps its unread states. Here the query also owns the
// blocks.
#include <array>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <mutex>

#include "duckdb_adapter/function_registry.h"

namespace sidedb {
namespace {

using duckdb::string_t;

// Copies of strings. The destructor frees those that remain. Thread-safe.
class StringPool {
 public:
  StringPool() = default;
  StringPool(const StringPool&) = delete;
  ~StringPool() {
    for (BlockList& list : lists_) {
      for (BlockHeader* block = list.sentinel.next; block != &list.sentinel;)
        free_block(std::exchange(block, block->next));
    }
  }

  string_t copy_string(const string_t& value) {
    if (value.IsInlined()) return value;
    static std::atomic<size_t> thread_count = 0;
    thread_local const size_t kThreadIndex = thread_count++;
    BlockList& list = lists_[kThreadIndex % lists_.size()];
    const size_t size_bytes = sizeof(BlockHeader) + value.GetSize();
    // With operator new, the pages can stay resident after another thread has freed the blocks.
    auto* const block = reinterpret_cast<BlockHeader*>(duckdb::Allocator::DefaultAllocate(nullptr, size_bytes));
    char* const bytes = reinterpret_cast<char*>(block + 1);
    std::memcpy(bytes, value.GetData(), value.GetSize());
    const std::scoped_lock lock(list.mutex);
    *block = {&list.sentinel, list.sentinel.next, &list.mutex, size_bytes};
    block->previous->next = block->next->previous = block;
    return {bytes, static_cast<uint32_t>(value.GetSize())};
  }

  // value is a result of copy_string(), whose pool still exists.
  static void free_string(const string_t& value) {
    if (value.IsInlined()) return;
    BlockHeader* const block = reinterpret_cast<BlockHeader*>(value.GetPointer()) - 1;
    {
      const std::scoped_lock lock(*block->mutex);
      block->previous->next = block->next;
      block->next->previous = block->previous;
    }
    free_block(block);
  }

 private:
  // A node of a circular list. The string's bytes follow it.
  struct BlockHeader {
    BlockHeader* previous;
    BlockHeader* next;
    std::mutex* mutex;
    size_t size_bytes;
  };
  struct alignas(64) BlockList {
    std::mutex mutex;
    BlockHeader sentinel{&sentinel, &sentinel, &mutex, 0};
  };

  static void free_block(BlockHeader* block) {
    duckdb::Allocator::DefaultFree(nullptr, reinterpret_cast<duckdb::data_ptr_t>(block), block->size_bytes);
  }

  std::array<BlockList, 32> lists_;  // several, so that threads seldom share a mutex
};

// Each hash table has a copy, so the pool outlives its states.
struct PoolReference final : duckdb::FunctionData {
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<PoolReference>(*this); }
  bool Equals(const FunctionData& other) const override { return pool == other.Cast<PoolReference>().pool; }

  std::shared_ptr<StringPool> pool = std::make_shared<StringPool>();
};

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
    if (state.has_value) StringPool::free_string(state.value);
  }

  static void add_value(ExtremeState& state, const string_t& value, duckdb::AggregateInputData& input) {
    if (state.has_value && !Comparison()(value, state.value)) return;
    const string_t copy = input.bind_data->Cast<PoolReference>().pool->copy_string(value);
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

void replace_string_extremes(duckdb::OptimizerExtensionInput& input,
                             duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) replace_string_extremes(input, child);
  // An aggregate without groups destroys its states, and does so after its PoolReference.
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY ||
      plan->Cast<duckdb::LogicalAggregate>().groups.empty())
    return;
  for (const auto& expression : plan->expressions) {
    auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    if (call.return_type.InternalType() != duckdb::PhysicalType::VARCHAR) continue;
    if (call.function.name == "min") replace_function<std::less<>>(call);
    if (call.function.name == "max") replace_function<std::greater<>>(call);
  }
}

}  // namespace

void register_string_extreme_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = replace_string_extremes;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
