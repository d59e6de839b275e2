// Runs an offloaded query while its result is read.
#pragma once

#include "runtime/synchronization.h"
#include "scan/offload/message_buffer.h"
#include "scan/offload/offloaded_statement.h"

namespace sidedb {

class ResultStream final : public MessageBuffer {
 public:
  // statement is prepared, and outlives the object.
  ResultStream(const DataRowEncoder& encoder, OffloadedStatement& statement)
      : MessageBuffer(encoder, statement.get_computation_control()), statement_(statement) {
    spawn(run_query());
  }

  // The next encoded rows, or an empty string after the last one.
  Task<Result<std::string>> read_messages() {
    while (!status_ && !is_flushing_) co_await reader_notifier_.wait_without_timeout();
    if (status_) SIDEDB_CO_TRY(*status_);
    is_flushing_ = false;
    std::string messages = take_messages();
    writer_notifier_.notify();
    co_return messages;
  }

  // Precedes the destruction.
  Task<> stop_query() {
    is_stopped_ = true;
    if (!status_) statement_.interrupt(make_stop_error());
    writer_notifier_.notify();
    while (!status_) co_await reader_notifier_.wait_without_timeout();
  }

  bool should_flush() const override { return get_buffered_bytes() >= kChunkBytes; }
  Task<Status> flush() override {
    is_flushing_ = get_buffered_bytes() > 0;
    reader_notifier_.notify();
    while (is_flushing_ && !is_stopped_) co_await writer_notifier_.wait_without_timeout();
    if (is_stopped_) co_return make_stop_error();
    co_return Ok{};
  }

 private:
  static constexpr uint64_t kChunkBytes = uint64_t{256} << 10;

  static Error make_stop_error() { return {ErrorCode::kQueryCanceled, "the query's result is no longer read"}; }

  Task<> run_query() {
    status_ = co_await statement_.execute_query(*this);
    reader_notifier_.notify();
  }

  OffloadedStatement& statement_;
  std::optional<Status> status_;  // set when the query has ended
  bool is_flushing_ = false;
  bool is_stopped_ = false;
  Notifier reader_notifier_;
  Notifier writer_notifier_;
};

}  // namespace sidedb
