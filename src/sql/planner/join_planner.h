// Orders the relations of a FROM clause, and chooses for each between an index scan per outer row and a hash table.
#pragma once

#include "sql/planner/planner.h"

namespace sidedb {

constexpr size_t kMaximumJoinedRelations = 64;
// The value that estimates assume for a LIMIT, which may be a parameter.
constexpr double kAssumedLimit = 10;

// source may also be a single relation.
Result<PlannedRows> plan_joins(Planner& planner, const RowSource& source, RowRequest request);
RowEstimate estimate_joins(Planner& planner, const RowSource& source, RowRequest request);

}  // namespace sidedb
