#include "sql/executor/deferred_output.h"

namespace sidedb {

Task<Result<Flow>> DeferredOutput::buffer_current_row() {
  if (const Status status = rows_.append_current_row(); !status)
    return make_ready_task<Result<Flow>>(status.get_error());
  const bool has_space = rows_.get_row_count() < maximum_row_count_ && rows_.get_byte_count() < maximum_bytes_;
  return has_space ? Task<Result<Flow>>::make_completed() : end_buffering();
}

Task<Result<Flow>> DeferredOutput::end_buffering() {
  is_buffering_ = false;
  Flow flow = Flow::kContinue;
  for (size_t i = 0; i < rows_.get_row_count() && flow == Flow::kContinue; ++i) {
    if (is_time_slice_expired()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
    rows_.move_row_to_frame(i);
    SIDEDB_CO_ASSIGN(flow, co_await consume_row_());
  }
  rows_.clear_rows();
  co_return flow;
}

}  // namespace sidedb
