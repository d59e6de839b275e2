#include "page_server/history/history_restorer.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRequestTimeout = 1s;

LsnSet compute_unleased_positions(const HistoryRetention& retention) {
  return retention.remove_leased_positions({{{Lsn(), Lsn::get_maximum()}}});
}

LsnSet compute_missing_positions(const RetentionHorizons& collected, const LsnSet& unleased_positions) {
  LsnSet positions = collected.get_collected_positions();
  positions.remove_set(unleased_positions);
  return positions;
}

}  // namespace

bool has_more_leased_history(const RetentionHorizons& peer_history, const Replica& replica,
                             const HistoryRetention& retention) {
  const LsnSet unleased_positions = compute_unleased_positions(retention);
  const LsnSet own_missing = compute_missing_positions(replica.get_collected_history(), unleased_positions);
  LsnSet peer_missing = compute_missing_positions(peer_history, unleased_positions);
  if (peer_missing.ranges == own_missing.ranges) return false;
  peer_missing.remove_set(own_missing);
  return peer_missing.ranges.empty();
}

Task<> HistoryRestorer::watch_leases() {
  for (;; co_await sleep_for(kPollInterval)) {
    const GetCollectedHistory request{list_shards_without_leased_history()};
    if (request.shards.empty()) continue;
    for (const NodeConfig* peer : cluster_.list_nodes(Role::kPageServer)) {
      if (peer->name == store_.get_config().name) continue;
      const auto response = co_await channels_.get_channel(peer->get_rpc_address()).call(request, kRequestTimeout);
      if (response) mark_replicas(peer->name, *response);
    }
  }
}

std::vector<ShardId> HistoryRestorer::list_shards_without_leased_history() const {
  const HistoryRetention& retention = store_.get_retention();
  const LsnSet unleased_positions = compute_unleased_positions(retention);
  std::vector<ShardId> shards;
  for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
    if (replica->state == ReplicaState::kComplete &&
        !compute_missing_positions(replica->get_collected_history(), unleased_positions).ranges.empty()) {
      shards.push_back(replica->shard);
    }
  }
  std::ranges::sort(shards);
  return shards;
}

void HistoryRestorer::mark_replicas(const NodeName& peer, const GetCollectedHistory::Response& peer_histories) {
  // A lease that the peer refuses too is that of an expired snapshot, whatever its replicas still have.
  LsnSet unneeded_positions = compute_unleased_positions(store_.get_retention());
  unneeded_positions.add_set(peer_histories.server.get_collected_positions());
  for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
    const auto history = peer_histories.replicas.find(replica->shard);
    if (history == peer_histories.replicas.end() || replica->state != ReplicaState::kComplete ||
        compute_missing_positions(replica->get_collected_history(), unneeded_positions).ranges.empty() ||
        !has_more_leased_history(history->second, *replica, store_.get_retention())) {
      continue;
    }
    spdlog::warn("the replica of shard {} lacks the history of a snapshot, which {} has", replica->shard, peer);
    Replica damaged = *replica;
    damaged.state = ReplicaState::kDamaged;
    damaged.history_of_new_runs.emplace();
    store_.replace_replica(std::move(damaged));
  }
}

Task<Result<GetCollectedHistory::Response>> HistoryRestorer::get_collected_history(GetCollectedHistory request) {
  const HistoryRetention& retention = store_.get_retention();
  CollectedHistory histories{{.history = retention.get_horizon(), .gaps = retention.get_gaps()}};
  for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
    if (replica->state == ReplicaState::kComplete && std::ranges::binary_search(request.shards, replica->shard)) {
      histories.replicas.emplace(replica->shard, replica->get_collected_history());
    }
  }
  co_return histories;
}

}  // namespace sidedb
