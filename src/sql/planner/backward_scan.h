// Which values PostgreSQL computes again when a SCROLL cursor returns to a row. It runs a plan backward if it can, and
// otherwise stores the plan's rows.
#pragma once

#include "sql/planner/query_block.h"

namespace sidedb {

// The projections among outputs, and within the subqueries of query, that such a plan evaluates again and that may
// depend on the session's settings, in the order of evaluation. The slots that they read are valid while the row is
// consumed. is_sorted tells whether the plan of query has a sort.
std::vector<Projection> list_refetched_projections(const QueryBlock& query, std::span<const Projection> outputs,
                                                   bool is_sorted);

}  // namespace sidedb
