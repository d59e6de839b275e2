#include "page_server/repair/replica_copier.h"

#include "page_server/history/history_restorer.h"
#include "page_server/replicas/retired_replicas.h"
#include "runtime/retry.h"

#include <spdlog/spdlog.h>

#include <bit>

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 10s;
// The peer may have to rewrite the whole shard.
constexpr Duration kRangeExportTimeout = 60s;
// A repair by key range reads the whole replica, so it follows only every so many failed copies.
constexpr uint64_t kMaximumAttemptsPerRepair = 32;
constexpr Duration kMinimumRetryDelay = 5ms;
constexpr Duration kMaximumRetryDelay = 1s;
// A copy releases its own pin.
constexpr Duration kPinDuration = std::chrono::years(10);

// The state and runs of replica. Its memtables must be freed when they are flushed.
Replica copy_without_memtables(const Replica& replica) {
  return {replica, {replica.contents.range, {}, replica.contents.runs}};
}

// True if source has the contents of run, in the exported key ranges.
bool is_superseded(const RunPointer& run, const Replica& initial, const ReplicaExport& source) {
  return initial.has_run(run) || (run->load_stamp && run->load_stamp->visibility <= source.lsn);
}

}  // namespace

ReplicaCopier::ReplicaCopier(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory,
                             Checkpointer& checkpointer, Flusher& flusher, FileTransfer& transfer, Executor& pool)
    : cluster_(cluster),
      store_(store),
      directory_(directory),
      checkpointer_(checkpointer),
      flusher_(flusher),
      transfer_(transfer),
      pool_(pool) {
  store.add_listener(view_notifier_);
}

Task<> ReplicaCopier::watch_disk_space() {
  for (;; co_await sleep_for(kMaximumRetryDelay)) {
    if (failed_copy_map_ && !store_.get_view()->catalog->find_map(failed_copy_map_)) missing_disk_bytes_ = 0;
    const uint64_t size_bytes = missing_disk_bytes_;
    if (size_bytes == 0) {
      spare_bytes_ = 0;
      continue;
    }
    const Result<uint64_t> spare_bytes =
        co_await run_blocking(pool_, [&] { return directory_.measure_rewrite_space(); });
    spare_bytes_ = spare_bytes ? *spare_bytes : 0;
    if (spare_bytes_ >= size_bytes) missing_disk_bytes_ = 0;
  }
}

Task<> ReplicaCopier::restore_replicas() {
  spawn(watch_disk_space());
  for (;;) {
    for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
      if (needs_copy(*replica) && active_shards_.insert(replica->shard).second) spawn(restore_replica(replica->shard));
    }
    std::erase_if(shared_copies_,
                  [](const auto& entry) { return entry.second.use_count() == 1 && entry.second->segment.expired(); });
    co_await view_notifier_.wait_for(kMaximumRetryDelay);
  }
}

Task<Status> ReplicaCopier::copy_dropped_replicas(CopyDroppedReplicas request) {
  const ServerViewPointer view = store_.get_view();
  const Lsn lsn = store_.get_catalog_position();
  std::vector<ReplicaPointer> replicas = view->replicas;
  for (DroppedReplica& dropped : request.replicas) {
    if (dropped.drop_lsn > lsn || view->catalog->find_map(dropped.map) ||
        view->find_replica_of_key(dropped.map, dropped.range.begin) ||
        !store_.get_retention().has_reader_within({dropped.creation_lsn, dropped.drop_lsn}, dropped.map)) {
      continue;
    }
    const ReplicaMetadata metadata{.map = dropped.map,
                                   .shard = dropped.shard,
                                   .state = ReplicaState::kIncomplete,
                                   .is_index = dropped.is_index,
                                   .start_lsn = lsn,
                                   .flushed_lsn = lsn,
                                   .drop_lsn = dropped.drop_lsn,
                                   .dropped_replica_count = dropped.replica_count,
                                   .creation_lsn = dropped.creation_lsn};
    replicas.push_back(std::make_shared<Replica>(make_replica(metadata, std::move(dropped.range))));
  }
  if (replicas.size() == view->replicas.size()) co_return Ok{};
  std::ranges::sort(replicas, {}, [](const ReplicaPointer& replica) {
    return std::tie(replica->map, replica->contents.range.begin);
  });
  store_.replace_replicas(std::move(replicas));
  co_return Ok{};
}

bool ReplicaCopier::needs_copy(const Replica& replica) const {
  return replica.state != ReplicaState::kComplete && !replica.is_abandoned && !is_retired_map(replica.map) &&
         (!replica.drop_lsn || store_.get_retention().has_reader_within(replica.get_dropped_lifetime(), replica.map));
}

Task<> ReplicaCopier::restore_replica(ShardId shard) {
  FetchedSegments fetched{get_environment().draw_random()};
  Backoff backoff({kMinimumRetryDelay, kMaximumRetryDelay});
  for (uint64_t attempt = 1; const ReplicaPointer replica = find_incomplete_replica(shard); ++attempt) {
    std::vector<const NodeConfig*> peers = list_peers(*replica);
    if (!peers.empty())
      std::ranges::rotate(peers, peers.begin() + static_cast<ptrdiff_t>((shard.value + attempt) % peers.size()));
    // A lost machine is still a replica of the shards that are being repaired, and would cost each of them a timeout.
    if (attempt == 1) {
      std::ranges::stable_partition(peers,
                                    [&](const NodeConfig* peer) { return !unreachable_peers_.contains(peer->name); });
    }
    Status status = make_error(ErrorCode::kUnavailable, "no other page server has the shard");
    // Most peers lack the shard of a dropped map, and some may lack history, so an attempt asks them all.
    const size_t peer_count =
        replica->drop_lsn || replica->history_of_new_runs ? peers.size() : std::min<size_t>(peers.size(), 1);
    for (size_t i = 0; i < peer_count && !status; ++i) {
      status = co_await copy_replica(*replica, *peers[i], fetched);
    }
    if (status) break;
    if (status.has_error(ErrorCode::kDiskFull)) release_old_files(shard);
    if (std::has_single_bit(attempt) || attempt % kMaximumAttemptsPerRepair == 0) {
      spdlog::info("attempt {} to copy shard {} failed: {}", attempt, shard, status.get_error());
      status = co_await repair_replica(shard, fetched);
      if (!status) spdlog::warn("cannot repair the corrupt key ranges of shard {}: {}", shard, status.get_error());
    }
    co_await backoff.wait_for_retry();
  }
  checkpointer_.release_pin(fetched.pin_id);
  active_shards_.erase(shard);
  exported_shards_.erase(shard);
}

void ReplicaCopier::release_old_files(ShardId shard) {
  const ServerViewPointer view = store_.get_view();
  const auto has_complete_copy = [&](const ReplicaPointer& replica) {
    return !needs_copy(*replica) || exported_shards_.contains(replica->shard);
  };
  if (checkpointer_.is_caught_up() && std::ranges::all_of(view->replicas, has_complete_copy)) {
    checkpointer_.release_orphan_files();
  }
  const Replica* replica = view->find_replica(shard);
  if (!replica || replica->state != ReplicaState::kIncomplete || replica->contents.runs.empty() ||
      !exported_shards_.contains(shard)) {
    return;
  }
  Replica emptied = *replica;
  emptied.contents.runs.clear();
  emptied.first_missing_publish_lsn = {};
  store_.replace_replica(std::move(emptied));
}

ReplicaPointer ReplicaCopier::find_incomplete_replica(ShardId shard) const {
  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(shard);
  return replica && needs_copy(*replica) ? std::make_shared<Replica>(copy_without_memtables(*replica)) : nullptr;
}

std::vector<const NodeConfig*> ReplicaCopier::list_peers(const Replica& replica) const {
  const ServerViewPointer view = store_.get_view();
  const Shard* shard = replica.drop_lsn ? nullptr : view->catalog->find_map(replica.map)->find_shard(replica.shard);
  const NodeName& own_name = store_.get_config().name;
  std::vector<const NodeConfig*> peers = cluster_.list_nodes(Role::kPageServer);
  std::erase_if(peers, [&](const NodeConfig* peer) {
    // A joining replica may be complete already, and then the last good copy of a replica that lost its data.
    const bool is_source = !shard || shard->has_replica(peer->name) ||
                           (shard->has_joining_replica(peer->name) && shard->has_replica(own_name));
    return peer->name == own_name || !is_source;
  });
  return peers;
}

Task<Status> ReplicaCopier::copy_replica(const Replica& initial, const NodeConfig& peer, FetchedSegments& fetched) {
  SIDEDB_CO_ASSIGN(const ReplicaExport source, co_await fetch_export(initial, peer, {}, fetched));
  SIDEDB_CO_ASSIGN(Replica replica, get_target_replica(initial, source));
  std::erase_if(replica.contents.runs, [&](const RunPointer& run) { return is_superseded(run, initial, source); });
  if (replica.history_of_new_runs) {
    replica.history_horizon = replica.history_of_new_runs->history_horizon;
    replica.history_gaps = replica.history_of_new_runs->history_gaps;
  }
  install_runs(std::move(replica), source, fetched);
  spdlog::info("copied shard {} from {} at LSN {}", initial.shard, peer.name, source.lsn);
  co_return Ok{};
}

Task<Status> ReplicaCopier::repair_replica(ShardId shard, FetchedSegments& fetched) {
  const ReplicaPointer initial = find_incomplete_replica(shard);
  if (!initial || initial->state != ReplicaState::kDamaged) co_return Ok{};
  const std::vector<const NodeConfig*> peers = list_peers(*initial);
  const ReplicaDamage damage = co_await run_blocking(pool_, [&] { return find_damage(directory_, initial->contents); });
  if (damage.corrupt_ranges.empty()) {
    const ReplicaExport empty_source{.lsn = initial->missing_publish_lsn};  // an earlier copy has brought that load
    co_return co_await replace_corrupt_ranges(*initial, damage, empty_source, fetched);
  }
  Error last_error = make_error(ErrorCode::kUnavailable, "no other page server has the shard");
  for (const NodeConfig* peer : peers) {
    const Result<ReplicaExport> source = co_await fetch_export(*initial, *peer, damage.corrupt_ranges, fetched);
    if (!source) {
      last_error = source.get_error();
      continue;
    }
    SIDEDB_CO_TRY(co_await replace_corrupt_ranges(*initial, damage, *source, fetched));
    ++range_repair_count_;
    spdlog::info("copied {} key ranges of shard {} from {}", damage.corrupt_ranges.size(), shard, peer->name);
    co_return Ok{};
  }
  co_return last_error;
}

Task<Status> ReplicaCopier::replace_corrupt_ranges(const Replica& initial, const ReplicaDamage& damage,
                                                   const ReplicaExport& source, const FetchedSegments& fetched) {
  const auto is_replaced = [&](const RunPointer& run) { return is_superseded(run, initial, source); };
  std::vector<RunPointer> old_runs;
  {
    SIDEDB_CO_ASSIGN(const Replica replica, get_target_replica(initial, source));
    std::ranges::copy_if(replica.contents.runs, std::back_inserter(old_runs), is_replaced);
  }
  const KeyRanges intact_ranges = subtract_ranges(initial.contents.range, damage.corrupt_ranges);
  const auto needs_rewrite = [&](const SegmentPointer& segment) {
    return std::ranges::count(damage.corrupt_segments, segment) > 0 ||
           overlaps_any_range(segment->get_summary().range, damage.corrupt_ranges);
  };
  const auto rewrite_old_runs = [&] { return rewrite_runs(directory_, old_runs, intact_ranges, needs_rewrite); };
  SIDEDB_CO_ASSIGN(const std::vector<SortedRun> new_runs, co_await run_blocking(pool_, rewrite_old_runs));
  for (const SortedRun& run : new_runs) checkpointer_.track_run(run);

  SIDEDB_CO_ASSIGN(Replica replica, get_target_replica(initial, source));
  if (replica.state != ReplicaState::kDamaged) {
    co_return make_error(ErrorCode::kPreconditionFailed, "shard {} missed a load during its repair", initial.shard);
  }
  std::erase_if(replica.contents.runs, is_replaced);
  for (const SortedRun& run : new_runs) {
    if (run.overlaps_range(replica.contents.range)) replica.contents.runs.push_back(std::make_shared<SortedRun>(run));
  }
  install_runs(std::move(replica), source, fetched);
  co_return Ok{};
}

Task<Result<ReplicaExport>> ReplicaCopier::fetch_export(const Replica& initial, const NodeConfig& peer,
                                                        KeyRanges ranges, FetchedSegments& fetched) {
  RpcChannel& channel = channels_.get_channel(peer.get_rpc_address());
  const Duration timeout = ranges.empty() ? kRequestTimeout : kRangeExportTimeout;
  const ExportReplica request{initial.shard, store_.get_catalog_position(), initial.flushed_lsn, std::move(ranges)};
  Result<ReplicaExport> response = co_await channel.call(request, timeout);
  if (response.has_error(ErrorCode::kTimeout) || response.has_error(ErrorCode::kUnavailable)) {
    unreachable_peers_.insert(peer.name);
  } else {
    unreachable_peers_.erase(peer.name);
  }
  if (!response) exported_shards_.erase(initial.shard);
  SIDEDB_CO_ASSIGN(const ReplicaExport source, std::move(response));
  if (request.ranges.empty()) exported_shards_.insert(initial.shard);
  Status status =
      make_error(ErrorCode::kSnapshotTooOld, "{} has no more history of shard {}", peer.name, initial.shard);
  if (!initial.history_of_new_runs || !request.ranges.empty() ||
      has_more_leased_history({.history = source.history_horizon, .gaps = source.history_gaps}, initial,
                              store_.get_retention())) {
    status = co_await fetch_runs(initial, peer, source, fetched);
  }
  ReleaseExport release{source.export_id};
  if (status.has_error(ErrorCode::kDataCorrupted)) release.corrupt_file_name = status.get_error().detail;
  start_task(channel.call(release, kRequestTimeout));  // the pin expires if this call fails
  SIDEDB_CO_TRY(status);

  // From here on, every publish in the peer's runs has been applied and cannot be adopted a second time.
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(source.lsn, kRequestTimeout));
  if (initial.flushed_lsn >= find_collected_publish_lsn(initial, source)) co_return source;
  if (store_.get_view()->find_replica(initial.shard)) SIDEDB_CO_TRY(co_await flusher_.flush_replica(initial.shard));
  co_return make_error(ErrorCode::kPreconditionFailed,
                       "the memtables of shard {} were older than a load that the peer has compacted", initial.shard);
}

Lsn ReplicaCopier::find_collected_publish_lsn(const Replica& replica, const ReplicaExport& source) const {
  const CatalogPointer catalog = store_.get_view()->catalog;
  const ShardMap* map = catalog->find_map(replica.map);
  const RetentionHorizons horizons =
      replica.make_horizons(source.history_horizon, source.history_gaps, catalog->tombstone_horizon);
  // The last publish into a dropped map is no longer known.
  return std::min(horizons.tombstone, map != nullptr ? map->last_publish_lsn : source.lsn);
}

Task<Status> ReplicaCopier::fetch_runs(const Replica& initial, const NodeConfig& peer, const ReplicaExport& source,
                                       FetchedSegments& fetched) {
  std::vector<StoredSegment> missing_segments;
  uint64_t total_bytes = 0;
  auto obsolete = std::exchange(fetched.by_peer_file_name, {});
  for (const StoredRun& run : source.runs) {
    for (const StoredSegment& segment : run.segments) {
      total_bytes += segment.size_bytes;
      if (!fetched.by_peer_file_name.insert(obsolete.extract(segment.file_name)).inserted) {
        missing_segments.push_back(segment);
      }
    }
  }
  obsolete.clear();
  pin_segments(fetched);

  for (const StoredSegment& segment : missing_segments) {
    const Status status = co_await fetch_segment(peer, segment, fetched);
    if (status.has_error(ErrorCode::kDiskFull)) {
      missing_disk_bytes_ = total_bytes;
      failed_copy_map_ = initial.drop_lsn ? MapId() : initial.map;
    }
    if (!status) co_return Error{status.get_error().code, status.get_error().message, segment.file_name};
  }
  co_return Ok{};
}

Task<Status> ReplicaCopier::fetch_segment(const NodeConfig& peer, const StoredSegment& source,
                                          FetchedSegments& fetched) {
  const std::shared_ptr<SharedCopy> shared =
      shared_copies_.try_emplace(source.file_name, std::make_shared<SharedCopy>()).first->second;
  const Semaphore::Permit permit = co_await shared->mutex.acquire();
  if (const SegmentPointer copy = shared->segment.lock(); copy && checkpointer_.is_file_in_use(get_file_name(*copy))) {
    fetched.by_peer_file_name[source.file_name] = copy;
    pin_segments(fetched);
    const Status status = co_await run_blocking(pool_, [&] { return directory_.verify_segment(*copy); });
    if (status) co_return Ok{};
    fetched.by_peer_file_name.erase(source.file_name);
  }
  // Like a compaction, a copy leaves the space that flushes need.
  const FileTransfer::Fetch fetch{source, directory_.make_run_file_name(), store_.get_config().settings.memory_bytes};
  SIDEDB_CO_ASSIGN(const SegmentPointer copy, co_await transfer_.fetch_segment(peer, fetch));
  shared->segment = fetched.by_peer_file_name[source.file_name] = copy;
  pin_segments(fetched);
  checkpointer_.track_file(fetch.local_file_name);
  co_return Ok{};
}

void ReplicaCopier::pin_segments(const FetchedSegments& fetched) {
  FileNameSet file_names;
  for (const auto& [peer_file_name, segment] : fetched.by_peer_file_name) file_names.insert(get_file_name(*segment));
  checkpointer_.add_pin(fetched.pin_id, std::move(file_names), kPinDuration);
}

Result<Replica> ReplicaCopier::get_target_replica(const Replica& initial, const ReplicaExport& source) const {
  const ServerViewPointer view = store_.get_view();
  const Replica* current = view->find_replica(initial.shard);
  if (!current || !needs_copy(*current) || current->start_lsn != initial.start_lsn ||
      current->missing_publish_lsn > source.lsn) {
    return make_error(ErrorCode::kPreconditionFailed, "shard {} changed during its copy", initial.shard);
  }
  return *current;
}

void ReplicaCopier::install_runs(Replica replica, const ReplicaExport& source, const FetchedSegments& fetched) {
  for (const StoredRun& stored_run : source.runs) {
    auto run = std::make_shared<SortedRun>(SortedRun{.load_stamp = stored_run.load_stamp, .kind = stored_run.kind});
    for (const StoredSegment& segment : stored_run.segments)
      run->segments.push_back(fetched.by_peer_file_name.at(segment.file_name));
    replica.contents.runs.push_back(std::move(run));
  }
  replica.state = ReplicaState::kComplete;
  replica.first_missing_publish_lsn = {};
  replica.damaged_file_name.clear();
  replica.history_of_new_runs.reset();
  replica.record_peer_history({.history = source.history_horizon, .gaps = source.history_gaps});
  replica.required_checkpoint = checkpointer_.request_checkpoint();
  store_.replace_replica(std::move(replica));
}

}  // namespace sidedb
