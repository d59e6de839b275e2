#include "placement/dropped_shards.h"

namespace sidedb {
namespace {

struct DroppedShard {
  const DroppedReplica* description = nullptr;
  bool is_pinned = false;  // on any server
  size_t complete_count = 0;
  std::set<NodeName> holders;  // complete or not

  void add_replica(const NodeName& server, const DroppedReplica& replica) {
    description = &replica;
    is_pinned |= replica.is_pinned;
    complete_count += replica.is_complete;
    holders.insert(server);
  }
  bool is_needed(Lsn catalog_lsn) const { return is_pinned && description->drop_lsn <= catalog_lsn; }
  bool has_all_copies() const { return description && complete_count >= description->replica_count; }
};

std::map<ShardId, DroppedShard> group_by_shard(const DroppedReplicasByServer& replicas) {
  std::map<ShardId, DroppedShard> shards;
  for (const auto& [server, server_replicas] : replicas) {
    for (const DroppedReplica& replica : server_replicas) shards[replica.shard].add_replica(server, replica);
  }
  return shards;
}

// Null if the shard has enough holders, or no server can take it.
const NodeName* find_destination(ShardId id, const DroppedShard& shard, const PageServerViews& servers,
                                 const DroppedReplicasByServer& planned_copies) {
  // A server that has yet to apply the drop reports an ordinary replica.
  const auto is_holder = [&](const auto& server) {
    return shard.holders.contains(server.first) || server.second.replicas.contains(id);
  };
  std::vector<const Location*> locations;
  for (const auto& server : servers) {
    const PageServerView& view = server.second;
    if (is_holder(server) && view.liveness != Liveness::kDead && !view.is_draining) locations.push_back(&view.location);
  }
  if (locations.size() >= shard.description->replica_count) return nullptr;
  const NodeName* best = nullptr;
  std::pair<int, size_t> best_rank;
  for (const auto& server : servers) {
    const auto& [name, view] = server;
    if (is_holder(server) || view.liveness != Liveness::kResponsive || view.is_draining || view.is_disk_full) continue;
    std::pair<int, size_t> rank(0, view.dropped_replicas.size());
    for (const Location* location : locations) rank.first += compute_colocation_cost(view.location, *location);
    if (const auto planned = planned_copies.find(name); planned != planned_copies.end()) {
      rank.second += planned->second.size();
    }
    if (best && best_rank <= rank) continue;
    best = &name;
    best_rank = rank;
  }
  return best;
}

}  // namespace

size_t count_under_replicated_dropped_shards(const DroppedReplicasByServer& replicas, Lsn catalog_lsn) {
  return std::ranges::count_if(group_by_shard(replicas), [&](const auto& entry) {
    return entry.second.is_needed(catalog_lsn) && !entry.second.has_all_copies();
  });
}

size_t count_redundant_dropped_replicas(std::span<const DroppedReplica> replicas,
                                        const DroppedReplicasByServer& other_replicas) {
  std::map<ShardId, DroppedShard> shards = group_by_shard(other_replicas);
  return std::ranges::count_if(replicas, [&](const auto& replica) { return shards[replica.shard].has_all_copies(); });
}

DroppedReplicasByServer plan_dropped_shard_copies(const PageServerViews& servers, Lsn catalog_lsn) {
  std::map<ShardId, DroppedShard> shards;
  for (const auto& [name, view] : servers) {
    if (view.liveness == Liveness::kDead) continue;
    for (const DroppedReplica& replica : view.dropped_replicas) {
      if (replica.is_complete || !view.is_disk_full) shards[replica.shard].add_replica(name, replica);
    }
  }
  DroppedReplicasByServer copies;
  for (const auto& [id, shard] : shards) {
    if (!shard.is_needed(catalog_lsn) || shard.complete_count == 0) continue;
    if (const NodeName* server = find_destination(id, shard, servers, copies)) {
      copies[*server].push_back(*shard.description);
    }
  }
  return copies;
}

}  // namespace sidedb
