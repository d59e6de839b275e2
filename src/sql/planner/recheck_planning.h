// Divides a locking query into the conditions that READ COMMITTED evaluates again for a changed row, and the parts for
// which the statement restarts. The former are those for which every plan of PostgreSQL gives the same result.
#pragma once

#include "sql/planner/planner.h"

namespace sidedb {

// True only if PostgreSQL joins query, as that of an IN or EXISTS, and its recheck sees just the row that had matched.
bool is_plain_table_query(const QueryBlock& query);

// conjuncts are those of query, and those that its consumer has passed down.
Recheck plan_recheck(const Planner& planner, const QueryBlock& query, ExpressionList conjuncts);

}  // namespace sidedb
