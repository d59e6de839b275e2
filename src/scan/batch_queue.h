// Passes the batches of one scan from the loop that fetches them to the threads that decode them.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <deque>

#include "duckdb_adapter/table_source.h"

namespace sidedb {

// Thread-safe.
class BatchQueue {
 public:
  // See TableScan::batch_bytes.
  explicit BatchQueue(ByteCounter batch_bytes) : batch_bytes_(std::move(batch_bytes)) {}

  void add_batch(ScanBatchPointer batch, uint64_t size_bytes) {
    if (batch_bytes_) {
      *batch_bytes_ += size_bytes;
      batch = {batch.get(), [batch, size_bytes, counter = batch_bytes_](const ScanBatch*) { *counter -= size_bytes; }};
    }
    {
      const std::scoped_lock lock(mutex_);
      if (!error_) batches_.push_back(std::move(batch));
    }
    changed_.notify_one();
  }

  // No batch is added afterwards.
  void finish_scan() {
    const std::scoped_lock lock(mutex_);
    is_finished_ = true;
    changed_.notify_all();
  }

  // Drops the batches. The first error wins.
  void fail_scan(Error error) {
    const std::scoped_lock lock(mutex_);
    if (!error_) error_ = std::move(error);
    batches_.clear();
    changed_.notify_all();
  }

  // Calls predicate for each batch, from the last to the first, and removes those for which it is true.
  void remove_batches(absl::FunctionRef<bool()> predicate) {
    const std::scoped_lock lock(mutex_);
    for (auto batch = batches_.end(); batch != batches_.begin();) {
      --batch;
      if (predicate()) batch = batches_.erase(batch);
    }
  }

  // As BatchStream::read_batch(). Batches leave in the order in which they were added.
  std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, timeout, [&] { return error_ || !batches_.empty() || is_finished_; })) {
      return std::nullopt;
    }
    if (error_) return *error_;
    if (batches_.empty()) return ScanBatchPointer();
    ScanBatchPointer batch = std::move(batches_.front());
    batches_.pop_front();
    return batch;
  }

 private:
  const ByteCounter batch_bytes_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<ScanBatchPointer> batches_;
  bool is_finished_ = false;
  std::optional<Error> error_;
};

}  // namespace sidedb
