#include "sql/executor/restart_node.h"

#include "common/error_reason.h"
#include "sql/executor/row_buffer.h"

namespace sidedb {
namespace {

constexpr char kRepeatableStateOwner = 0;
constexpr uint64_t kBufferMemoryDivisor = 4;  // of memory_bytes

class RestartNode : public PlanNode {
 public:
  RestartNode(PlanNodePointer input, FrameLayout output_layout, bool writes_rows, bool is_repeatable)
      : input_(std::move(input)),
        output_layout_(std::move(output_layout)),
        writes_rows_(writes_rows),
        is_repeatable_(is_repeatable) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    if (has_transaction_snapshot(context.session->transaction.isolation_level))
      co_return co_await input_->produce_rows(context, expected_row_count, consume_row);
    if (is_repeatable_) context.get_node_state<bool>(&kRepeatableStateOwner) = true;
    const auto initial_node_states = context.node_states;
    const uint64_t initial_buffered_bytes = context.buffered_memory.get_size_bytes();
    context.can_restart = true;
    while (true) {
      SIDEDB_CO_ASSIGN(const bool is_finished, co_await run_attempt(context, expected_row_count, consume_row));
      if (is_finished) co_return Ok{};
      {
        const DetachableSection section;
        context.node_states = initial_node_states;
      }
      context.buffered_memory.remove_bytes(context.buffered_memory.get_size_bytes() - initial_buffered_bytes);
      context.examined_row_count = 0;
      context.memory_row_count = 0;
      SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      context.session->begin_statement();
    }
  }

 private:
  // Returns false if it has undone the attempt.
  Task<Result<bool>> run_attempt(ExecutionContext& context, uint64_t expected_row_count,
                                 RowConsumer consume_row) const {
    EngineSession& engine = context.get_engine();
    const uint64_t maximum_bytes = context.session->settings.memory_bytes / kBufferMemoryDivisor;
    RowBuffer rows(output_layout_, context);
    bool is_buffering = true;
    // The buffer ends with the current row of input_, so input_ finds the frame as it has left it.
    const auto end_buffering = [&]() -> Task<Result<Flow>> {
      is_buffering = context.can_restart = false;
      if (writes_rows_) engine.release_statement_savepoint(false);
      Flow flow = Flow::kContinue;
      for (size_t i = 0; i < rows.get_row_count() && flow == Flow::kContinue; ++i) {
        if (is_time_slice_expired()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        rows.move_row_to_frame(i);
        SIDEDB_CO_ASSIGN(flow, co_await consume_row());
      }
      rows.clear_rows();
      co_return flow;
    };
    const auto buffer_row = [&]() -> Task<Result<Flow>> {
      if (!is_buffering) co_return co_await consume_row();
      SIDEDB_CO_TRY(rows.append_current_row());
      if (rows.get_row_count() < expected_row_count && rows.get_byte_count() < maximum_bytes) co_return Flow::kContinue;
      co_return co_await end_buffering();
    };
    if (writes_rows_) engine.create_savepoint();
    const Status status = co_await input_->produce_rows(context, expected_row_count, buffer_row);
    if (status) {
      if (is_buffering) SIDEDB_CO_TRY(co_await end_buffering());
      co_return true;
    }
    const bool restarts = context.can_restart && has_reason(status.get_error(), kRestartNeeded);
    if (writes_rows_ && is_buffering) engine.release_statement_savepoint(restarts);
    if (restarts) co_return false;
    co_return status.get_error();
  }

  PlanNodePointer input_;
  FrameLayout output_layout_;
  bool writes_rows_;
  bool is_repeatable_;
};

}  // namespace

Error make_restart_error() {
  return add_reason(
      {ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update",
       "The update changed a column that a subquery, a union or a LATERAL item reads. The statement cannot "
       "restart, because it has already returned rows, changed a setting or used a session advisory lock. It cannot "
       "run again for that row alone, because a part of it is volatile or recursive.",
       "Retry the transaction."},
      kRestartNeeded);
}

PlanNodePointer make_restart_node(PlanNodePointer input, FrameLayout output_layout, bool writes_rows,
                                  bool is_repeatable) {
  return std::make_unique<RestartNode>(std::move(input), std::move(output_layout), writes_rows, is_repeatable);
}

bool is_statement_repeatable(const ExecutionContext& context) {
  return context.node_states.contains(&kRepeatableStateOwner);
}

}  // namespace sidedb
