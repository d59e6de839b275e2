#include "cluster_admin/rewind_plan.h"

#include <fmt/ranges.h>

#include <ranges>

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

// The first of replicas that may overlap shard.
auto find_first_replica(const std::vector<ReplicaSummary>& replicas, MapId map, const Shard& shard) {
  return std::ranges::partition_point(replicas, [&](const ReplicaSummary& other) {
    return other.map != map ? other.map < map : !other.range.is_before_end(shard.range.begin);
  });
}

ShardCopy examine_copy(const RewindTarget& target, MapId map, const Shard& shard, const NodeName& name,
                       const StoredDataSummaries& servers) {
  const auto server = servers.find(name);
  if (server == servers.end()) return {CopyState::kAbsent};
  const auto& [term_ends, replicas, forced_lsn] = server->second;
  // Such a server has passed the target in the log that continues.
  const bool is_current = std::ranges::count(target.later_terms, term_ends.back().term) > 0;
  // A server that has missed a restore may have an earlier term and LSN too, but the log does not contain them.
  const LogPosition position = term_ends.back();
  const LogPosition* term_end = find_term_end(target.term_ends, position.term);
  const bool is_behind =
      position < target.position && (!position.term || (term_end != nullptr && position <= *term_end));
  const bool has_same_history = is_current || is_behind || find_term_end(term_ends, target.position.term) != nullptr;
  auto replica = find_first_replica(replicas, map, shard);
  // After a split, several replicas cover the shard.
  ShardCopy copy{has_same_history ? CopyState::kExact : CopyState::kInexact};
  for (std::string key = shard.range.begin; replica != replicas.end() && replica->map == map; ++replica) {
    if (!replica->range.contains(key)) break;
    // Only a rewind completes a replica that lacks later records, and a current server is not rewound.
    if (!replica->is_complete && (is_current || replica->first_missing_lsn <= target.position.lsn))
      return {CopyState::kIncomplete};
    if (replica->flushed_lsn < target.log_start_lsn ||
        (!is_current && replica->collected_positions.contains(target.position.lsn))) {
      copy.state = CopyState::kInexact;
    }
    copy.flushed_lsn = std::min(copy.flushed_lsn, replica->flushed_lsn);
    key = replica->range.end;
    if (key.empty() || !shard.range.is_before_end(key)) return copy;
  }
  if (term_ends.back() > target.position) return {is_current ? CopyState::kExact : CopyState::kRemoved};
  return {has_same_history && position.lsn >= target.log_start_lsn ? CopyState::kPending : CopyState::kIncomplete};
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

Status check_no_shard_is_absent(const RewindTarget& target, const StoredDataSummaries& servers) {
  for (const auto& [map, shard_map] : target.catalog->maps) {
    for (const Shard& shard : shard_map->shards) {
      std::map<CopyState, NodeName> names;
      for (const NodeName& name : shard.replicas) names[examine_copy(target, map, shard, name, servers).state] = name;
      if (names.contains(CopyState::kExact) || names.contains(CopyState::kInexact) ||
          !names.contains(CopyState::kAbsent))
        continue;
      Error error =
          make_error(ErrorCode::kObjectNotInPrerequisiteState,
                     "{} does not respond, and no server that does has shard {} of table \"{}\"",
                     names.at(CopyState::kAbsent), shard.id, target.catalog->find_table(shard_map->table)->name);
      error.hint = "Start it, with an empty directory if its disk is lost.";
      return error;
    }
  }
  return Ok{};
}

std::vector<LostShard> list_lost_shards(const RewindTarget& target, const StoredDataSummaries& servers) {
  std::vector<LostShard> lost_shards;
  for (const auto& [map, shard_map] : target.catalog->maps) {
    for (const Shard& shard : shard_map->shards) {
      const auto lacks_rows = [&](const NodeName& name) {
        const CopyState state = examine_copy(target, map, shard, name, servers).state;
        return state == CopyState::kIncomplete || state == CopyState::kRemoved;
      };
      if (!std::ranges::all_of(shard.replicas, lacks_rows)) continue;
      LostShard lost{target.catalog->find_table(shard_map->table)->name, shard.replicas};
      for (const auto& [name, server] : servers) {
        for (auto replica = find_first_replica(server.replicas, map, shard);
             replica != server.replicas.end() && replica->map == map && replica->range.overlaps(shard.range);
             ++replica) {
          lost.has_later_replica |= replica->is_complete;
          if (replica->first_missing_lsn && replica->first_missing_lsn <= target.position.lsn)
            lost.last_complete_lsn = std::max(lost.last_complete_lsn, Lsn(replica->first_missing_lsn.value - 1));
        }
      }
      lost_shards.push_back(std::move(lost));
    }
  }
  return lost_shards;
}

std::optional<LogPosition> find_divergence(const StoredLogSummary& log, const StoredDataSummary& server) {
  const LogPosition position = server.term_ends.back();
  const auto later_end = std::ranges::upper_bound(log.term_ends, position.term, {}, &LogPosition::term);
  if (later_end == log.term_ends.begin() || later_end == log.term_ends.end()) return std::nullopt;
  const LogPosition term_end = *std::prev(later_end);
  if (position <= term_end) return std::nullopt;
  for (const LogPosition server_end : std::views::reverse(server.term_ends)) {
    if (const LogPosition* log_end = find_term_end(log.term_ends, server_end.term))
      return compute_common_end(server_end, *log_end);
  }
  return term_end;
}

LogPosition compute_common_end(LogPosition server_end, LogPosition log_end) {
  // A server assumes that the next term's first record has a time, which those of release 0.1.0 lack. No record is as
  // short as this difference.
  if (server_end.lsn.value + sizeof(int64_t) == log_end.lsn.value) return log_end;
  return std::min(server_end, log_end);
}

const LogPosition* find_term_end(const std::vector<LogPosition>& term_ends, Term term) {
  const auto term_end = std::ranges::find(term_ends, term, &LogPosition::term);
  return term_end == term_ends.end() ? nullptr : &*term_end;
}

void share_term_ends(StoredDataSummaries& servers) {
  for (auto& [name, server] : servers) {
    for (const auto& [other_name, other] : servers) {
      const LogPosition* term_end = find_term_end(other.term_ends, server.term_ends.front().term);
      if (term_end != nullptr && other_name != name)
        server.term_ends.insert(server.term_ends.begin(), other.term_ends.data(), term_end);
    }
  }
}

Status check_single_history(const StoredDataSummaries& servers, LogPosition log_end,
                            std::vector<NodeName> absent_names) {
  std::vector<NodeName> following_names = std::move(absent_names);
  std::vector<NodeName> unrelated_names;
  for (const auto& [name, server] : servers) {
    if (find_term_end(server.term_ends, log_end.term) != nullptr) {
      following_names.push_back(name);
    } else if (server.term_ends.back() > log_end) {
      unrelated_names.push_back(name);
    }
  }
  if (following_names.empty() || unrelated_names.empty()) return Ok{};
  Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "the data of {} may belong to another history than the log and {}",
                           fmt::join(unrelated_names, ", "), fmt::join(following_names, ", "));
  error.hint =
      "Start all page servers. If the data of the former is the current one, as it is if nothing was restored, stop "
      "the latter and run the command with --force. Only if the former have missed a restore, restore their "
      "directories too, or empty them, which destroys the shards that no other server has.";
  return error;
}

}  // namespace sidedb
