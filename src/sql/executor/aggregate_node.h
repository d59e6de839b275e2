// Grouping and aggregation.
#pragma once

#include "sql/executor/row_buffer.h"
#include "sql/functions/function.h"

namespace sidedb {

// A call of an aggregate or window function. A projection has computed its inputs.
struct AggregateCall {
  ExpressionPointer call;  // its arguments are slots, of the aggregate's state type
  std::optional<size_t> filter_slot;
  std::vector<SortKey> order;  // with is_distinct, it has exactly the arguments
  bool is_distinct = false;
  FrameLayout inputs;  // the slots of the arguments, then those of order
  size_t slot = 0;     // receives the result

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
  // input is null for count(*).
  Status advance_state(AggregateState& state, const Value* input) const;
  Result<Value> finalize_state(const AggregateState& state) const;

  const AggregateCall& call_;
  AggregateState state_;
  std::unique_ptr<RowBuffer> inputs_;  // in place of state_, if the inputs are sorted or are all needed at once
};

// Produces the slots of layout from the first row of each group, with the aggregates' slots set. Without keys there is
// exactly one group.
PlanNodePointer make_aggregate_node(PlanNodePointer input, std::vector<SortKey> group_keys,
                                    std::vector<AggregateCall> calls, FrameLayout layout);

}  // namespace sidedb
