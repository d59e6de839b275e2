#include "sql/executor/deferred_output.h"

namespace sidedb {

Task<Result<Flow>> DeferredOutput::buffer_current_row() {
  SIDEDB_CO_TRY(rows_.append_current_row());
  if (rows_.get_row_count() < maximum_row_count_ && rows_.get_byte_count() < maximum_bytes_) co_return Flow::kContinue;
  co_return co_await end_buffering();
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
