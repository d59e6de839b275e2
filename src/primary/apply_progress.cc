#include "primary/apply_progress.h"

#include <algorithm>

namespace sidedb {
namespace {

// A server that does not respond, or does not advance, for this long has failed instead of being overloaded.
constexpr Duration kFailureTimeout = 3s;

}  // namespace

void ApplyProgress::set_shards(const Catalog& catalog) {
  replica_sets_.clear();
  for (const auto& [id, map] : catalog.maps) {
    for (const Shard& shard : map->shards) replica_sets_.insert(shard.replicas);
  }
}

void ApplyProgress::record_states(const PageServerStates& servers, Lsn commit_lsn, TimePoint now) {
  for (const auto& [name, state] : servers) {
    if (!state.is_responsive || !state.progress) continue;
    Server& server = servers_[name];
    const Lsn applied_lsn = state.progress->applied_lsn;
    server.response_time = now;
    if (std::exchange(server.applied_lsn, applied_lsn) != applied_lsn || applied_lsn >= commit_lsn)
      server.progress_time = now;
  }
  std::erase_if(servers_, [&](const auto& entry) { return now - entry.second.response_time > kFailureTimeout; });
  backlog_start_ = Lsn::get_maximum();
  advancing_shard_lsns_.clear();
  for (const std::vector<NodeName>& replicas : replica_sets_) {
    std::optional<std::pair<Lsn, TimePoint>> fastest;
    for (const NodeName& name : replicas) {
      if (const auto server = servers_.find(name); server != servers_.end())
        fastest = std::max(fastest, std::optional(std::pair(server->second.applied_lsn, server->second.progress_time)));
    }
    if (!fastest) continue;
    const auto [applied_lsn, progress_time] = *fastest;
    backlog_start_ = std::min(backlog_start_, applied_lsn);
    if (now - progress_time <= kFailureTimeout) advancing_shard_lsns_.insert(applied_lsn);
  }
}

Lsn ApplyProgress::compute_readable_lsn(Lsn dropped_lsn) const {
  const auto slowest = advancing_shard_lsns_.lower_bound(dropped_lsn);
  return slowest == advancing_shard_lsns_.end() ? Lsn::get_maximum() : *slowest;
}

}  // namespace sidedb
