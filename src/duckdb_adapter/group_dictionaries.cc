// DuckDB finds a row's group without hashing if there is one grouping column and it is a dictionary vector. This rule
// brings a GROUP BY of text into that form: several columns are combined into one sort key, which is decoded above the
// aggregate. The dictionary only accelerates: with too many groups the same values arrive as flat vectors.
#include <duckdb/common/types/uuid.hpp>
#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/group_interner.h"

namespace sidedb {
namespace {

using duckdb::DataChunk;
using duckdb::LogicalType;
using duckdb::Vector;
using ExpressionList = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;
using PlanPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;

duckdb::vector<duckdb::OrderModifiers> make_key_modifiers(size_t column_count) {
  return duckdb::vector<duckdb::OrderModifiers>(column_count,
                                                {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST});
}

void compute_group_keys(DataChunk& columns, Vector& keys) {
  if (columns.ColumnCount() == 1) return keys.Reference(columns.data[0]);
  duckdb::CreateSortKeyHelpers::CreateSortKey(columns, make_key_modifiers(columns.ColumnCount()), keys);
}

// One thread's dictionary of group keys. It only grows, so its id stays the same.
class GroupDictionary : public duckdb::FunctionLocalState {
 public:
  explicit GroupDictionary(const LogicalType& key_type)
      : keys_(key_type, /*create_data=*/true, /*initialize_to_zero=*/true, GroupInterner::kMaximumGroupCount) {}

  void encode_rows(DataChunk& columns, Vector& result) {
    duckdb::SelectionVector groups(columns.size());
    std::vector<uint32_t> first_rows;
    if (interner_ && !interner_->intern_groups(columns, {groups.data(), columns.size()}, first_rows)) interner_.reset();
    if (!interner_) return compute_group_keys(columns, result);
    if (!first_rows.empty()) append_keys(columns, first_rows);
    result.Dictionary(keys_, GroupInterner::kMaximumGroupCount, groups, columns.size());
    duckdb::DictionaryVector::SetDictionaryId(result, id_);
  }

 private:
  void append_keys(DataChunk& columns, std::vector<uint32_t>& rows) {
    DataChunk new_groups;
    new_groups.InitializeEmpty(columns.GetTypes());
    new_groups.Slice(columns, duckdb::SelectionVector(rows.data()), rows.size());
    Vector new_keys(keys_.GetType(), rows.size());
    compute_group_keys(new_groups, new_keys);
    duckdb::VectorOperations::Copy(new_keys, keys_, rows.size(), 0, key_count_);
    key_count_ += rows.size();
  }

  std::optional<GroupInterner> interner_{std::in_place};
  Vector keys_;
  size_t key_count_ = 0;
  std::string id_ = duckdb::UUID::ToString(duckdb::UUID::GenerateRandomUUID());
};

duckdb::unique_ptr<duckdb::Expression> make_call(duckdb::ScalarFunction function, ExpressionList arguments) {
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  // Otherwise DuckDB would call it on the dictionary of its argument.
  function.stability = duckdb::FunctionStability::VOLATILE;
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(function.return_type, function, std::move(arguments),
                                                            nullptr);
}

duckdb::unique_ptr<duckdb::Expression> make_key_encoder(const duckdb::vector<LogicalType>& types,
                                                        ExpressionList groups) {
  duckdb::ScalarFunction function(
      "encode_group", types, types.size() == 1 ? types[0] : LogicalType::BLOB,
      [](DataChunk& columns, duckdb::ExpressionState& state, Vector& result) {
        duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<GroupDictionary>().encode_rows(columns, result);
      });
  function.init_local_state = [](duckdb::ExpressionState&, const duckdb::BoundFunctionExpression& call,
                                 duckdb::FunctionData*) -> duckdb::unique_ptr<duckdb::FunctionLocalState> {
    return duckdb::make_uniq<GroupDictionary>(call.return_type);
  };
  return make_call(std::move(function), std::move(groups));
}

duckdb::unique_ptr<duckdb::Expression> make_key_decoder(const duckdb::vector<LogicalType>& types, size_t column,
                                                        duckdb::ColumnBinding key) {
  const auto decode_column = [types, column](DataChunk& input, duckdb::ExpressionState&, Vector& result) {
    // The columns after this one need not be decoded.
    DataChunk columns;
    columns.Initialize(duckdb::Allocator::DefaultAllocator(),
                       duckdb::vector<LogicalType>(types.begin(), types.begin() + column + 1));
    const auto modifiers = make_key_modifiers(column + 1);
    input.Flatten();
    const auto* keys = duckdb::FlatVector::GetData<duckdb::string_t>(input.data[0]);
    for (size_t row = 0; row < input.size(); ++row) {
      duckdb::CreateSortKeyHelpers::DecodeSortKey(keys[row], columns, row, modifiers);
    }
    result.Reference(columns.data[column]);
  };
  ExpressionList arguments;
  arguments.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(LogicalType::BLOB, key));
  return make_call({"decode_group", {LogicalType::BLOB}, types[column], decode_column}, std::move(arguments));
}

bool can_encode_groups(const duckdb::LogicalAggregate& aggregate) {
  const auto& groups = aggregate.groups;
  const auto is_supported = [](const auto& group) { return ValueInterner::supports_type(group->return_type); };
  const auto is_text = [](const auto& group) { return group->return_type.id() == duckdb::LogicalTypeId::VARCHAR; };
  const auto is_distinct = [](const auto& call) {
    return call->template Cast<duckdb::BoundAggregateExpression>().IsDistinct();
  };
  const auto lacks_group = [&](const duckdb::GroupingSet& set) { return set.size() != groups.size(); };
  // An integer column is often an identifier, and with too many groups sort keys are slower than separate columns.
  const auto is_identifier = [](const auto& group) {
    return group->type == duckdb::ExpressionType::BOUND_COLUMN_REF &&
           (group->return_type == LogicalType::INTEGER || group->return_type == LogicalType::BIGINT);
  };
  // DuckDB hashes integers as quickly as they are interned.
  return std::ranges::any_of(groups, is_text) && std::ranges::none_of(groups, is_identifier) &&
         groups.size() <= GroupInterner::kMaximumColumnCount && std::ranges::all_of(groups, is_supported) &&
         aggregate.grouping_functions.empty() && aggregate.grouping_sets.size() <= 1 &&
         std::ranges::none_of(aggregate.grouping_sets, lacks_group) &&
         std::ranges::none_of(aggregate.expressions, is_distinct);
}

// plan is an aggregate. With several groups, it becomes a projection that has the aggregate's former columns.
void encode_groups(duckdb::Binder& binder, PlanPointer& root, PlanPointer& plan) {
  auto& aggregate = plan->Cast<duckdb::LogicalAggregate>();
  const duckdb::vector<duckdb::ColumnBinding> bindings = aggregate.GetColumnBindings();
  duckdb::vector<LogicalType> types;
  for (const auto& group : aggregate.groups) types.push_back(group->return_type);
  auto key = make_key_encoder(types, std::exchange(aggregate.groups, {}));
  aggregate.groups.push_back(std::move(key));
  if (types.size() == 1) return;
  aggregate.grouping_sets = {{0}};
  aggregate.group_stats.clear();
  aggregate.group_stats.resize(1);

  ExpressionList columns;
  for (size_t i = 0; i < types.size(); ++i) columns.push_back(make_key_decoder(types, i, bindings[0]));
  for (const auto& call : aggregate.expressions) {
    columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(call->return_type, bindings[columns.size()]));
  }
  auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), std::move(columns));
  duckdb::ColumnBindingReplacer replacer;
  for (size_t i = 0; i < bindings.size(); ++i) {
    replacer.replacement_bindings.emplace_back(bindings[i], duckdb::ColumnBinding(projection->table_index, i));
  }
  replacer.stop_operator = projection.get();
  projection->SetEstimatedCardinality(aggregate.estimated_cardinality);
  projection->children.push_back(std::move(plan));
  plan = std::move(projection);
  replacer.VisitOperator(*root);
}

void optimize_aggregates(duckdb::Binder& binder, PlanPointer& root, PlanPointer& plan) {
  for (PlanPointer& child : plan->children) optimize_aggregates(binder, root, child);
  if (plan->type == duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY &&
      can_encode_groups(plan->Cast<duckdb::LogicalAggregate>())) {
    encode_groups(binder, root, plan);
  }
}

}  // namespace

void register_group_dictionary_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = [](duckdb::OptimizerExtensionInput& input, PlanPointer& plan) {
    optimize_aggregates(input.optimizer.binder, plan, plan);
  };
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
