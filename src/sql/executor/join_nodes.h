// Joins. Every join but a full one is a nested loop; its inner side is an index scan or a hash lookup that reads the
// outer row from the frame, and applies the join condition.
#pragma once

#include "sql/executor/materialization.h"
#include "sql/executor/scan_node.h"

namespace sidedb {

enum class JoinKind : uint8_t { kInner, kLeft, kFull, kSemi /* at most one inner row for each outer row */ };

struct NestedLoopOptions {
  JoinKind kind = JoinKind::kInner;  // not kFull
  SlotSet inner_slots;               // set to NULL for an outer row without a match
  // If set, outer rows are buffered in batches, for which the reads of this scan of the inner side run concurrently.
  const PrefetchableScan* inner_scan = nullptr;
  FrameLayout outer_layout;
};

// Keeps the order of outer.
PlanNodePointer make_nested_loop_node(PlanNodePointer outer, PlanNodePointer inner, NestedLoopOptions options = {});

struct FullJoinCondition {
  std::vector<Projection> probes;  // store an outer row's key in the slots of the inner rows' key
  ExpressionPointer residual;      // may be null
};

PlanNodePointer make_full_join_node(PlanNodePointer outer, SlotSet outer_slots, Materialization inner,
                                    FullJoinCondition condition);

}  // namespace sidedb
