// An optimizer rule that gives a StatePool to each call in a hash aggregate whose states own heap blocks.
#include <duckdb/execution/aggregate_hashtable.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/state_pool.h"

namespace sidedb {
namespace {

using duckdb::AggregateInputData;
using duckdb::BoundAggregateExpression;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using duckdb::Vector;

struct OriginalAggregate {
  void destroy_state(void* state) const {
    Vector states(duckdb::LogicalType::POINTER, reinterpret_cast<data_ptr_t>(&state));
    duckdb::ArenaAllocator unused_arena(duckdb::Allocator::DefaultAllocator());
    AggregateInputData data(bind_data.get(), unused_arena);
    function.destructor(states, data, 1);
  }

  duckdb::AggregateFunction function;
  duckdb::unique_ptr<duckdb::FunctionData> bind_data;
};

// The bind data of an aggregate whose state is null, or the address of a state of `original` in the pool.
struct PooledAggregate final : PoolReference {
  explicit PooledAggregate(const std::shared_ptr<const OriginalAggregate>& aggregate)
      : PoolReference(std::bind_front(&OriginalAggregate::destroy_state, aggregate)), original(aggregate) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<PooledAggregate>(*this); }

  // A flat vector of the original's states, which are created at their first use.
  Vector resolve_states(Vector& states, idx_t state_count) const {
    duckdb::UnifiedVectorFormat format;
    states.ToUnifiedFormat(state_count, format);
    Vector addresses(duckdb::LogicalType::POINTER, state_count);
    for (idx_t i = 0; i < state_count; ++i) {
      data_ptr_t& address = *reinterpret_cast<data_ptr_t* const*>(format.data)[format.sel->get_index(i)];
      if (address == nullptr) {
        address = static_cast<data_ptr_t>(pool->allocate_block(original->function.state_size(original->function)));
        original->function.initialize(original->function, address);
      }
      duckdb::FlatVector::GetData<data_ptr_t>(addresses)[i] = address;
    }
    return addresses;
  }

  AggregateInputData make_original_data(const AggregateInputData& data) const {
    return {original->bind_data.get(), data.allocator, data.combine_type};
  }

  std::shared_ptr<const OriginalAggregate> original;
};

void update_states(Vector inputs[], AggregateInputData& data, idx_t input_count, Vector& states, idx_t row_count) {
  const auto& aggregate = data.bind_data->Cast<PooledAggregate>();
  AggregateInputData original_data = aggregate.make_original_data(data);
  Vector original_states = aggregate.resolve_states(states, row_count);
  aggregate.original->function.update(inputs, original_data, input_count, original_states, row_count);
}

void combine_states(Vector& sources, Vector& targets, AggregateInputData& data, idx_t state_count) {
  const auto& aggregate = data.bind_data->Cast<PooledAggregate>();
  AggregateInputData original_data = aggregate.make_original_data(data);
  Vector original_sources = aggregate.resolve_states(sources, state_count);
  Vector original_targets = aggregate.resolve_states(targets, state_count);
  aggregate.original->function.combine(original_sources, original_targets, original_data, state_count);
}

void finalize_states(Vector& states, AggregateInputData& data, Vector& result, idx_t state_count, idx_t offset) {
  const auto& aggregate = data.bind_data->Cast<PooledAggregate>();
  AggregateInputData original_data = aggregate.make_original_data(data);
  Vector original_states = aggregate.resolve_states(states, state_count);
  aggregate.original->function.finalize(original_states, original_data, result, state_count, offset);
}

void destroy_states(Vector& states, AggregateInputData& data, idx_t state_count) {
  for (const data_ptr_t* state : std::span(reinterpret_cast<data_ptr_t* const*>(states.GetData()), state_count)) {
    if (*state == nullptr) continue;
    data.bind_data->Cast<PooledAggregate>().original->destroy_state(*state);
    StatePool::free_block(*state);
  }
}

// For a function of the library, whose blocks only its destructor can free.
void pool_whole_states(BoundAggregateExpression& call) {
  duckdb::AggregateFunction& function = call.function;
  call.bind_info =
      duckdb::make_uniq<PooledAggregate>(std::make_shared<OriginalAggregate>(function, std::move(call.bind_info)));
  function.state_size = duckdb::AggregateFunction::StateSize<data_ptr_t>;
  function.initialize = [](const duckdb::AggregateFunction&, data_ptr_t state) { new (state) data_ptr_t(); };
  function.update = update_states;
  function.simple_update = nullptr;
  function.combine = combine_states;
  function.finalize = finalize_states;
  function.destructor = destroy_states;
}

// The planner's condition. Its other aggregate operator destroys its states, and does so after their bind data.
bool is_hash_aggregate(const duckdb::LogicalAggregate& aggregate) {
  return !aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 ||
         std::ranges::any_of(aggregate.expressions, [](const duckdb::unique_ptr<duckdb::Expression>& expression) {
           const auto& call = expression->Cast<BoundAggregateExpression>();
           return call.function.simple_update == nullptr && !call.order_bys;
         });
}

void add_state_pools(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) add_state_pools(input, child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  auto& aggregate = plan->Cast<duckdb::LogicalAggregate>();
  if (!is_hash_aggregate(aggregate)) return;
  for (const auto& expression : aggregate.expressions) {
    auto& call = expression->Cast<BoundAggregateExpression>();
    const std::string name = call.function.name;
    if (call.order_bys) {
      // The planner would do this later. The function keeps its simple state if the keys make ORDER BY redundant.
      duckdb::FunctionBinder::BindSortedAggregate(input.context, call, aggregate.groups, aggregate.grouping_sets);
      if (call.function.destructor != nullptr) pool_whole_states(call);
    } else if (call.function.destructor == nullptr) {
      continue;
    } else if ((name == "min" || name == "max") && call.return_type.InternalType() == duckdb::PhysicalType::VARCHAR) {
      pool_string_extreme(call);
    } else if (name == "sum" || name == "avg" || name == kMergeAverageFunction) {
      call.bind_info = duckdb::make_uniq<PoolReference>();  // for InlineNumeric
    }
  }
}

}  // namespace

void register_state_pool_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = add_state_pools;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
