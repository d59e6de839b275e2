// Recognizes the conjuncts that restrict a column in a way that a key search can use.
#pragma once

#include "sql/executor/key_search.h"
#include "sql/executor/table_reference.h"
#include "sql/planner/index_matching.h"

namespace sidedb {

struct ColumnValue {
  size_t column_index = 0;
  ExpressionPointer value;
};

// What one conjunct says about one column: it has an equality or bounds.
struct ColumnCondition {
  size_t column_index = 0;
  std::optional<KeyEquality> equality;  // without its format
  std::vector<KeyBound> bounds;
  std::vector<ColumnValue> following_columns;  // of a row comparison, which has one inclusive bound
};

// Whether conjunct is, or has in an OR, a LIKE of the column at column_index whose pattern depends on parameters.
bool has_parameter_pattern(const IndexMatcher& matcher, const Expression& conjunct, size_t column_index);

// The values of the result read no column of the matcher's table. An expression of its index counts as a column.
std::optional<ColumnCondition> extract_column_condition(const IndexMatcher& matcher, const Expression& conjunct);

}  // namespace sidedb
