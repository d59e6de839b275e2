// Grouping and aggregation.
#pragma once

#include "sql/executor/row_buffer.h"
#include "sql/functions/function.h"

namespace sidedb {

// The expressions of an AggregateCall before they were projected. The arguments have the function's parameter types.
struct AggregateOperands {
  ExpressionList arguments;
  ExpressionPointer filter;  // may be null
  ExpressionList sort_keys;  // of its ORDER BY, whose directions are the first ones of AggregateCall::order
};

// A call of an aggregate or window function. A projection has computed its inputs.
struct AggregateCall {
  ExpressionPointer call;  // its arguments are slots, of the aggregate's state type
  std::optional<size_t> filter_slot;
  std::vector<SortKey> order;  // with is_distinct, it has exactly the arguments
  bool is_distinct = false;
  FrameLayout inputs;  // the slots of the arguments, then those of order
  size_t slot = 0;     // receives the result
  AggregateOperands operands;

  bool has_same_result(const AggregateCall& other) const {
    return are_expressions_equal(*call, *other.call) && filter_slot == other.filter_slot && order == other.order &&
           is_distinct == other.is_distinct;
  }
};

// The state of one aggregate in one group. call must outlive it.
class Accumulator {
 public:
  explicit Accumulator(const AggregateCall& call) : call_(call) {}

  Status add_current_row(ExecutionContext& context);
  // More rows can be added afterwards.
  Task<Result<Value>> compute_result(ExecutionContext& context) const;

  // Whether merge_with() gives the result of adding the rows one by one. Floating-point sums depend on their order.
  bool is_mergeable() const;
  size_t get_state_bytes() const { return state_.value.get_memory_bytes(); }
  // Adds the rows of other.
  Status merge_with(const Accumulator& other);

 private:
  Status advance_state(AggregateState& state, std::span<const Value> arguments) const;
  Result<Value> finalize_state(const AggregateState& state) const;

  const AggregateCall& call_;
  AggregateState state_;
  std::unique_ptr<RowBuffer> inputs_;  // in place of state_, if the inputs are sorted or are all needed at once
};

struct GroupingSet {
  std::vector<SortKey> keys;  // without any, the set has exactly one group
  // The values of these slots in the rows of this set: NULL for the keys of other sets, and the results of GROUPING().
  std::vector<std::pair<size_t, Value>> constants;
};

// Produces the slots of layout from the first row of each group of each set, with the aggregates' slots set. If
// input is sorted by presorted_keys, which are keys of the only set, it produces the groups after each run of them.
PlanNodePointer make_aggregate_node(PlanNodePointer input, std::vector<GroupingSet> sets,
                                    std::vector<AggregateCall> calls, FrameLayout layout,
                                    std::vector<SortKey> presorted_keys = {});

}  // namespace sidedb
