#include "placement/placement_input.h"

namespace sidedb {
namespace {

// A map that is large enough is divided into at least this many shards per page server.
constexpr uint64_t kShardsPerServer = 2;

}  // namespace

const ReplicaReport* PageServerView::find_complete_report(ShardId shard) const {
  if (liveness != Liveness::kResponsive) return nullptr;
  const auto report = replicas.find(shard);
  return report != replicas.end() && report->second.is_complete ? &report->second : nullptr;
}

uint64_t PlacementInput::compute_target_shard_bytes(uint64_t map_bytes) const {
  const uint64_t even_share = map_bytes / (kShardsPerServer * std::max<size_t>(1, servers.size()));
  return std::min(std::max<uint64_t>(even_share, settings.minimum_shard_bytes), (settings.maximum_shard_bytes + 1) / 2);
}

}  // namespace sidedb
