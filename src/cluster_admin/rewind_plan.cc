#include "cluster_admin/rewind_plan.h"

#include <fmt/ranges.h>

namespace sidedb {
namespace {

enum class CopyState : uint8_t {
  kExact,
  kInexact,
  kRemoved,  // by a lost catalog change
  kPending,  // the server has yet to apply the record that gives it the shard
  kIncomplete,
  kAbsent,
};

// What one server has of a shard.
struct ShardCopy {
  CopyState state = CopyState::kExact;
  Lsn flushed_lsn = Lsn::get_maximum();
};

ShardCopy examine_copy(const RewindTarget& target, MapId map, const Shard& shard, const NodeName& name,
                       const StoredDataSummaries& servers) {
  const auto server = servers.find(name);
  if (server == servers.end()) return {CopyState::kAbsent};
  const auto& [term_ends, replicas] = server->second;
  // Such a server has passed the target in the log that continues.
  const bool is_current = term_ends.back().term >= target.next_term;
  auto replica = std::ranges::partition_point(replicas, [&](const ReplicaSummary& other) {
    return other.map != map ? other.map < map : !other.range.is_before_end(shard.range.begin);
  });
  // After a split, several replicas cover the shard.
  ShardCopy copy;
  for (std::string key = shard.range.begin; replica != replicas.end() && replica->map == map; ++replica) {
    if (!replica->range.contains(key)) break;
    if (!replica->is_complete) return {CopyState::kIncomplete};
    if (replica->flushed_lsn < target.log_start_lsn ||
        (!is_current && replica->collected_positions.contains(target.position.lsn))) {
      copy.state = CopyState::kInexact;
    }
    copy.flushed_lsn = std::min(copy.flushed_lsn, replica->flushed_lsn);
    key = replica->range.end;
    if (key.empty() || !shard.range.is_before_end(key)) return copy;
  }
  if (term_ends.back() > target.position) return {is_current ? CopyState::kExact : CopyState::kRemoved};
  return {term_ends.back().lsn >= target.log_start_lsn ? CopyState::kPending : CopyState::kIncomplete};
}

// Returns false if the shard has no exact replica.
bool keep_exact_replicas(const RewindTarget& target, MapId map, const Shard& shard, const StoredDataSummaries& servers,
                         KeptShards& kept_shards) {
  bool has_exact_replica = false;
  for (const NodeName& name : shard.replicas) {
    if (examine_copy(target, map, shard, name, servers).state != CopyState::kExact) continue;
    kept_shards[name].push_back(shard.id);
    has_exact_replica = true;
  }
  return has_exact_replica;
}

}  // namespace

Result<KeptShards> select_exact_replicas(const RewindTarget& target, const StoredDataSummaries& servers,
                                         bool ignores_absent_servers) {
  KeptShards kept_shards;
  for (const auto& [map, shard_map] : target.catalog->maps) {
    for (const Shard& shard : shard_map->shards) {
      if (keep_exact_replicas(target, map, shard, servers, kept_shards)) continue;
      const auto get_state = [&](const NodeName& name) {
        return examine_copy(target, map, shard, name, servers).state;
      };
      const bool needs_absent_servers =
          !ignores_absent_servers && std::ranges::count(shard.replicas, CopyState::kPending, get_state) == 0;
      std::vector<std::string> reasons;
      for (const NodeName& name : shard.replicas) {
        const CopyState state = get_state(name);
        if (state == CopyState::kInexact) reasons.push_back(name + " has stored it only as of other positions");
        if (state == CopyState::kRemoved) reasons.push_back(name + " has removed it since");
        if (state == CopyState::kAbsent && needs_absent_servers) reasons.push_back(name + " does not respond");
      }
      if (reasons.empty()) continue;
      return make_error(
          ErrorCode::kObjectNotInPrerequisiteState, "shard {} of table \"{}\" cannot be restored to LSN {}: {}",
          shard.id, target.catalog->find_table(shard_map->table)->name, target.position.lsn, fmt::join(reasons, ", "));
    }
  }
  return kept_shards;
}

KeptShards select_closest_replicas(const RewindTarget& target, const StoredDataSummaries& servers) {
  KeptShards kept_shards;
  for (const auto& [map, shard_map] : target.catalog->maps) {
    for (const Shard& shard : shard_map->shards) {
      if (keep_exact_replicas(target, map, shard, servers, kept_shards)) continue;
      // Only one is kept, because inexact replicas differ.
      std::map<Lsn, NodeName> names_by_flushed_lsn;
      for (const NodeName& name : shard.replicas) {
        const ShardCopy copy = examine_copy(target, map, shard, name, servers);
        if (copy.state == CopyState::kInexact) names_by_flushed_lsn.emplace(copy.flushed_lsn, name);
      }
      if (!names_by_flushed_lsn.empty()) kept_shards[names_by_flushed_lsn.rbegin()->second].push_back(shard.id);
    }
  }
  return kept_shards;
}

std::optional<LogPosition> find_divergence(const StoredLogSummary& log, const StoredDataSummary& server) {
  const LogPosition position = server.term_ends.back();
  const auto later_end = std::ranges::upper_bound(log.term_ends, position.term, {}, &LogPosition::term);
  if (later_end == log.term_ends.begin() || later_end == log.term_ends.end()) return std::nullopt;
  const LogPosition term_end = *std::prev(later_end);
  return position > term_end ? std::optional(term_end) : std::nullopt;
}

}  // namespace sidedb
