// The operations whose errors queries avoid with a condition, as in CASE WHEN x <> 0 THEN y / x END.
#pragma once

#include "sql/expression/expression.h"

namespace sidedb {

// Of the node alone: a division by a column, a logarithm, a cast that parses or narrows, and the like.
bool is_partial_operation(const Expression& expression);
// Of the node or one of its descendants.
bool contains_partial_operation(const Expression& expression);

}  // namespace sidedb
