#include "page_server/history/lost_shard_lease.h"

#include "page_server/replicas/retired_replicas.h"

namespace sidedb {
namespace {

constexpr uint64_t kRenewalsPerPeriod = 10;
constexpr Duration kMinimumRenewalInterval = 20ms;
// For this many times read_lease_ms after its start, a server leases the positions of the moves that it has replayed.
constexpr uint64_t kPeerStartLeaseCount = 3;

bool has_lease_within(const HistoryRetention& retention, LsnRange positions) {
  return !positions.is_empty() && !retention.remove_leased_positions({{positions}}).contains_range(positions);
}

// Includes the last position at which any server has the rows of replica's shard. Another server may have adopted some
// of the loads that replica lacks.
LsnRange get_needed_positions(ReplicaStore& store, const Catalog& catalog, const Replica& replica) {
  if (replica.first_missing_publish_lsn) {
    // A dropped map matters only if a later loss leads back to a position at which it existed.
    if (replica.drop_lsn && !has_lease_within(store.get_retention(), {replica.missing_publish_lsn, replica.drop_lsn}))
      return {};
    return {Lsn(replica.first_missing_publish_lsn.value - 1), replica.missing_publish_lsn};
  }
  const Shard* shard = replica.drop_lsn ? nullptr : catalog.find_map(replica.map)->find_shard(replica.shard);
  if (!shard || !shard->has_replica(store.get_config().name)) return {};
  return {replica.start_lsn, std::max(shard->version, replica.missing_publish_lsn)};
}

LsnSet list_needed_positions(ReplicaStore& store, const ReplicaCopier& copier, bool awaits_peers) {
  LsnSet positions;
  for (const ServerViewPointer view = store.get_view(); const ReplicaPointer& replica : view->replicas) {
    // Its new holder, which may turn out to lack it, may not have started yet.
    if (awaits_peers && is_retired_map(replica->map) && replica->expiration_time == TimePoint::max())
      positions.add_range({Lsn(replica->drop_lsn.value - 1), replica->drop_lsn});
    if (replica->state != ReplicaState::kIncomplete || replica->is_abandoned || copier.has_source(replica->shard))
      continue;
    positions.add_range(get_needed_positions(store, *view->catalog, *replica));
  }
  positions.remove_range({Lsn(), std::max(store.get_retention().get_horizon(), Lsn(1))});
  return positions;
}

RenewReadLease make_range_lease(uint64_t holder, const LsnSet& positions) {
  if (positions.ranges.empty()) return {holder};
  RenewReadLease lease{holder, positions.ranges.front().begin};
  lease.gaps.add_range({lease.lsn, Lsn::get_maximum()});
  lease.gaps.remove_set(positions);
  std::vector<LsnRange>& gaps = lease.gaps.ranges;
  if (gaps.size() > kMaximumLeaseGaps) gaps.erase(gaps.begin(), gaps.end() - kMaximumLeaseGaps);
  return lease;
}

}  // namespace

Task<> lease_positions_before_losses(const ClusterConfig& cluster, ReplicaStore& store, const ReplicaCopier& copier) {
  const Settings& settings = store.get_config().settings;
  const uint64_t period_ms = std::min(settings.read_lease_ms, settings.minimum_history_ms);
  const Duration interval = std::max<Duration>(period_ms * 1ms / kRenewalsPerPeriod, kMinimumRenewalInterval);
  const uint64_t holder = compute_checksum(store.get_config().name);
  const TimePoint peer_deadline = get_monotonic_time() + kPeerStartLeaseCount * settings.read_lease_ms * 1ms;
  RpcChannelPool channels;
  for (bool is_held = false;; co_await sleep_for(interval)) {
    const RenewReadLease lease =
        make_range_lease(holder, list_needed_positions(store, copier, get_monotonic_time() < peer_deadline));
    if (!std::exchange(is_held, lease.lsn != Lsn()) && !is_held) continue;
    for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer)) {
      // Not awaited: a dead server must not delay the next renewal on the others.
      start_task(channels.get_channel(server->get_rpc_address()).call(lease, settings.read_lease_ms * 1ms));
    }
  }
}

}  // namespace sidedb
