// An optimizer rule for QueryRequest::spills_aggregate_inputs. DuckDB cannot spill the states of aggregates that
// collect their inputs or own heap blocks. So a GROUP BY with one sorts its rows by the hash of their keys, which
// spills, and then aggregates a few groups at a time.
#include <duckdb/execution/aggregate_hashtable.hpp>
#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>
#include <duckdb/execution/operator/order/physical_order.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>
#include <numeric>

#include "duckdb_adapter/function_registry.h"

namespace sidedb {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::DataChunk;
using duckdb::GroupedAggregateHashTable;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::PhysicalHashAggregate;
using ColumnList = std::vector<idx_t>;
using PlanPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;

ColumnList list_columns(std::span<const duckdb::unique_ptr<duckdb::Expression>> references) {
  ColumnList columns;
  for (const auto& reference : references) columns.push_back(reference->Cast<duckdb::BoundReferenceExpression>().index);
  return columns;
}

// Makes the empty chunk result refer to some columns of input.
void select_columns(const DataChunk& input, const ColumnList& columns, DataChunk& result) {
  for (const idx_t column : columns) {
    result.data.emplace_back(input.data[column].GetType(), nullptr).Reference(input.data[column]);
  }
  result.SetCardinality(input.size());
}

void select_rows(const DataChunk& input, const duckdb::SelectionVector& rows, idx_t row_count, DataChunk& result) {
  result.InitializeEmpty(input.GetTypes());
  result.Slice(input, rows, row_count);
}

// Computes the aggregates of grouping, whose input the rows are, in memory.
class GroupTable {
 public:
  GroupTable(duckdb::ClientContext& context, const PhysicalHashAggregate& grouping)
      : context_(context),
        grouping_(grouping),
        data_(grouping.grouped_aggregate_data),
        table_(context, duckdb::BufferAllocator::Get(context), data_.group_types, data_.payload_types, data_.bindings) {
    for (const BoundAggregateExpression* call : data_.bindings)
      std::ranges::copy(list_columns(call->children), std::back_inserter(payload_columns_));
    for (const BoundAggregateExpression* call : data_.bindings) {
      if (call->filter) payload_columns_.push_back(grouping.filter_indexes.at(call->filter.get()));
    }
  }

  void add_rows(const DataChunk& input, idx_t begin, idx_t end) {
    if (begin == end) return;
    DataChunk rows;
    select_rows(input, duckdb::SelectionVector(begin, end - begin), end - begin, rows);
    update_aggregates(rows, grouping_.non_distinct_filter);
    for (const idx_t index : grouping_.distinct_filter) update_distinct_aggregate(rows, index);
  }

  // Returns false after the last group. No rows may be added any more.
  bool read_groups(DataChunk& output) {
    if (!scan_) table_.InitializeScan(scan_.emplace());
    DataChunk groups;
    DataChunk results;
    groups.Initialize(context_, data_.group_types);
    results.Initialize(context_, data_.aggregate_return_types);
    if (!table_.Scan(*scan_, groups, results)) {
      // Otherwise the states would keep their blocks until the query ends: see state_pool_rule.cc.
      table_.Destroy();
      return false;
    }
    groups.Fuse(results);
    output.Reference(groups);
    return true;
  }

 private:
  void update_aggregates(const DataChunk& rows, const duckdb::unsafe_vector<idx_t>& indexes) {
    DataChunk groups;
    DataChunk payload;
    select_columns(rows, group_columns_, groups);
    select_columns(rows, payload_columns_, payload);
    table_.AddChunk(groups, payload, indexes);
  }

  // The aggregate gets the rows that pass its FILTER, and whose arguments are new in their group.
  void update_distinct_aggregate(const DataChunk& rows, idx_t index) {
    const BoundAggregateExpression& call = *data_.bindings[index];
    ColumnList columns = group_columns_;
    std::ranges::copy(list_columns(call.children), std::back_inserter(columns));
    if (call.filter) columns.push_back(grouping_.filter_indexes.at(call.filter.get()));
    DataChunk keys;
    select_columns(rows, columns, keys);
    GroupedAggregateHashTable& known_keys =
        distinct_tables_.try_emplace(index, context_, duckdb::BufferAllocator::Get(context_), keys.GetTypes())
            .first->second;
    duckdb::Vector addresses(LogicalType::POINTER);
    duckdb::SelectionVector new_rows(STANDARD_VECTOR_SIZE);
    const idx_t new_count = known_keys.FindOrCreateGroups(keys, addresses, new_rows);
    idx_t selected_count = 0;
    for (idx_t i = 0; i < new_count; ++i) {
      const duckdb::Value is_selected =
          call.filter ? keys.data.back().GetValue(new_rows[i]) : duckdb::Value::BOOLEAN(true);
      if (!is_selected.IsNull() && is_selected.GetValue<bool>()) new_rows.set_index(selected_count++, new_rows[i]);
    }
    DataChunk selected_rows;
    select_rows(rows, new_rows, selected_count, selected_rows);
    update_aggregates(selected_rows, {index});
  }

  duckdb::ClientContext& context_;
  const PhysicalHashAggregate& grouping_;
  const duckdb::GroupedAggregateData& data_;
  const ColumnList group_columns_ = list_columns(data_.groups);
  ColumnList payload_columns_;
  GroupedAggregateHashTable table_;
  std::map<idx_t, GroupedAggregateHashTable> distinct_tables_;  // by the index of the aggregate
  std::optional<duckdb::AggregateHTScanState> scan_;
};

// It runs on one thread, and its input is sorted by the hash of the keys.
class PhysicalSortedAggregate final : public duckdb::PhysicalOperator {
 public:
  // grouping belongs to plan, and only describes the keys and the aggregates.
  PhysicalSortedAggregate(duckdb::PhysicalPlan& plan, const PhysicalHashAggregate& grouping)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, grouping.types, grouping.estimated_cardinality),
        grouping_(grouping) {}

  std::string GetName() const override { return "SORTED_GROUP_BY"; }
  bool RequiresFinalExecute() const override { return true; }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
    auto state = duckdb::make_uniq<Tables>();
    state->open_groups = std::make_unique<GroupTable>(context.client, grouping_);
    return state;
  }

  duckdb::OperatorResultType Execute(duckdb::ExecutionContext& context, DataChunk& input, DataChunk& output,
                                     duckdb::GlobalOperatorState& /*shared_state*/,
                                     duckdb::OperatorState& state) const override {
    auto& tables = state.Cast<Tables>();
    if (!tables.complete_groups && input.size() > 0) add_rows(context.client, input, tables);
    if (tables.complete_groups && tables.complete_groups->read_groups(output))
      return duckdb::OperatorResultType::HAVE_MORE_OUTPUT;
    tables.complete_groups.reset();
    return duckdb::OperatorResultType::NEED_MORE_INPUT;
  }

  duckdb::OperatorFinalizeResultType FinalExecute(duckdb::ExecutionContext& /*context*/, DataChunk& output,
                                                  duckdb::GlobalOperatorState& /*shared_state*/,
                                                  duckdb::OperatorState& state) const override {
    return state.Cast<Tables>().open_groups->read_groups(output) ? duckdb::OperatorFinalizeResultType::HAVE_MORE_OUTPUT
                                                                 : duckdb::OperatorFinalizeResultType::FINISHED;
  }

 private:
  struct Tables : duckdb::OperatorState {
    std::unique_ptr<GroupTable> open_groups;      // those with last_hash, which may get more rows
    std::unique_ptr<GroupTable> complete_groups;  // null unless they are being returned
    std::optional<duckdb::hash_t> last_hash;
  };

  void add_rows(duckdb::ClientContext& context, const DataChunk& input, Tables& tables) const {
    DataChunk groups;
    select_columns(input, list_columns(grouping_.grouped_aggregate_data.groups), groups);
    duckdb::Vector hash_vector(LogicalType::HASH);
    groups.Hash(hash_vector);
    hash_vector.Flatten(input.size());
    const std::span hashes(duckdb::FlatVector::GetData<duckdb::hash_t>(hash_vector), input.size());
    const idx_t first_open_row = std::ranges::find(hashes, hashes.back()) - hashes.begin();
    if (std::exchange(tables.last_hash, hashes.back()) != hashes.back()) {
      tables.open_groups->add_rows(input, 0, first_open_row);
      tables.complete_groups = std::exchange(tables.open_groups, std::make_unique<GroupTable>(context, grouping_));
    }
    tables.open_groups->add_rows(input, first_open_row, input.size());
  }

  const PhysicalHashAggregate& grouping_;
};

duckdb::PhysicalOperator& plan_sort_by_hash(duckdb::PhysicalPlanGenerator& planner, PhysicalHashAggregate& grouping) {
  const duckdb::GroupedAggregateData& data = grouping.grouped_aggregate_data;
  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> keys;
  for (const auto& group : data.groups) keys.push_back(group->Copy());
  duckdb::ScalarFunction function(
      "hash", data.group_types, LogicalType::HASH,
      [](DataChunk& input, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) { input.Hash(result); });
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  duckdb::vector<duckdb::BoundOrderByNode> orders;
  orders.emplace_back(
      duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
      duckdb::make_uniq<duckdb::BoundFunctionExpression>(LogicalType::HASH, function, std::move(keys), nullptr));
  duckdb::PhysicalOperator& input = grouping.children[0];
  duckdb::vector<idx_t> columns(input.types.size());
  std::iota(columns.begin(), columns.end(), 0);
  duckdb::PhysicalOperator& sort = planner.Make<duckdb::PhysicalOrder>(input.types, std::move(orders),
                                                                       std::move(columns), input.estimated_cardinality);
  sort.children.push_back(input);
  return sort;
}

// Its child is the aggregate that it replaces.
class LogicalSortedAggregate final : public duckdb::LogicalExtensionOperator {
 public:
  std::string GetExtensionName() const override { return "sorted_aggregate"; }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return children[0]->GetColumnBindings(); }

  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::PhysicalOperator& original = planner.CreatePlan(*children[0]);
    if (original.type != duckdb::PhysicalOperatorType::HASH_GROUP_BY) return original;
    auto& grouping = original.Cast<PhysicalHashAggregate>();
    duckdb::PhysicalOperator& result = planner.Make<PhysicalSortedAggregate>(grouping);
    result.children.push_back(plan_sort_by_hash(planner, grouping));
    return result;
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }
};

bool has_unspillable_states(const duckdb::unique_ptr<duckdb::Expression>& expression) {
  const auto& call = expression->Cast<BoundAggregateExpression>();
  const std::string& name = call.function.name;
  return name == "list" || name == "string_agg" || call.function.destructor != nullptr || call.order_bys;
}

void replace_aggregates(PlanPointer& plan) {
  for (PlanPointer& child : plan->children) replace_aggregates(child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  const auto& aggregate = plan->Cast<duckdb::LogicalAggregate>();
  if (aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 || !aggregate.grouping_functions.empty() ||
      std::ranges::none_of(aggregate.expressions, has_unspillable_states))
    return;
  auto sorted_aggregate = duckdb::make_uniq<LogicalSortedAggregate>();
  sorted_aggregate->children.push_back(std::move(plan));
  plan = std::move(sorted_aggregate);
}

}  // namespace

void register_sorted_aggregation_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = [](duckdb::OptimizerExtensionInput& input, PlanPointer& plan) {
    if (QueryState::has_state(input.context) && QueryState::get_request(input.context).spills_aggregate_inputs)
      replace_aggregates(plan);
  };
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
