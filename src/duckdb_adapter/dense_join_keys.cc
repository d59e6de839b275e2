// DuckDB 1.4 joins through an array, without hashing, only if the build side has at most max(key) - min(key) rows. That
// is one too few for consecutive keys, the usual case. This rule raises the maximum that it observes by one, which is
// safe because that value is used only as a bound.
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "duckdb_adapter/function_registry.h"

namespace sidedb {
namespace {

struct OriginalFinalizer : duckdb::FunctionData {
  explicit OriginalFinalizer(duckdb::aggregate_finalize_t original) : finalize(original) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<OriginalFinalizer>(finalize); }
  bool Equals(const FunctionData& other) const override { return finalize == other.Cast<OriginalFinalizer>().finalize; }

  duckdb::aggregate_finalize_t finalize;
};

// Finalizes the one state of max(key).
void finalize_raised_maximum(duckdb::Vector& states, duckdb::AggregateInputData& data, duckdb::Vector& result,
                             duckdb::idx_t state_count, duckdb::idx_t offset) {
  data.bind_data->Cast<OriginalFinalizer>().finalize(states, data, result, state_count, offset);
  const duckdb::Value maximum = result.GetValue(offset);
  if (maximum.IsNull() || maximum == duckdb::Value::MaximumValue(maximum.type())) return;
  result.SetValue(offset, duckdb::Value::Numeric(maximum.type(), maximum.GetValue<int64_t>() + 1));
}

void raise_key_maximum(duckdb::LogicalComparisonJoin& join) {
  if (join.join_type != duckdb::JoinType::INNER || join.conditions.size() != 1 || !join.filter_pushdown ||
      join.conditions[0].comparison != duckdb::ExpressionType::COMPARE_EQUAL) {
    return;
  }
  auto& maximum = join.filter_pushdown->min_max_aggregates.back()->Cast<duckdb::BoundAggregateExpression>();
  const duckdb::LogicalType& type = maximum.return_type;
  if (maximum.bind_info || !type.IsSigned() || !type.IsIntegral() || type.id() == duckdb::LogicalTypeId::HUGEINT)
    return;
  maximum.bind_info = duckdb::make_uniq<OriginalFinalizer>(maximum.function.finalize);
  maximum.function.finalize = finalize_raised_maximum;
}

void optimize_joins(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  if (plan->type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
    raise_key_maximum(plan->Cast<duckdb::LogicalComparisonJoin>());
  }
  for (auto& child : plan->children) optimize_joins(input, child);
}

}  // namespace

void register_dense_join_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = optimize_joins;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
