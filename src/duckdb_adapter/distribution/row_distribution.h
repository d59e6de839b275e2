// What is known about the fragment in which each row of a subplan is. It lets the splitter omit exchanges.
#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "duckdb_adapter/distribution/stage_builder.h"

namespace sidedb {

struct RowDistribution {
  using Key = std::vector<duckdb::ColumnBinding>;

  bool is_divided() const { return division != Division::kNone; }
  // For each column of one of keys, the position of its reference in expressions. Empty if no key has all.
  std::vector<size_t> find_key_positions(const BoundExpressions& expressions) const;
  // Whether the rows for which expressions are equal are in the same fragment.
  bool keeps_together(const BoundExpressions& expressions) const {
    return !is_divided() || !find_key_positions(expressions).empty();
  }
  // After an operator whose columns with table_index are expressions.
  RowDistribution project_columns(const BoundExpressions& expressions, duckdb::idx_t table_index) const;

  Division division = Division::kNone;
  MapId table;  // with kByKeyRange and keys
  // Each has the values that decide a row's fragment: the primary key of table, or what was hashed, in that order.
  std::vector<Key> keys;
};

RowDistribution describe_divided_scan(duckdb::LogicalGet& scan);
// After an exchange by the hash of keys. Without keys, the rows are not divided.
RowDistribution describe_buckets(const BoundExpressions& keys);
// Whether two rows for which expressions[0] and expressions[1] are pairwise equal are in the same fragment.
bool are_colocated(const std::array<RowDistribution, 2>& rows, const std::array<BoundExpressions, 2>& expressions);

}  // namespace sidedb
