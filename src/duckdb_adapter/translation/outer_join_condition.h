// DuckDB runs an outer join as a nested loop unless each of its conjuncts compares one side with the other.
#pragma once

#include "sql/executor/join_nodes.h"
#include "sql/expression/slot_usage.h"

namespace sidedb {

// The columns of the two sides are consecutive ranges of slots.
struct JoinSlots {
  size_t left_begin = 0;
  size_t right_begin = 0;
  size_t right_end = 0;
  SlotSet added_left_columns;  // the exception: subqueries of the condition that the left side computes
};

// If condition has an equality of the two sides, returns an equivalent one in which the conjuncts that read one side
// and cannot fail are such equalities too, and an OR of such conditions is an inequality.
// condition may be null.
ExpressionPointer make_hashable_condition(const ExpressionPointer& condition, JoinKind kind, const JoinSlots& slots);

}  // namespace sidedb
