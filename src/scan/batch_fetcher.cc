#include "scan/batch_fetcher.h"

#include <condition_variable>
#include <deque>

#include "runtime/synchronization.h"

namespace sidedb {
namespace {

constexpr size_t kBatchesPerShard = 2;

// Shared by the fetching coroutines and the readers.
class BatchQueue {
 public:
  BatchQueue(std::vector<KeyRange> ranges, size_t capacity)
      : capacity_(capacity), ranges_(std::move(ranges)), unfinished_range_count_(ranges_.size()) {}

  // For the loop only. Returns nullopt when no range is left.
  std::optional<KeyRange> take_range() {
    if (next_range_index_ == ranges_.size()) return std::nullopt;
    return std::move(ranges_[next_range_index_++]);
  }

  Task<Semaphore::Permit> reserve_slot() { return capacity_.acquire(); }

  void add_batch(ScanBatchPointer batch, Semaphore::Permit slot, bool ends_range) {
    {
      const std::scoped_lock lock(mutex_);
      if (!error_) batches_.emplace_back(std::move(batch), std::move(slot));
      if (ends_range) --unfinished_range_count_;
    }
    changed_.notify_all();
  }

  // Ends the scan. Dropping the batches wakes the coroutines that wait for a slot.
  void fail_scan(Error error) {
    const std::scoped_lock lock(mutex_);
    if (!error_) error_ = std::move(error);
    batches_.clear();
    changed_.notify_all();
  }

  bool has_failed() {
    const std::scoped_lock lock(mutex_);
    return error_.has_value();
  }

  std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, timeout,
                           [&] { return error_ || !batches_.empty() || unfinished_range_count_ == 0; })) {
      return std::nullopt;
    }
    if (error_) return *error_;
    if (batches_.empty()) return ScanBatchPointer();
    const auto [batch, slot] = std::move(batches_.front());
    batches_.pop_front();
    lock.unlock();
    return batch;
  }

 private:
  Semaphore capacity_;
  std::vector<KeyRange> ranges_;
  size_t next_range_index_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<ScanBatchPointer, Semaphore::Permit>> batches_;
  size_t unfinished_range_count_;
  std::optional<Error> error_;
};

Task<Status> fetch_range(const FetchContext& context, BatchQueue& queue, ScanRange scan) {
  ScanBatchPointer batch;
  for (bool ends_range = false; !ends_range;) {
    Semaphore::Permit slot = co_await queue.reserve_slot();
    if (queue.has_failed()) break;
    SIDEDB_CO_ASSIGN(ScanResponse response, co_await context.page_client.scan_range(scan));
    context.metrics.received_bytes += response.batch.size();
    SIDEDB_CO_ASSIGN(batch, ScanBatch::parse_bytes(std::move(response.batch), batch.get()));
    uint64_t row_count = 0;
    for (size_t block = 0; block < batch->get_block_count(); ++block) row_count += batch->get_row_count(block);
    context.metrics.scanned_rows += row_count;
    ends_range = response.resume_key.empty();
    scan.request.range.begin = std::move(response.resume_key);
    scan.request.known_dictionaries = batch->get_dictionary_ids();
    queue.add_batch(batch, std::move(slot), ends_range);
  }
  co_return Ok{};
}

Task<> fetch_ranges(FetchContext context, std::shared_ptr<BatchQueue> queue, ScanRange scan) {
  while (std::optional<KeyRange> range = queue->take_range()) {
    scan.request.range = *std::move(range);
    const Status status = co_await fetch_range(context, *queue, scan);
    if (!status) queue->fail_scan(describe_read_failure(status.get_error()));
    if (queue->has_failed()) break;
  }
}

class QueueReader final : public BatchStream {
 public:
  explicit QueueReader(std::shared_ptr<BatchQueue> queue) : queue_(std::move(queue)) {}
  ~QueueReader() override { queue_->fail_scan({ErrorCode::kQueryCanceled, "the scan was abandoned"}); }

  std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) override { return queue_->read_batch(timeout); }

 private:
  std::shared_ptr<BatchQueue> queue_;
};

}  // namespace

Error describe_read_failure(Error error) {
  error.message = fmt::format("cannot read from the page servers: {}", error.message);
  return error;
}

std::unique_ptr<BatchStream> start_fetching(const FetchContext& context, const ShardMap& shards, ScanRange scan) {
  std::vector<KeyRange> ranges;
  if (!scan.request.range.is_empty()) {
    for (const Shard& shard : shards.find_overlapping_shards(scan.request.range)) {
      ranges.push_back(intersect_ranges(shard.range, scan.request.range));
    }
    std::ranges::rotate(ranges, ranges.begin() + context.loop.get_environment().draw_random() % ranges.size());
  }
  const size_t fetcher_count = std::min(ranges.size(), context.concurrent_shard_count);
  auto queue = std::make_shared<BatchQueue>(std::move(ranges), context.concurrent_shard_count * kBatchesPerShard);
  for (size_t i = 0; i < fetcher_count; ++i) {
    spawn_on(context.loop, [context, queue, scan] { return fetch_ranges(context, queue, scan); });
  }
  return std::make_unique<QueueReader>(std::move(queue));
}

}  // namespace sidedb
