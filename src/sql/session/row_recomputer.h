// Evaluates Plan::refetched_projections again, with the current settings, for a row that a SCROLL cursor returns to.
#pragma once

#include "sql/executor/plan.h"

namespace sidedb {

class RowRecomputer {
 public:
  // The session and the parameters of execution outlive the recomputer, and so does plan.
  RowRecomputer(const Plan& plan, const ExecutionContext& execution);
  ~RowRecomputer();

  // Call it for each row of the result, in order, while frame has the row.
  Status save_inputs(const RowFrame& frame);
  // row has the values of the result's row with that index, and receives the new ones. It keeps them if the
  // inputs of the rows before it exceed a fixed size.
  Status recompute_row(size_t row_index, std::span<Value> row);

 private:
  const Plan& plan_;
  ExecutionContext context_;
  SlotSet input_slots_;
  std::deque<Value> inputs_;  // the values of input_slots_, for one row after another
  MemoryCharge memory_;       // of inputs_
};

}  // namespace sidedb
