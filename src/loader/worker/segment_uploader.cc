#include "loader/worker/segment_uploader.h"

#include "protocol/page_server_messages.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr size_t kPartsInFlight = 3;
// Page servers pace uploads, so a part may wait behind those of every other loader.
constexpr Duration kUploadTimeout = 15s;
constexpr RetryPolicy kFullQueuePolicy{
    5ms, 200ms, kUploadTimeout, [](const Error& error) { return error.code == ErrorCode::kInsufficientResources; }};

// Repeats the part while the server's queue is full.
Task<Status> upload_part(RpcChannel& channel, UploadPart request) {
  co_return co_await retry_with_backoff(kFullQueuePolicy, [&] { return channel.call(request, kUploadTimeout); });
}

}  // namespace

void SegmentUpload::add_part(std::string part) {
  parts_.push_back(std::move(part));
  notify_receivers();
}

void SegmentUpload::add_replicas(const Shard& shard) {
  for (const NodeName& server : shard.replicas) {
    const auto [receiver, is_new] = receivers_.try_emplace(server);
    if (is_new) receiver->second.result = start_task(upload_to_server(server, receiver->second.has_work));
  }
}

void SegmentUpload::notify_receivers() {
  for (auto& [server, receiver] : receivers_) receiver.has_work.notify();
}

Task<Status> SegmentUpload::upload_to_server(NodeName server, Notifier& has_work) {
  SIDEDB_CO_ASSIGN(const NodeConfig* node, cluster_.get_node(server));
  RpcChannel& channel = channels_.get_channel(node->get_bulk_address());

  std::deque<Future<Status>> responses;
  Status status = Ok{};
  // The parts in flight use channel, so they are awaited after a failure too.
  for (uint32_t part_index = 0;;) {
    if (status && !is_canceled_ && part_index < parts_.size() && responses.size() < kPartsInFlight) {
      responses.push_back(start_task(upload_part(channel, {load_, name_, part_index, parts_[part_index]})));
      ++part_index;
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

Task<Result<LoadObject>> SegmentUpload::finish(LoadObject object) {
  object.name = name_;
  object_ = object;
  notify_receivers();
  std::optional<Error> fatal_error;
  Error last_error = make_error(ErrorCode::kInternalError, "no shard overlaps a segment of load {}", load_);
  for (const auto& [server, receiver] : receivers_) {
    const Status status = co_await receiver.result;
    if (status.has_error(ErrorCode::kLoadAborted) || status.has_error(ErrorCode::kDiskFull)) {
      fatal_error = status.get_error();
    } else if (status) {
      object.holders.push_back(server);
    } else {
      last_error = make_error(status.get_error().code, "upload to {}: {}", server, status.get_error().message);
    }
  }
  if (fatal_error || object.holders.empty()) co_return fatal_error.value_or(last_error);
  co_return object;
}

Task<> SegmentUpload::cancel() {
  is_canceled_ = true;
  notify_receivers();
  for (const auto& [server, receiver] : receivers_) std::ignore = co_await receiver.result;
}

}  // namespace sidedb
