#include "loader/worker/segment_uploader.h"

#include <deque>
#include <set>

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

Task<Status> upload_to_server(const ClusterConfig& cluster, RpcChannelPool& channels, LoadId load,
                              const BuiltSegment& segment, NodeName server) {
  SIDEDB_CO_ASSIGN(const NodeConfig* node, cluster.get_node(server));
  RpcChannel& channel = channels.get_channel(node->get_bulk_address());

  std::deque<Future<Status>> responses;
  Status status = Ok{};
  // The parts in flight use channel, so they are awaited after a failure too.
  for (uint32_t part_index = 0; (status && part_index < segment.parts.size()) || !responses.empty();) {
    if (status && part_index < segment.parts.size() && responses.size() < kPartsInFlight) {
      responses.push_back(
          start_task(upload_part(channel, {load, segment.object.name, part_index, segment.parts[part_index]})));
      ++part_index;
    } else {
      const Status part_status = co_await responses.front();
      if (status) status = part_status;
      responses.pop_front();
    }
  }
  SIDEDB_CO_TRY(status);
  co_return co_await channel.call(FinishUpload{load, segment.object}, kUploadTimeout);
}

}  // namespace

Task<Status> upload_segment(const ClusterConfig& cluster, RpcChannelPool& channels, LoadId load,
                            std::span<const Shard> shards, BuiltSegment& segment) {
  std::set<NodeName> servers;
  for (const Shard& shard : shards) {
    if (shard.range.overlaps(segment.object.range)) servers.insert(shard.replicas.begin(), shard.replicas.end());
  }
  std::vector<Task<Status>> uploads;
  uploads.reserve(servers.size());
  for (const NodeName& server : servers) uploads.push_back(upload_to_server(cluster, channels, load, segment, server));
  const std::vector<Status> statuses = co_await wait_for_all(std::move(uploads));

  Error last_error = make_error(ErrorCode::kInternalError, "no shard overlaps a segment of load {}", load);
  auto server = servers.begin();
  for (const Status& status : statuses) {
    if (status.has_error(ErrorCode::kLoadAborted) || status.has_error(ErrorCode::kDiskFull)) co_return status;
    if (status) {
      segment.object.holders.push_back(*server);
    } else {
      last_error = make_error(status.get_error().code, "upload to {}: {}", *server, status.get_error().message);
    }
    ++server;
  }
  if (segment.object.holders.empty()) co_return last_error;
  co_return Ok{};
}

}  // namespace sidedb
