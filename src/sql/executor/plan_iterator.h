// Pulls the rows of a plan one at a time, so that those which nobody asks for are never locked or computed.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

// It belongs to the connection's event loop, and may be destroyed whenever no advance() is pending.
class PlanIterator {
 public:
  // input and context must outlive it. expected_row_count is that of PlanNode::produce_rows().
  PlanIterator(const PlanNode& input, ExecutionContext& context, uint64_t expected_row_count)
      : producer_(run_producer(input, context, expected_row_count)) {}
  PlanIterator(const PlanIterator&) = delete;

  // Puts the next row in the context's frame. Returns false after the last one.
  Task<Result<bool>> advance();

 private:
  // Suspends the awaiting coroutine and stores its handle.
  struct Suspension : std::suspend_always {
    std::coroutine_handle<>& handle;
    void await_suspend(std::coroutine_handle<> awaiter) const { handle = awaiter; }
  };

  Task<> run_producer(const PlanNode& input, ExecutionContext& context, uint64_t expected_row_count);
  void wake_consumer();

  bool is_started_ = false;
  std::coroutine_handle<> paused_producer_;   // set while a row is in the frame
  std::coroutine_handle<> waiting_consumer_;  // set while the producer waits for a read or a lock
  std::optional<Status> final_status_;
  Task<> producer_;
};

}  // namespace sidedb
