// Divides an aggregation into a partial phase, which each fragment runs on its rows, and a final one that merges.
//
// Most aggregates have a state of plain bytes, which the partial phase exports as a STRUCT of integers. DuckDB cannot
// serialize such a modified call, so a plan keeps the original, and a StateConversion says what to make of it.
#pragma once

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <span>

namespace sidedb {

// Precedes the original name of a call whose argument is an exported state.
constexpr const char* kStateMergePrefix = "merge_";

// Each pair is the table index and the column index of a ColumnBinding.
struct StateConversion {
  std::pair<uint64_t, uint64_t> partial_call;
  std::pair<uint64_t, uint64_t> final_call;
};

// For a call with DISTINCT, true means that it can be divided if equal arguments are in the same fragment.
bool can_divide_aggregate(const duckdb::LogicalAggregate& aggregate);

// Makes aggregate the final phase, and inserts the partial one as its child. Adds to conversions, and returns the types
// that the partial phase has after them.
duckdb::vector<duckdb::LogicalType> divide_aggregate(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate,
                                                     std::vector<StateConversion>& conversions);

// Ignores the calls that are not in plan.
void apply_state_conversions(duckdb::LogicalOperator& plan, std::span<const StateConversion> conversions);

// partial is a partial phase after the conversions and all optimizer rules. The result may return a group several
// times.
duckdb::PhysicalOperator& plan_partial_phase(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& partial);

void register_merge_aggregates(duckdb::ExtensionLoader& loader);

}  // namespace sidedb
