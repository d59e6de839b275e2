// A tree of joins as a list of relations and conditions, with the constraints on their order.
#pragma once

#include "sql/planner/query_block.h"

namespace sidedb {

// Bit i stands for JoinGraph::relations[i].
using RelationSet = uint64_t;

struct JoinedRelation {
  const RowSource* source = nullptr;  // a join only if it is a full join, or the nullable side of a left join
  SlotSet output_slots;
  JoinKind kind = JoinKind::kInner;     // of the join whose right side it is; never kFull
  ExpressionList join_conjuncts;        // of a left or semi join
  RelationSet lateral_relations = 0;    // those that source reads
  RelationSet condition_relations = 0;  // the others that join_conjuncts read

  // The source, if it is a full join.
  const JoinSource* find_full_join() const;
};

struct JoinConjunct {
  ExpressionPointer expression;
  RelationSet relations = 0;  // it is applied once all of these are joined
};

struct JoinGraph {
  // Reduces the outer joins whose NULL rows a condition rejects. source must outlive it.
  JoinGraph(const RowSource& source, const ExpressionList& where_conjuncts);

  // True if the relation at index can follow those of joined.
  bool can_join(size_t index, RelationSet joined) const;

  std::vector<JoinedRelation> relations;
  std::vector<JoinConjunct> conjuncts;  // all but those of left joins
};

}  // namespace sidedb
