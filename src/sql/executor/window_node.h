// Computes the window functions that share a PARTITION BY and an ORDER BY.
#pragma once

#include "sql/executor/aggregate_node.h"

namespace sidedb {

enum class FrameUnit : uint8_t { kRows, kRange, kGroups };
enum class FrameBoundKind : uint8_t { kUnbounded, kCurrentRow, kPreceding, kFollowing };
enum class FrameExclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };

struct FrameBound {
  FrameBoundKind kind = FrameBoundKind::kUnbounded;
  // For kPreceding and kFollowing. It reads no column, and is a bigint except with kRange.
  ExpressionPointer offset;
  // With kRange and an offset: the ORDER BY key, and the slot of that key moved by offset, which has the same type.
  SortKey range_key;
  size_t limit_slot = 0;
};

struct WindowCall {
  AggregateCall call;
  FrameUnit unit = FrameUnit::kRange;
  FrameBound start;
  FrameBound end;
  FrameExclusion exclusion = FrameExclusion::kNone;
};

struct Window {
  std::vector<SortKey> partition_keys;
  std::vector<SortKey> order;
  std::vector<WindowCall> calls;

  void collect_input_slots(SlotSet& slots) const;
};

// Produces the slots of layout, which include all that window reads, in the window's order and with the calls' slots
// set.
PlanNodePointer make_window_node(PlanNodePointer input, Window window, FrameLayout layout);

}  // namespace sidedb
