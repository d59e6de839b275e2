#include "loader/worker/segment_uploader.h"

#include "protocol/page_server_messages.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

// Page servers pace uploads, so a part may wait behind those of every other loader.
constexpr Duration kUploadTimeout = 15s;
constexpr Duration kToleratedQueueDelay = 25ms;
constexpr RetryPolicy kFullQueuePolicy{
    5ms, 200ms, kUploadTimeout, [](const Error& error) { return error.code == ErrorCode::kInsufficientResources; }};

bool ends_load(const Error& error) {
  return error.code == ErrorCode::kLoadAborted || error.code == ErrorCode::kDiskFull;
}

}  // namespace

void UploadWindow::record_response_time(Duration response_time) {
  minimum_response_time = std::min(minimum_response_time, response_time);
  const uint64_t delay_factor = response_time / (minimum_response_time + kToleratedQueueDelay);
  units_per_part = std::min<uint64_t>(delay_factor + 1, kUploadWindowParts);
}

class PartitionUpload::SegmentUpload {
 public:
  SegmentUpload(PartitionUpload& partition, ObjectName name)
      : partition_(partition), load_(partition.request_.load), name_(name) {}

  void add_part(std::string part) {
    parts_.push_back(std::move(part));
    notify_receivers();
  }

  // Starts the upload to the replicas of shard, unless they have it already.
  void add_replicas(const Shard& shard) {
    for (const NodeName& server : shard.replicas) {
      const auto [receiver, is_new] = receivers_.try_emplace(server);
      if (is_new) receiver->second.result = start_task(upload_to_server(server, receiver->second.has_work));
    }
  }

  // Returns object with its name, and as holders the servers that stored it durably. Fails if there is none, or with
  // kLoadAborted or kDiskFull if any server does. The other replicas copy the segment when the load is prepared.
  static Task<Result<LoadObject>> finish(std::unique_ptr<SegmentUpload> upload, LoadObject object) {
    object.name = upload->name_;
    upload->object_ = object;
    upload->notify_receivers();
    std::optional<Error> fatal_error;
    Error last_error = make_error(ErrorCode::kInternalError, "no shard overlaps a segment of load {}", upload->load_);
    for (const auto& [server, receiver] : upload->receivers_) {
      const Status status = co_await receiver.result;
      if (status) {
        object.holders.push_back(server);
      } else if (ends_load(status.get_error())) {
        fatal_error = status.get_error();
      } else {
        last_error = make_error(status.get_error().code, "upload to {}: {}", server, status.get_error().message);
      }
    }
    // The coroutine's parameters may live longer than its body.
    upload.reset();
    if (fatal_error || object.holders.empty()) co_return fatal_error.value_or(last_error);
    co_return object;
  }

  Task<> cancel() {
    is_canceled_ = true;
    notify_receivers();
    for (const auto& [server, receiver] : receivers_) std::ignore = co_await receiver.result;
  }

 private:
  struct Receiver {
    Notifier has_work;
    Future<Status> result;
  };

  void notify_receivers() {
    for (auto& [server, receiver] : receivers_) receiver.has_work.notify();
  }

  // Repeats the part while the server's queue is full. An unreachable server also fails the parts that wait for the
  // window, which would otherwise time out one after another.
  Task<Status> upload_part(RpcChannel& channel, UploadWindow& window, uint32_t part_index) {
    const uint64_t failure_count = window.failure_count;
    const Semaphore::Permit permit = co_await window.units.acquire(window.units_per_part);
    if (window.failure_count != failure_count) co_return window.last_failure;
    const TimePoint send_time = get_monotonic_time();
    const Status status = co_await retry_with_backoff(kFullQueuePolicy, [&] {
      return channel.call(UploadPart{load_, name_, part_index, parts_[part_index]}, kUploadTimeout);
    });
    if (status) window.record_response_time(get_monotonic_time() - send_time);
    if (status.has_error(ErrorCode::kTimeout) || status.has_error(ErrorCode::kUnavailable)) {
      ++window.failure_count;
      window.last_failure = status;
    }
    co_return status;
  }

  Task<Status> upload_to_server(NodeName server, Notifier& has_work) {
    SIDEDB_CO_ASSIGN(const NodeConfig* node, partition_.cluster_.get_node(server));
    RpcChannel& channel = partition_.channels_.get_channel(node->get_bulk_address());
    UploadWindow& window = partition_.windows_[server];

    std::deque<Future<Status>> responses;
    Status status = Ok{};
    // The parts in flight use this object, so they are awaited after a failure too.
    for (uint32_t part_index = 0;;) {
      if (status && !is_canceled_ && part_index < parts_.size() && responses.size() < kUploadWindowParts) {
        responses.push_back(start_task(upload_part(channel, window, part_index++)));
      } else if (!responses.empty()) {
        const Status part_status = co_await responses.front();
        if (status) status = part_status;
        responses.pop_front();
      } else if (!status || is_canceled_) {
        co_return status;
      } else if (object_) {
        co_return co_await channel.call(FinishUpload{load_, *object_}, kUploadTimeout);
      } else {
        co_await has_work.wait_without_timeout();
      }
    }
  }

  PartitionUpload& partition_;
  const LoadId load_;
  const ObjectName name_;
  std::deque<std::string> parts_;
  std::optional<LoadObject> object_;  // set once parts_ is complete
  bool is_canceled_ = false;
  std::map<NodeName, Receiver> receivers_;
};

PartitionUpload::PartitionUpload(const ClusterConfig& cluster, RpcChannelPool& channels,
                                 std::map<NodeName, UploadWindow>& windows, const BuildPartition& request)
    : cluster_(cluster), channels_(channels), windows_(windows), request_(request) {}

PartitionUpload::~PartitionUpload() = default;

void PartitionUpload::add_piece(SegmentPiece piece) {
  auto& [part, object, shard_index] = piece;
  if (!open_segment_) {
    open_segment_ =
        std::make_unique<SegmentUpload>(*this, ObjectName{request_.task, request_.attempt, segment_count_++});
    if (request_.ends_segments_at_shards && shard_index < request_.shards.size())
      open_segment_->add_replicas(request_.shards[shard_index]);
  }
  if (!object) return open_segment_->add_part(std::move(part));
  for (const Shard& shard : request_.shards) {
    if (shard.range.overlaps(object->range)) open_segment_->add_replicas(shard);
  }
  object->map = request_.map;
  pending_bytes_ += object->size_bytes;
  pending_segments_.push_back(
      {object->size_bytes, start_task(SegmentUpload::finish(std::move(open_segment_), *object))});
}

Task<bool> PartitionUpload::wait_for_segments(uint64_t maximum_bytes) {
  for (; !pending_segments_.empty() && (pending_bytes_ > maximum_bytes || pending_segments_.front().object.is_ready());
       pending_segments_.pop_front()) {
    Result<LoadObject> object = co_await pending_segments_.front().object;
    pending_bytes_ -= pending_segments_.front().size_bytes;
    if (object) {
      result_.objects.push_back(*std::move(object));
    } else if (!result_.error || ends_load(object.get_error())) {
      result_.error = object.get_error();
    }
  }
  co_return !result_.error;
}

Task<UploadedObjects> PartitionUpload::finish() {
  if (open_segment_) co_await open_segment_->cancel();
  co_await wait_for_segments(0);
  co_return std::move(result_);
}

}  // namespace sidedb
