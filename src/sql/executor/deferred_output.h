// Withholds the first rows of a node from its consumer, so that the node can still start again.
#pragma once

#include "sql/executor/row_buffer.h"

namespace sidedb {

// Buffers up to either maximum, and from then on passes the rows on.
class DeferredOutput {
 public:
  // The arguments outlive the object.
  DeferredOutput(const FrameLayout& layout, ExecutionContext& context, RowConsumer consume_row,
                 uint64_t maximum_row_count, uint64_t maximum_bytes)
      : context_(context),
        consume_row_(consume_row),
        maximum_row_count_(maximum_row_count),
        maximum_bytes_(maximum_bytes),
        rows_(layout, context) {}

  bool is_buffering() const { return is_buffering_; }
  uint64_t get_buffered_bytes() const { return rows_.get_byte_count(); }
  Task<Result<Flow>> add_current_row() { return is_buffering_ ? buffer_current_row() : consume_row_(); }
  // Passes the buffered rows on. The last is the input's current row, so the input finds the frame as it has left it.
  Task<Result<Flow>> end_buffering();

 private:
  Task<Result<Flow>> buffer_current_row();

  ExecutionContext& context_;
  const RowConsumer consume_row_;
  const uint64_t maximum_row_count_;
  const uint64_t maximum_bytes_;
  RowBuffer rows_;
  bool is_buffering_ = true;
};

}  // namespace sidedb
