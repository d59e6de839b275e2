#include "duckdb_adapter/distribution/row_distribution.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include "duckdb_adapter/table_scan.h"

namespace sidedb {
namespace {

std::optional<duckdb::ColumnBinding> find_binding(const duckdb::unique_ptr<duckdb::Expression>& expression) {
  if (expression->GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return std::nullopt;
  return expression->Cast<duckdb::BoundColumnRefExpression>().binding;
}

std::vector<size_t> find_positions(const RowDistribution::Key& key, const BoundExpressions& expressions) {
  std::vector<size_t> positions;
  for (const duckdb::ColumnBinding& column : key) {
    const auto reference =
        std::ranges::find_if(expressions, [&](const auto& each) { return find_binding(each) == column; });
    if (reference == expressions.end()) return {};
    positions.push_back(reference - expressions.begin());
  }
  return positions;
}

}  // namespace

std::vector<size_t> RowDistribution::find_key_positions(const BoundExpressions& expressions) const {
  for (const Key& key : keys) {
    if (std::vector<size_t> positions = find_positions(key, expressions); !positions.empty()) return positions;
  }
  return {};
}

RowDistribution RowDistribution::project_columns(const BoundExpressions& expressions, duckdb::idx_t table_index) const {
  RowDistribution result{division, table};
  for (const Key& key : keys) {
    Key projected;
    for (const size_t position : find_positions(key, expressions)) projected.emplace_back(table_index, position);
    if (!projected.empty()) result.keys.push_back(std::move(projected));
  }
  return result;
}

RowDistribution describe_divided_scan(duckdb::LogicalGet& scan) {
  const std::shared_ptr<const Table> table = get_scan_target(scan).table;
  RowDistribution::Key key;
  for (const KeyColumn& key_column : table->primary_key) {
    const auto& columns = scan.GetColumnIds();
    const auto column =
        std::ranges::find(columns, table->get_column_index(key_column.column), &duckdb::ColumnIndex::GetPrimaryIndex);
    if (column == columns.end()) return {Division::kByKeyRange};
    key.emplace_back(scan.table_index, column - columns.begin());
  }
  return {Division::kByKeyRange, table->id, {std::move(key)}};
}

RowDistribution describe_buckets(const BoundExpressions& keys) {
  if (keys.empty()) return {};
  RowDistribution::Key key;
  for (const auto& expression : keys) {
    if (!find_binding(expression)) return {Division::kByBucket};
    key.push_back(*find_binding(expression));
  }
  return {Division::kByBucket, {}, {std::move(key)}};
}

bool are_colocated(const std::array<RowDistribution, 2>& rows, const std::array<BoundExpressions, 2>& expressions) {
  const std::vector<size_t> positions = rows[0].find_key_positions(expressions[0]);
  return rows[0].division == rows[1].division && rows[0].table == rows[1].table && !positions.empty() &&
         positions == rows[1].find_key_positions(expressions[1]);
}

}  // namespace sidedb
