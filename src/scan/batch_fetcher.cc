#include "scan/batch_fetcher.h"

#include <condition_variable>
#include <deque>

#include "runtime/synchronization.h"
#include "scan/scan_schedule.h"

namespace sidedb {
namespace {

constexpr size_t kBatchesPerServer = 2;
// While page servers send less than this fraction of a batch, the next one covers this many times the stored bytes.
constexpr uint32_t kSelectiveBatchFactor = 4;
constexpr uint64_t kMaximumSparseRowCount = 32;
// Bounds a page server's search for cached keys.
constexpr size_t kMaximumOfferedRanges = 64;

// Shared by the fetching coroutines and the readers.
class BatchQueue {
 public:
  BatchQueue(ScanSchedule schedule, size_t capacity)
      : capacity_(capacity),
        schedule_(std::move(schedule)),
        has_last_batch_(schedule_.get_unfinished_server_count() == 0) {}

  // For the loop only.
  ScanSchedule& get_schedule() { return schedule_; }
  size_t& get_fetcher_count() { return fetcher_count_; }
  Task<Semaphore::Permit> reserve_slot() { return capacity_.acquire(); }

  void add_batch(ScanBatchPointer batch, Semaphore::Permit slot) {
    {
      const std::scoped_lock lock(mutex_);
      if (!error_) batches_.emplace_back(std::move(batch), std::move(slot));
      has_last_batch_ = schedule_.get_unfinished_server_count() == 0;
    }
    has_last_batch_ ? changed_.notify_all() : changed_.notify_one();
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
    if (!changed_.wait_for(lock, timeout, [&] { return error_ || !batches_.empty() || has_last_batch_; })) {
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
  ScanSchedule schedule_;
  size_t fetcher_count_ = 1;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<ScanBatchPointer, Semaphore::Permit>> batches_;
  bool has_last_batch_;
  std::optional<Error> error_;
};

// Returns null if the server deferred the request.
Task<Result<ScanBatchPointer>> fetch_batch(const FetchContext& context, ScanSchedule& schedule, ScanRange& scan,
                                           ServerScan server) {
  scan.request.range = server.ranges.front().range;
  scan.request.known_dictionaries = list_dictionary_ids(server.dictionaries);
  const ChunkCache::Source source{server.name, scan.map};
  const KnownChunks known_chunks = context.chunk_cache.find_chunks(source, scan.request.columns);
  scan.request.known_columns = list_known_columns(known_chunks);
  scan.replica_index = server.ranges.front().replica_index;
  scan.unread_ranges.clear();
  for (size_t i = 0; i < std::min(server.ranges.size(), kMaximumOfferedRanges); ++i) {
    scan.unread_ranges.push_back(server.ranges[i].range);
  }
  const TimePoint start_time = get_monotonic_time();
  SIDEDB_CO_ASSIGN(ScanResponse response, co_await context.page_client.scan_range(scan));
  if (response.is_deferred) {
    schedule.return_server(std::move(server));
    co_return ScanBatchPointer();
  }
  server.fetch_duration += get_monotonic_time() - start_time;
  ++server.batch_count;
  const bool is_selective =
      !scan.request.bounds.empty() && response.batch.size() < ScanRequest().target_bytes / kSelectiveBatchFactor;
  scan.request.target_bytes = ScanRequest().target_bytes * (is_selective ? kSelectiveBatchFactor : 1);
  context.metrics.received_bytes += response.batch.size();
  SIDEDB_CO_ASSIGN(ScanBatchPointer batch,
                   ScanBatch::parse_bytes(std::move(response.batch), server.dictionaries, known_chunks));
  context.chunk_cache.add_batch(source, *batch, get_monotonic_time());
  context.metrics.chunk_cache_bytes = context.chunk_cache.get_size_bytes();
  uint64_t row_count = 0;
  for (size_t block = 0; block < batch->get_block_count(); ++block) row_count += batch->get_row_count(block);
  scan.has_sparse_matches = is_selective && row_count <= kMaximumSparseRowCount;
  context.metrics.scanned_rows += row_count;
  if (row_count > 0) server.dictionaries = batch->get_dictionaries();
  SIDEDB_CO_TRY(server.remove_keys(response.begin_key, response.resume_key));
  schedule.return_server(std::move(server));
  co_return batch;
}

// Starts more fetchers while servers lack one. Ends when the other fetchers have taken all servers that are left.
Task<> fetch_batches(FetchContext context, std::shared_ptr<BatchQueue> queue, ScanRange scan) {
  size_t& fetcher_count = queue->get_fetcher_count();
  while (!queue->has_failed()) {
    if (fetcher_count <
        std::min(queue->get_schedule().get_unfinished_server_count(), context.concurrent_server_count)) {
      ++fetcher_count;
      spawn_on(context.loop, [context, queue, scan] { return fetch_batches(context, queue, scan); });
    }
    Semaphore::Permit slot = co_await queue->reserve_slot();
    std::optional<ServerScan> server = queue->get_schedule().take_server();
    if (!server || queue->has_failed()) break;
    Result<ScanBatchPointer> batch = co_await fetch_batch(context, queue->get_schedule(), scan, *std::move(server));
    if (batch) {
      if (*batch) queue->add_batch(*std::move(batch), std::move(slot));
    } else {
      queue->fail_scan(describe_read_failure(batch.get_error()));
    }
  }
  --fetcher_count;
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

std::unique_ptr<BatchStream> start_fetching(const FetchContext& context, const ShardMap& shards,
                                            const TableScan& table_scan) {
  ScanRange scan{table_scan.table, table_scan.request};
  std::vector<KeyRange> ranges = table_scan.ranges;
  for (KeyRange& range : ranges) range = intersect_ranges(range, scan.request.range);
  ScanSchedule schedule(shards, ranges, context.loop.get_environment().draw_random());
  scan.scan_id = context.loop.get_environment().draw_random();
  auto queue = std::make_shared<BatchQueue>(std::move(schedule), context.concurrent_server_count * kBatchesPerServer);
  spawn_on(context.loop, [context, queue, scan] { return fetch_batches(context, queue, scan); });
  return std::make_unique<QueueReader>(std::move(queue));
}

}  // namespace sidedb
