// Joins. Every join but a full one is a nested loop; its inner side is an index scan or a hash lookup that reads the
// outer row from the frame, and applies the join condition.
#pragma once

#include "sql/executor/materialization.h"

namespace sidedb {

enum class JoinKind : uint8_t { kInner, kLeft, kFull, kSemi /* at most one inner row for each outer row */ };

// Keeps the order of outer. kind is not kFull. kLeft sets inner_layout to NULL for an outer row without a match.
PlanNodePointer make_nested_loop_node(PlanNodePointer outer, PlanNodePointer inner, JoinKind kind = JoinKind::kInner,
                                      FrameLayout inner_layout = {});

struct FullJoinCondition {
  std::vector<Projection> probes;  // store an outer row's key in the slots of the inner rows' key
  ExpressionPointer residual;      // may be null
};

PlanNodePointer make_full_join_node(PlanNodePointer outer, SlotSet outer_slots, Materialization inner,
                                    FullJoinCondition condition);

}  // namespace sidedb
