#include "controller/placement_planner.h"

namespace sidedb {
namespace {

// Copies into one server at a time, not counting those of shards below minimum_shard_bytes.
constexpr size_t kMaximumCopiesPerServer = 2;
// A map that is large enough is divided into at least this many shards per page server.
constexpr uint64_t kShardsPerServer = 2;

const ReplicaReport* find_complete_report(const PageServerViews& servers, const NodeName& server, const Shard& shard) {
  const auto view = servers.find(server);
  if (view == servers.end() || view->second.liveness != Liveness::kResponsive) return nullptr;
  const auto report = view->second.replicas.find(shard.id);
  return report != view->second.replicas.end() && report->second.is_complete ? &report->second : nullptr;
}

// The report of a complete replica, or null.
const ReplicaReport* find_shard_report(const PageServerViews& servers, const Shard& shard) {
  for (const NodeName& server : shard.replicas) {
    if (const ReplicaReport* report = find_complete_report(servers, server, shard)) return report;
  }
  return nullptr;
}

uint64_t get_shard_bytes(const PageServerViews& servers, const Shard& shard) {
  const ReplicaReport* report = find_shard_report(servers, shard);
  return report ? report->size_bytes : 0;
}

// The size at which shards of map are created; they are split at twice this size.
uint64_t compute_target_shard_bytes(const PlacementInput& input, const ShardMap& map, uint64_t added_bytes) {
  uint64_t map_bytes = added_bytes;
  for (const Shard& shard : map.shards) map_bytes += get_shard_bytes(input.servers, shard);
  const uint64_t even_share = map_bytes / (kShardsPerServer * std::max<size_t>(1, input.servers.size()));
  return std::min(std::max(even_share, input.settings.minimum_shard_bytes), input.settings.maximum_shard_bytes / 2);
}

// The load of each server, counting the changes planned so far.
struct ServerLoads {
  std::map<NodeName, int64_t> map_shard_counts;  // of the map being planned
  std::map<NodeName, int64_t> total_shard_counts;
  std::map<NodeName, size_t> copy_counts;

  std::pair<int64_t, int64_t> get_load(const NodeName& server) {
    return {map_shard_counts[server], total_shard_counts[server]};
  }
  void add_shards(const NodeName& server, int64_t count) {
    map_shard_counts[server] += count;
    total_shard_counts[server] += count;
  }
};

class PlacementPlanner {
 public:
  explicit PlacementPlanner(const PlacementInput& input) : input_(input) {
    for (const auto& [id, map] : input.catalog.maps) {
      for (const Shard& shard : map->shards) {
        for (const NodeName& server : shard.replicas) ++loads_.total_shard_counts[server];
        for (const NodeName& server : shard.joining) loads_.copy_counts[server] += !is_small(shard);
      }
    }
  }

  std::vector<CatalogChange> plan_changes() && {
    for (const auto& [id, map] : input_.catalog.maps) plan_map(id, *map);
    return std::move(changes_);
  }

 private:
  void plan_map(MapId id, const ShardMap& map) {
    loads_.map_shard_counts.clear();
    for (const Shard& shard : map.shards) {
      for (const NodeName& server : shard.replicas) ++loads_.map_shard_counts[server];
    }
    for (const Shard& shard : map.shards) {
      if (!shard.joining.empty()) continue_join(id, map, shard);
    }

    const bool has_open_load = std::ranges::any_of(input_.catalog.open_loads, [&](const auto& entry) {
      return std::ranges::count(entry.second.begin.tables, map.table) > 0;
    });
    const uint64_t split_bytes = 2 * compute_target_shard_bytes(input_, map, 0);
    for (const Shard& shard : map.shards) {
      const ReplicaReport* report = find_shard_report(input_.servers, shard);
      if (!shard.joining.empty() || !report) continue;
      if (std::ranges::count_if(shard.replicas, [&](const NodeName& server) { return !is_dead(server); }) <
          map.replica_count) {
        if (const NodeName* destination = find_destination(shard)) start_join(id, shard, *destination);
      } else if (report->size_bytes > split_bytes && report->middle_key > shard.range.begin &&
                 shard.range.contains(report->middle_key)) {
        changes_.emplace_back(SplitShard{id, shard.id, {report->middle_key}});
      } else if (!has_open_load || (input_.preparing_maps.contains(id) && is_small(shard))) {
        rebalance_shard(id, shard);
      }
    }
  }

  // Promotes or cancels the joining replica when it is time; otherwise accounts for its expected outcome.
  void continue_join(MapId id, const ShardMap& map, const Shard& shard) {
    const NodeName& server = shard.joining.front();
    const auto is_complete = [&](const NodeName& replica) { return has_complete_replica(replica, shard); };
    if (is_dead(server) || (!is_responsive(server) && shard.replicas.size() >= map.replica_count &&
                            std::ranges::all_of(shard.replicas, is_complete))) {
      changes_.emplace_back(ChangeReplicas{id, shard.id, shard.version, shard.replicas, {}});
      return;
    }
    std::vector<NodeName> replicas = shard.replicas;
    if (replicas.size() >= map.replica_count) {
      const NodeName source = choose_replica_to_drop(shard);
      // With one copy the catalog requires the old replica to stay for this step; rebalance_shard() then drops it.
      if (replicas.size() > 1) std::erase(replicas, source);
      loads_.add_shards(source, -1);
    }
    replicas.push_back(server);
    loads_.add_shards(server, 1);
    const Lsn ready_lsn = input_.servers.at(server).applied_lsn;
    if (is_complete(server) && ready_lsn >= std::max(shard.version, map.last_publish_lsn)) {
      changes_.emplace_back(ChangeReplicas{id, shard.id, shard.version, std::move(replicas), {}, ready_lsn});
    }
  }

  void rebalance_shard(MapId id, const Shard& shard) {
    if (!std::ranges::all_of(shard.replicas,
                             [&](const NodeName& server) { return has_complete_replica(server, shard); })) {
      return;
    }
    if (shard.replicas.size() > input_.catalog.find_map(id)->replica_count) {
      loads_.add_shards(shard.replicas.front(), -1);
      changes_.emplace_back(
          ChangeReplicas{id, shard.id, shard.version, {shard.replicas.begin() + 1, shard.replicas.end()}});
      return;
    }
    const NodeName source = choose_replica_to_drop(shard);
    const NodeName* destination = find_destination(shard);
    if (!destination || loads_.map_shard_counts[source] - loads_.map_shard_counts[*destination] < 2) return;
    loads_.add_shards(source, -1);
    start_join(id, shard, *destination);
  }

  void start_join(MapId id, const Shard& shard, const NodeName& destination) {
    loads_.add_shards(destination, 1);
    loads_.copy_counts[destination] += !is_small(shard);
    changes_.emplace_back(ChangeReplicas{id, shard.id, shard.version, shard.replicas, {destination}});
  }

  // The least loaded server that could take the shard, or null if there is none or it is busy with other copies.
  const NodeName* find_destination(const Shard& shard) {
    const NodeName* best = nullptr;
    for (const auto& [server, view] : input_.servers) {
      if (view.liveness != Liveness::kResponsive || shard.has_replica(server)) continue;
      // The primary would evict it at once: its disk is full or too slow.
      if (view.unflushed_log_bytes > input_.settings.log_retention_limit_bytes) continue;
      if (!best || loads_.get_load(server) < loads_.get_load(*best)) best = &server;
    }
    return best && (is_small(shard) || loads_.copy_counts[*best] < kMaximumCopiesPerServer) ? best : nullptr;
  }

  // A dead replica, else one that is not known to be complete, else the one on the most loaded server.
  NodeName choose_replica_to_drop(const Shard& shard) {
    return *std::ranges::max_element(shard.replicas, {}, [&](const NodeName& server) {
      return std::tuple(is_dead(server), !has_complete_replica(server, shard), loads_.get_load(server));
    });
  }

  Liveness get_liveness(const NodeName& server) const {
    return input_.servers.contains(server) ? input_.servers.at(server).liveness : Liveness::kDead;
  }
  bool is_dead(const NodeName& server) const { return get_liveness(server) == Liveness::kDead; }
  bool is_responsive(const NodeName& server) const { return get_liveness(server) == Liveness::kResponsive; }
  bool is_small(const Shard& shard) const {
    return get_shard_bytes(input_.servers, shard) < input_.settings.minimum_shard_bytes;
  }
  bool has_complete_replica(const NodeName& server, const Shard& shard) const {
    return find_complete_report(input_.servers, server, shard) != nullptr;
  }

  const PlacementInput& input_;
  ServerLoads loads_;
  std::vector<CatalogChange> changes_;
};

}  // namespace

std::vector<CatalogChange> plan_placement_changes(const PlacementInput& input) {
  return PlacementPlanner(input).plan_changes();
}

std::vector<CatalogChange> plan_load_splits(const PlacementInput& input, const PrepareShards& request) {
  const ShardMap* map = input.catalog.find_map(request.map);
  if (!map || request.sample_keys.empty()) return {};
  const uint64_t target_bytes = std::max<uint64_t>(1, compute_target_shard_bytes(input, *map, request.added_bytes));
  std::vector<CatalogChange> changes;
  for (const Shard& shard : map->shards) {
    const auto first_sample = std::ranges::lower_bound(request.sample_keys, shard.range.begin);
    const size_t sample_count = std::partition_point(first_sample, request.sample_keys.end(),
                                                     [&](const auto& key) { return shard.range.is_before_end(key); }) -
                                first_sample;
    const uint64_t added_bytes = request.added_bytes / request.sample_keys.size() * sample_count;
    const size_t part_count = std::min((added_bytes + target_bytes / 2) / target_bytes, sample_count);
    // A filled shard is also cut at the first sample: a load that extends the table then goes to new, empty shards.
    const size_t first_part = get_shard_bytes(input.servers, shard) >= target_bytes / 2 ? 0 : 1;
    SplitShard split{request.map, shard.id};
    for (size_t part = first_part; part < part_count; ++part) {
      const std::string& key = first_sample[part * sample_count / part_count];
      if (key > (split.split_keys.empty() ? shard.range.begin : split.split_keys.back()))
        split.split_keys.push_back(key);
    }
    if (!split.split_keys.empty()) changes.emplace_back(std::move(split));
  }
  return changes;
}

}  // namespace sidedb
