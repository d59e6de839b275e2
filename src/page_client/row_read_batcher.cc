#include "page_client/row_read_batcher.h"

namespace sidedb {
namespace {

// A response waits for its slowest read, and must fit in one message even if every row has the maximum value size.
constexpr size_t kMaximumReadsPerBatch = 24;

}  // namespace

Task<Result<RowReadResult>> RowReadBatcher::read_row(RpcChannel& channel, RowRead read, Duration timeout) {
  std::shared_ptr<Batch>& batch = open_batches_[channel.get_address()];
  if (!batch || batch->results.size() == kMaximumReadsPerBatch) {
    batch = std::make_shared<Batch>();
    spawn(send_batch(channel, batch, timeout));
  }
  batch->request.reads.push_back(std::move(read));
  co_return co_await batch->results.emplace_back();
}

Task<> RowReadBatcher::send_batch(RpcChannel& channel, std::shared_ptr<Batch> batch, Duration timeout) {
  co_await yield_to_loop();
  if (auto& open_batch = open_batches_[channel.get_address()]; open_batch == batch) open_batch.reset();

  Result<ReadRows::Response> response = co_await channel.call(batch->request, timeout);
  if (response && response->size() != batch->results.size()) {
    response = make_error(ErrorCode::kProtocolViolation, "{} answered {} of {} row reads", channel.get_address(),
                          response->size(), batch->results.size());
  }
  for (size_t i = 0; i < batch->results.size(); ++i) {
    if (!response) {
      batch->results[i].set_value(response.get_error());
    } else if (RowReadResult& result = (*response)[i]; result.error) {
      batch->results[i].set_value(*std::move(result.error));
    } else {
      batch->results[i].set_value(std::move(result));
    }
  }
}

}  // namespace sidedb
