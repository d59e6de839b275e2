#include "page_client/row_read_batcher.h"

namespace sidedb {
namespace {

// A response waits for its slowest read.
constexpr size_t kMaximumReadsPerBatch = 24;
constexpr size_t kTypicalReadsPerBatch = 6;

}  // namespace

Future<Result<RowReadResult>> RowReadBatcher::read_row(const NodeConfig& server, RowRead read) {
  Batch*& batch = open_batches_[&server];
  if (batch == nullptr || batch->results.size() == kMaximumReadsPerBatch) {
    auto new_batch = std::make_unique<Batch>();
    batch = new_batch.get();
    batch->request.reads.reserve(kTypicalReadsPerBatch);
    batch->results.reserve(kTypicalReadsPerBatch);
    spawn(send_batch(server, std::move(new_batch)));
  }
  batch->request.reads.push_back(std::move(read));
  return batch->results.emplace_back();
}

Task<> RowReadBatcher::send_batch(const NodeConfig& server, std::unique_ptr<Batch> batch) {
  co_await yield_to_loop();
  if (Batch*& open_batch = open_batches_[&server]; open_batch == batch.get()) open_batch = nullptr;

  const size_t read_count = batch->results.size();
  const auto start_retry = [&](size_t index) {
    spawn(retry_read(batch->request.reads[index], server, batch->results[index]));
  };
  bool is_hedged = false;
  const TimePoint start_time = get_monotonic_time();
  selector_.record_start(server.name, start_time);
  EventLoop::TimerId hedge_timer;
  const auto start_hedge_timer = [&](const auto& self, TimePoint deadline) -> void {
    hedge_timer = get_current_loop().start_timer(deadline, [&] {
      const TimePoint now = get_monotonic_time();
      is_hedged = selector_.try_start_hedge(read_count, now - start_time);
      if (!is_hedged) return self(self, now + (now - start_time));
      for (size_t i = 0; i < read_count; ++i) start_retry(i);
    });
  };
  start_hedge_timer(start_hedge_timer, start_time + selector_.get_hedge_delay());
  Result<ReadRows::Response> response = ReadRows::Response();
  if (coalescer_ != nullptr && coalescer_->is_remote(server)) {
    response = co_await coalescer_->read_rows(server, batch->request, timeout_);
  } else {
    response = co_await channels_.get_channel(server.get_rpc_address()).call(batch->request, timeout_);
  }
  get_current_loop().cancel_timer(hedge_timer);

  const bool is_answered = response && response->size() == read_count;
  const bool has_server_failed = !is_answered || std::ranges::any_of(*response, [](const RowReadResult& result) {
    return result.error && is_server_failure(*result.error);
  });
  selector_.record_end(server.name, start_time, get_monotonic_time(), has_server_failed);
  for (size_t i = 0; i < read_count; ++i) {
    if (is_answered && !(*response)[i].error) {
      batch->results[i].set_value(std::move((*response)[i]));
    } else if (!is_hedged) {
      start_retry(i);
    }
  }
}

Task<> RowReadBatcher::retry_read(RowRead read, const NodeConfig& tried_server, Future<Result<RowReadResult>> result) {
  result.set_value(co_await retry_read_(std::move(read), tried_server));
}

}  // namespace sidedb
