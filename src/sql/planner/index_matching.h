// Compares the expressions of a statement with those of an index.
#pragma once

#include "sql/executor/table_reference.h"
#include "sql/expression/expression.h"

namespace sidedb {

class IndexMatcher {
 public:
  // index is one of reference, or null for its primary key. Both must outlive the matcher.
  IndexMatcher(const TableReference& reference, const IndexCodec* index);

  const TableReference& get_reference() const { return reference_; }
  // The KeyCodec::Part::column_index of the column or index expression that expression equals.
  std::optional<size_t> find_column_index(const Expression& expression) const;
  // Whether conjunct has parameters, and reads a column of the index's predicate or expressions.
  bool may_match_with_constants(const ExpressionPointer& conjunct) const;
  // True only if every row that satisfies conjuncts has an entry.
  bool is_predicate_implied(const ExpressionList& conjuncts) const;

 private:
  // Replaces the slots of the reference's columns by their positions, and moves all other slots beyond those.
  ExpressionPointer map_slots(const ExpressionPointer& expression) const;

  const TableReference& reference_;
  const IndexCodec* index_;
  ExpressionList expressions_;  // null for one that cannot be bound
};

}  // namespace sidedb
