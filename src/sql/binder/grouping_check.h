// The rules for the expressions of a query with GROUP BY or aggregates.
#pragma once

#include "sql/binder/name_scope.h"

namespace sidedb {

// Fails if key contains an aggregate or a window function of query.
Status check_group_key(const QueryBlock& query, const ExpressionPointer& key);

// For a query with grouping sets. kFeatureNotSupported for the keys that PostgreSQL does not recognize by their value
// alone, if some set lacks them.
Status check_grouping_set_keys(const QueryBlock& query);

// Makes the expressions after the aggregation read the group keys' slots. kGroupingError if one still needs a column
// that the keys do not determine. names are those of the query's FROM clause.
Status apply_grouping(QueryBlock& query, const RelationNames& names);

}  // namespace sidedb
