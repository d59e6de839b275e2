#include "page_server/replica_copier.h"

#include <spdlog/spdlog.h>

#include <bit>

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kMinimumRetryDelay = 5ms;
constexpr Duration kMaximumRetryDelay = 1s;

bool needs_copy(const Replica& replica) { return replica.state != ReplicaState::kComplete && !replica.drop_lsn; }

}  // namespace

ReplicaCopier::ReplicaCopier(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory,
                             Checkpointer& checkpointer, FileTransfer& transfer, Executor& bulk_pool)
    : cluster_(cluster),
      store_(store),
      directory_(directory),
      checkpointer_(checkpointer),
      transfer_(transfer),
      bulk_pool_(bulk_pool) {
  store.add_listener(view_notifier_);
}

Task<> ReplicaCopier::restore_replicas() {
  for (;;) {
    for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
      if (needs_copy(*replica) && active_shards_.insert(replica->shard).second) spawn(restore_replica(replica->shard));
    }
    co_await view_notifier_.wait_for(kMaximumRetryDelay);
  }
}

Task<> ReplicaCopier::restore_replica(ShardId shard) {
  FetchedSegments fetched;
  Duration retry_delay = kMinimumRetryDelay;
  for (uint64_t attempt = 1; ReplicaPointer replica = find_incomplete_replica(shard); ++attempt) {
    const std::vector<const NodeConfig*> peers = list_peers(*replica);
    Status status = make_error(ErrorCode::kUnavailable, "no other page server has the shard");
    if (!peers.empty()) {
      status = co_await copy_replica(std::move(replica), *peers[(shard.value + attempt) % peers.size()], fetched);
    }
    if (status) break;
    if (std::has_single_bit(attempt)) {
      spdlog::info("attempt {} to copy shard {} failed: {}", attempt, shard, status.get_error());
      co_await verify_damaged_file(shard);
    }
    co_await sleep_for(retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaximumRetryDelay);
  }
  for (const auto& [peer_file_name, segment] : fetched) checkpointer_.track_file(get_file_name(*segment));
  active_shards_.erase(shard);
}

ReplicaPointer ReplicaCopier::find_incomplete_replica(ShardId shard) const {
  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(shard);
  return replica && needs_copy(*replica) ? std::make_shared<Replica>(*replica) : nullptr;
}

std::vector<const NodeConfig*> ReplicaCopier::list_peers(const Replica& replica) const {
  const ServerViewPointer view = store_.get_view();
  const Shard& shard = *view->catalog->find_map(replica.map)->find_shard(replica.shard);
  const NodeName& own_name = store_.get_config().name;
  std::vector<const NodeConfig*> peers = cluster_.list_nodes(Role::kPageServer);
  std::erase_if(peers, [&](const NodeConfig* peer) {
    // A joining replica may be complete already, and then the last good copy of a replica that lost its data.
    const bool is_source =
        shard.has_replica(peer->name) || (shard.has_joining_replica(peer->name) && shard.has_replica(own_name));
    return peer->name == own_name || !is_source;
  });
  return peers;
}

Task<Status> ReplicaCopier::copy_replica(ReplicaPointer replica, const NodeConfig& peer, FetchedSegments& fetched) {
  Replica initial{*replica, {.runs = replica->contents.runs}};
  replica.reset();  // its memtables must be freed when they are flushed
  RpcChannel& channel = channels_.get_channel(peer.get_rpc_address());
  const ExportReplica request{initial.shard, store_.get_catalog_position(), initial.flushed_lsn};
  SIDEDB_CO_ASSIGN(const ReplicaExport source, co_await channel.call(request, kRequestTimeout));
  const Status status = co_await fetch_runs(peer, source, fetched);
  ReleaseExport release{source.export_id};
  if (status.has_error(ErrorCode::kDataCorrupted)) release.corrupt_file_name = status.get_error().detail;
  start_task(channel.call(release, kRequestTimeout));  // the pin expires if this call fails
  SIDEDB_CO_TRY(status);

  // From here on, every publish in the peer's runs has been applied and cannot be adopted a second time.
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(source.lsn, kRequestTimeout));
  SIDEDB_CO_TRY(install_runs(initial, source, fetched));
  spdlog::info("copied shard {} from {} at LSN {}", initial.shard, peer.name, source.lsn);
  co_return Ok{};
}

Task<Status> ReplicaCopier::fetch_runs(const NodeConfig& peer, const ReplicaExport& source, FetchedSegments& fetched) {
  std::vector<StoredSegment> missing_segments;
  FetchedSegments obsolete = std::exchange(fetched, {});
  for (const StoredRun& run : source.runs) {
    for (const StoredSegment& segment : run.segments) {
      if (!fetched.insert(obsolete.extract(segment.file_name)).inserted) missing_segments.push_back(segment);
    }
  }
  for (const auto& [peer_file_name, segment] : obsolete) checkpointer_.track_file(get_file_name(*segment));
  obsolete.clear();

  for (const StoredSegment& segment : missing_segments) {
    // Like a compaction, a copy leaves the space that flushes need.
    const FileTransfer::Fetch fetch{segment, directory_.make_run_file_name(),
                                    store_.get_config().settings.memory_bytes};
    const Result<SegmentPointer> copy = co_await transfer_.fetch_segment(peer, fetch);
    if (!copy) co_return Error{copy.get_error().code, copy.get_error().message, segment.file_name};
    fetched.emplace(segment.file_name, *copy);
  }
  co_return Ok{};
}

Status ReplicaCopier::install_runs(const Replica& initial, const ReplicaExport& source,
                                   const FetchedSegments& fetched) {
  const ReplicaPointer current = find_incomplete_replica(initial.shard);
  if (!current || current->start_lsn != initial.start_lsn || current->missing_publish_lsn > source.lsn) {
    return make_error(ErrorCode::kPreconditionFailed, "shard {} changed during its copy", initial.shard);
  }
  Replica replica = *current;
  std::erase_if(replica.contents.runs, [&](const RunPointer& run) {
    return initial.has_run(run) || (run->load_stamp && run->load_stamp->visibility <= source.lsn);
  });
  for (const StoredRun& stored_run : source.runs) {
    auto run = std::make_shared<SortedRun>(SortedRun{.load_stamp = stored_run.load_stamp});
    for (const StoredSegment& segment : stored_run.segments) run->segments.push_back(fetched.at(segment.file_name));
    replica.contents.runs.push_back(std::move(run));
  }
  replica.state = ReplicaState::kComplete;
  replica.damaged_file_name.clear();
  replica.history_horizon = std::max(replica.history_horizon, source.history_horizon);
  replica.required_checkpoint = checkpointer_.request_checkpoint();
  store_.replace_replica(std::move(replica));
  return Ok{};
}

Task<> ReplicaCopier::verify_damaged_file(ShardId shard) {
  ReplicaPointer replica = find_incomplete_replica(shard);
  if (!replica || replica->state != ReplicaState::kDamaged) co_return;
  const SegmentPointer segment = replica->find_segment(replica->damaged_file_name);
  if (!segment) co_return;
  if (!co_await run_blocking(bulk_pool_, [&] { return segment->verify_contents(); })) co_return;
  replica = find_incomplete_replica(shard);
  if (!replica || replica->state != ReplicaState::kDamaged) co_return;
  Replica verified = *replica;
  verified.state = ReplicaState::kComplete;
  store_.replace_replica(std::move(verified));
}

}  // namespace sidedb
