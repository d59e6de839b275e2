#include "page_server/loads/load_staging.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/row_size_limit.h"
#include "page_server/loads/load_confirmation.h"
#include "page_server/loads/load_preview.h"
#include "page_server/loads/row_growth.h"
#include "page_server/repair/scrubber.h"
#include "runtime/node.h"
#include "storage/shard/deferred_runs.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 5s;
// Less than half of the time for which the driver waits for a PrepareLoad.
constexpr Duration kPeerStatusTimeout = 4s;
constexpr Duration kCollectionInterval = 200ms;
constexpr Duration kWaitingLoadScrubInterval = 1s;
// That scrubbing then takes at most 5% of one thread, and a larger load gets longer passes.
constexpr int kPausePerStagedReadTime = 19;
// How long RowRead::staged_load keeps working after the publish.
constexpr Duration kPublishedRetention = 5s;
constexpr uint64_t kMinimumQueuedPartBytes = 16 * kUploadPartBytes;
// A read needs a block of each run. The rewrite of deferred runs is urgent from half of this number on.
constexpr ptrdiff_t kMaximumDeferredRunCount = 12;
// That rewrite takes precedence over merges, so its outputs can accumulate too.
constexpr size_t kMaximumRunCount = 32;

Status validate_manifest(const LoadManifest& manifest) {
  const LoadObject* previous = nullptr;
  for (const LoadObject& object : manifest.objects) {
    const bool follows_previous = !previous || previous->map < object.map ||
                                  (previous->map == object.map && !previous->range.is_before_end(object.range.begin));
    if (object.range.is_empty() || !follows_previous) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "in the manifest of load {}, the range of an object of task {} is empty or out of order",
                        manifest.load, object.name.task);
    }
    previous = &object;
  }
  return Ok{};
}

// A repeated confirmation writes nothing, so it also succeeds on a disk that has become full or read-only. Blocks.
Status store_manifest(DataDirectory& directory, const std::string& file_name, const LoadManifest& manifest) {
  const std::string path = directory.get_path(file_name);
  const std::string payload = serialize(manifest);
  const Result<std::string> stored = read_metadata_file(directory.get_file_system(), path, kPageServerFormatVersion);
  if (stored && *stored == payload) return Ok{};
  const Status status = write_metadata_file(directory.get_file_system(), path, kPageServerFormatVersion, payload);
  return status.has_error(ErrorCode::kIoError) ? Status(Error{ErrorCode::kUnavailable, status.get_error().message})
                                               : status;
}

bool is_open_update_load(const Catalog& catalog, LoadId load) {
  const OpenLoad* open = catalog.find_open_load(load);
  return open != nullptr && open->begin.mode == LoadMode::kUpdate;
}

// Fails if load would add a deferred run to a replica that has too many: with kDiskFull if they cannot be rewritten.
// Blocks.
Status check_deferred_run_count(DataDirectory& directory, const ServerView& view, LoadId load) {
  const OpenLoad* open = view.catalog->find_open_load(load);
  if (open == nullptr || open->begin.mode == LoadMode::kUpsert) return Ok{};
  for (const ReplicaPointer& replica : view.replicas) {
    const ptrdiff_t run_count = std::ranges::count_if(replica->contents.runs, &SortedRun::is_deferred);
    const bool is_behind =
        run_count >= kMaximumDeferredRunCount || (run_count > 0 && replica->contents.runs.size() >= kMaximumRunCount);
    if (!is_behind || !replica->can_compact()) continue;
    const ShardMap* map = view.catalog->find_map(replica->map);
    if (map == nullptr || std::ranges::count(open->begin.tables, map->table) == 0) continue;
    for (const RunPointer& run : replica->contents.runs) {
      if (run->is_deferred())
        SIDEDB_TRY(directory.check_space_for_rewrite(estimate_materialized_bytes(replica->contents, *run)));
    }
    return make_error(ErrorCode::kInsufficientResources, "shard {} has {} loads that have not been rewritten yet",
                      replica->shard, run_count);
  }
  return Ok{};
}

// The staged runs for replica of the update loads other than load.
std::vector<RunPointer> list_other_updates(const PreparedLoads& prepared_loads, const Catalog& catalog, LoadId load,
                                           const Replica& replica) {
  std::vector<RunPointer> runs;
  for (const auto& [id, other] : catalog.open_loads) {
    if (id == load || other.begin.mode != LoadMode::kUpdate || std::ranges::count(other.begin.tables, replica.map) == 0)
      continue;
    // A load that is not prepared yet will be checked against this one.
    const auto run = prepared_loads.make_staged_run(catalog, id, replica.map, replica.contents.range);
    if (run && !(*run)->segments.empty()) runs.push_back(*run);
  }
  return runs;
}

// No replaced row of a shard is collected until its deferred runs are rewritten, so transactions would fill the disk.
// Fails with kDiskFull if such a run of prepared would not fit after the rewrites of all others. Blocks.
Status check_space_for_deferred_runs(DataDirectory& directory, const ServerView& view, const PreparedLoad& prepared,
                                     const PreparedLoads& other_loads) {
  const OpenLoad* open = view.catalog->find_open_load(prepared.manifest.load);
  if (open == nullptr || open->begin.mode == LoadMode::kUpsert) return Ok{};
  uint64_t copied_bytes = 0;            // by all rewrites, which precede the merges that free the originals
  std::optional<uint64_t> extra_bytes;  // the most that one rewrite of prepared requires beyond its copied rows
  for (const ReplicaPointer& replica : view.replicas) {
    if (!replica->can_compact()) continue;
    for (const RunPointer& run : replica->contents.runs)
      copied_bytes += estimate_copied_row_bytes(replica->contents, *run);
    for (const RunPointer& run : list_other_updates(other_loads, *view.catalog, open->id, *replica))
      copied_bytes += estimate_copied_row_bytes(replica->contents, {run->segments, {}, RunKind::kColumnUpdates});
    const ShardMap* map = view.catalog->find_map(replica->map);
    if (map == nullptr || std::ranges::count(open->begin.tables, map->table) == 0) continue;
    // A replica that has been added since the objects were fetched may lack some.
    const Result<SortedRun> staged = prepared.make_run(replica->map, replica->contents.range, {Lsn(1), Lsn(1)});
    if (!staged) continue;
    const std::vector<SortedRun> runs = list_published_runs(*open, replica->map, *staged, view.catalog->lsn);
    ShardView contents = replica->contents;  // as the compactor will see it
    for (const SortedRun& run : runs) contents.runs.push_back(std::make_shared<SortedRun>(run));
    for (const SortedRun& run : runs) {
      const uint64_t required_bytes = run.is_deferred() ? estimate_materialized_bytes(contents, run) : 0;
      if (required_bytes == 0) continue;
      const uint64_t row_bytes = std::min(estimate_copied_row_bytes(contents, run), required_bytes);
      copied_bytes += row_bytes;
      extra_bytes = std::max(extra_bytes.value_or(0), required_bytes - row_bytes);
    }
  }
  return extra_bytes ? directory.check_space_for_rewrite(copied_bytes + *extra_bytes) : Ok{};
}

// The other page servers that respond to a status request. A fetch from a silent one would take its whole timeout.
Task<std::vector<const NodeConfig*>> list_responsive_peers(const ClusterConfig& cluster, const NodeName& own_name) {
  std::vector<const NodeConfig*> peers = cluster.list_nodes(Role::kPageServer);
  std::erase_if(peers, [&](const NodeConfig* peer) { return peer->name == own_name; });
  RpcChannelPool channels;
  std::vector<Task<Result<NodeStatus>>> calls;
  calls.reserve(peers.size());
  for (const NodeConfig* peer : peers)
    calls.push_back(channels.get_channel(peer->get_rpc_address()).call(GetNodeStatus{}, kPeerStatusTimeout));
  const std::vector<Result<NodeStatus>> responses = co_await wait_for_all(std::move(calls));
  std::vector<const NodeConfig*> responsive_peers;
  for (size_t i = 0; i < peers.size(); ++i) {
    if (responses[i]) responsive_peers.push_back(peers[i]);
  }
  co_return responsive_peers;
}

}  // namespace

bool is_load_closed(const Catalog& catalog, Lsn applied_lsn, LoadId load) {
  return Lsn(load.value) <= applied_lsn && !catalog.find_open_load(load);
}

LoadStaging::LoadStaging(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory,
                         Checkpointer& checkpointer, PreparedLoads& prepared_loads, FileTransfer& transfer,
                         EventLoop& apply_loop, Executor& pool)
    : cluster_(cluster),
      store_(store),
      directory_(directory),
      checkpointer_(checkpointer),
      prepared_loads_(prepared_loads),
      transfer_(transfer),
      apply_loop_(apply_loop),
      pool_(pool),
      pool_slots_(store.get_config().settings.thread_count),
      queued_parts_(std::max(store.get_config().settings.memory_bytes / 8, kMinimumQueuedPartBytes)) {}

Status LoadStaging::recover_files(const std::vector<std::string>& file_names) {
  std::map<uint64_t, LoadManifest> manifests;
  for (const std::string& file_name : file_names) {
    const Status status = recover_file(file_name, manifests);
    if (!status.has_error(ErrorCode::kDataCorrupted)) {
      SIDEDB_TRY(status);
      continue;
    }
    spdlog::warn("ignoring a staged file: {}", status.get_error());
  }
  for (const auto& [manifest_hash, manifest] : manifests) {
    const bool is_only_manifest =
        std::ranges::count(std::views::values(manifests), manifest.load, &LoadManifest::load) == 1;
    prepared_loads_.add_load(make_prepared_load(*loads_.at(manifest.load), manifest), manifest_hash, is_only_manifest);
  }
  return Ok{};
}

Status LoadStaging::recover_file(const std::string& file_name, std::map<uint64_t, LoadManifest>& manifests) {
  StagedLoad& staged = *get_or_create_load(parse_load_id(file_name));
  staged.file_names.insert(file_name);
  if (is_segment_file_name(file_name)) {
    SIDEDB_ASSIGN(SegmentPointer segment, directory_.open_segment(file_name));
    add_segment(staged, std::move(segment));
    return Ok{};
  }
  SIDEDB_ASSIGN(
      const std::string payload,
      read_metadata_file(directory_.get_file_system(), directory_.get_path(file_name), kPageServerFormatVersion));
  SIDEDB_ASSIGN(manifests[compute_checksum(payload)], deserialize<LoadManifest>(payload));
  return Ok{};
}

Task<Status> LoadStaging::upload_part(UploadPart request) {
  const MemoryQuota::Reservation memory =
      queued_parts_.try_reserve_bytes(request.load.value, std::max(request.bytes.size(), kBlockSize));
  if (!memory) {
    co_return make_error(ErrorCode::kInsufficientResources,
                         "the queued uploads of page server {} fill their share of memory_bytes",
                         store_.get_config().name);
  }
  SIDEDB_CO_ASSIGN(const StagedLoadPointer staged, co_await get_open_load(request.load, Lsn()));
  Upload& upload = get_or_create_upload(*staged, request.name);
  upload_backlog_.record_part(upload.start_time,
                              staged->uploads.size() - std::min(staged->uploads.size(), staged->segments.size()));
  const Semaphore::Permit upload_permit = co_await upload.mutex.acquire();
  if (staged->segments.contains(make_object_file_name(request.load, request.name))) co_return Ok{};
  const Semaphore::Permit pool_permit = co_await pool_slots_.acquire();
  const Status status =
      co_await run_blocking(pool_, [&] { return upload.receiver.write_part(request.part_index, request.bytes); });
  update_upload_bytes(*staged, upload);
  co_return status;
}

Task<Status> LoadStaging::finish_upload(FinishUpload request) {
  SIDEDB_CO_ASSIGN(const StagedLoadPointer staged, co_await get_open_load(request.load, Lsn()));
  const LoadObject& object = request.object;
  Upload& upload = get_or_create_upload(*staged, object.name);
  const Semaphore::Permit upload_permit = co_await upload.mutex.acquire();
  const std::string file_name = make_object_file_name(request.load, object.name);
  if (staged->segments.contains(file_name)) co_return check_object_summary(*staged->segments.at(file_name), object);
  staged->file_names.insert(file_name);
  const Semaphore::Permit pool_permit = co_await pool_slots_.acquire();
  const Result<SegmentPointer> segment = co_await run_blocking(pool_, [&]() -> Result<SegmentPointer> {
    const StoredSegment stored{file_name, object.size_bytes, object.footer_hash};
    SIDEDB_ASSIGN(SegmentPointer received, upload.receiver.finish_segment(stored, &object));
    SIDEDB_TRY(mark_segment_as_verified(directory_, *received));
    return received;
  });
  if (segment) add_segment(*staged, *segment);
  update_upload_bytes(*staged, upload);
  SIDEDB_CO_TRY(segment);
  co_return Ok{};
}

Task<Status> LoadStaging::prepare_load(PrepareLoad request) {
  const LoadId load = request.manifest.load;
  SIDEDB_CO_TRY(validate_manifest(request.manifest));
  SIDEDB_CO_ASSIGN(const StagedLoadPointer staged, co_await get_open_load(load, request.catalog_lsn));
  const Semaphore::Permit permit = co_await staged->prepare_mutex.acquire();
  SIDEDB_CO_ASSIGN(const std::vector<const LoadObject*> objects, list_required_objects(request.manifest));
  SIDEDB_CO_TRY(co_await fetch_missing_objects(*staged, load, objects));
  const uint64_t manifest_hash = compute_manifest_hash(request.manifest);
  const std::string file_name = make_manifest_file_name(load, manifest_hash);
  Semaphore::Permit update_permit;
  // A confirmation after the seal must not fail for these reasons, which would cause another seal.
  if (!staged->file_names.contains(file_name)) {
    const bool is_update = is_open_update_load(*store_.get_view()->catalog, load);
    // The checks of an update load count the other ones that are prepared.
    if (is_update) update_permit = co_await update_mutex_.acquire();
    const PreparedLoadPointer prepared = make_prepared_load(*staged, request.manifest);
    SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
      const ServerViewPointer view = store_.get_view();
      SIDEDB_TRY(check_deferred_run_count(directory_, *view, load));
      return check_space_for_deferred_runs(directory_, *view, *prepared, prepared_loads_);
    }));
    if (is_update) {
      SIDEDB_CO_TRY(co_await check_updated_rows(request.manifest, *staged));
    }
  }
  staged->file_names.insert({file_name, file_name + ".tmp"});
  SIDEDB_CO_TRY(co_await run_blocking(pool_, [&] { return store_manifest(directory_, file_name, request.manifest); }));
  prepared_loads_.add_load(make_prepared_load(*staged, std::move(request.manifest)), manifest_hash, true);
  co_return Ok{};
}

Task<Status> LoadStaging::check_updated_rows(const LoadManifest& manifest, const StagedLoad& staged) {
  const ServerViewPointer view = store_.get_view();
  const OpenLoad* load = view->catalog->find_open_load(manifest.load);
  if (load == nullptr) co_return Ok{};
  const PreparedLoadPointer prepared = make_prepared_load(staged, manifest);
  const uint64_t limit_bytes = get_row_size_limit(store_.get_config().settings);
  co_return co_await run_blocking(pool_, [&]() -> Status {
    for (const ReplicaPointer& replica : view->replicas) {
      if (replica->state != ReplicaState::kComplete || std::ranges::count(load->begin.tables, replica->map) == 0)
        continue;
      SIDEDB_ASSIGN(SortedRun run, prepared->make_run(replica->map, replica->contents.range, {Lsn(1), Lsn(1)}));
      const std::vector<RunPointer> pending_updates =
          list_other_updates(prepared_loads_, *view->catalog, manifest.load, *replica);
      const Status status = check_row_growth(replica->contents, pending_updates,
                                             std::make_shared<SortedRun>(std::move(run)), limit_bytes);
      if (!status) return store_.report_read_error(status.get_error());
    }
    return Ok{};
  });
}

Task<Result<GetLoadKeyFilters::Response>> LoadStaging::get_key_filters(GetLoadKeyFilters request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.seal_lsn, kApplyTimeout));
  const CatalogPointer catalog = store_.get_view()->catalog;
  SIDEDB_CO_ASSIGN(const RunPointer run,
                   prepared_loads_.make_staged_run(*catalog, request.load, request.map, request.range));
  co_return co_await run_blocking(pool_, [&]() -> Result<GetLoadKeyFilters::Response> {
    GetLoadKeyFilters::Response filters;
    for (const SegmentPointer& file : run->segments) {
      const SegmentSummary& summary = file->get_summary();
      if (!request.range.contains(summary.range.begin)) continue;
      SIDEDB_ASSIGN(const LoadedSegment segment, file->load_segment());
      filters.push_back({summary.range, summary.row_count, segment->get_metadata().key_filter});
    }
    return filters;
  });
}

Result<std::vector<const LoadObject*>> LoadStaging::list_required_objects(const LoadManifest& manifest) const {
  const ServerViewPointer view = store_.get_view();
  const NodeName& server = store_.get_config().name;
  std::vector<const LoadObject*> objects;
  for (const LoadObject& object : manifest.objects) {
    const ShardMap* shard_map = view->catalog->find_map(object.map);
    if (!shard_map) {
      return make_error(ErrorCode::kLoadAborted, "map {} of load {} does not exist", object.map, manifest.load);
    }
    bool is_required = false;
    for (const Shard& shard : shard_map->find_overlapping_shards(object.range)) {
      const Replica* replica = view->find_replica_of_key(object.map, shard.range.begin);
      is_required |= replica != nullptr;
      if (shard.has_replica(server) && replica->state == ReplicaState::kIncomplete) {
        return make_error(ErrorCode::kReplicaBehind, "page server {} is still copying shard {}", server, shard.id);
      }
    }
    if (is_required) objects.push_back(&object);
  }
  return objects;
}

Task<Status> LoadStaging::fetch_missing_objects(StagedLoad& staged, LoadId load,
                                                std::span<const LoadObject* const> objects) {
  std::vector<SegmentPointer> segments;
  for (const LoadObject* object : objects) {
    const auto entry = staged.segments.find(make_object_file_name(load, object->name));
    if (entry != staged.segments.end()) segments.push_back(entry->second);
  }
  SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
    for (const SegmentPointer& segment : segments) {
      const Status status = verify_staged_segment(directory_, *segment);
      if (status.has_error(ErrorCode::kUndefinedFile) || status.has_error(ErrorCode::kDataCorrupted) ||
          status.has_error(ErrorCode::kFeatureNotSupported)) {
        store_.report_damaged_file(get_file_name(*segment), status.get_error().message);
      } else if (!status) {
        return Error{ErrorCode::kUnavailable, status.get_error().message};
      }
    }
    return Ok{};
  }));
  const auto damaged_files = co_await run_on_loop(
      apply_loop_, [&]() -> Task<std::set<std::string>> { co_return store_.get_damaged_staged_files(); });
  std::optional<std::vector<const NodeConfig*>> peers;
  for (const LoadObject* object : objects) {
    const std::string file_name = make_object_file_name(load, object->name);
    if (!staged.segments.contains(file_name) || damaged_files.contains(file_name)) {
      if (!peers) peers = co_await list_responsive_peers(cluster_, store_.get_config().name);
      SIDEDB_CO_TRY(co_await fetch_object(staged, load, *object, *peers));
      apply_loop_.post([this, file_name] { store_.get_damaged_staged_files().erase(file_name); });
    }
    SIDEDB_CO_TRY(check_object_summary(*staged.segments.at(file_name), *object));
  }
  co_return Ok{};
}

Task<Status> LoadStaging::fetch_object(StagedLoad& staged, LoadId load, const LoadObject& object,
                                       std::vector<const NodeConfig*>& responsive_peers) {
  const NodeConfig& config = store_.get_config();
  std::vector<const NodeConfig*> peers = responsive_peers;
  std::ranges::stable_partition(
      peers, [&](const NodeConfig* peer) { return std::ranges::count(object.holders, peer->name) > 0; });
  const std::string file_name = make_object_file_name(load, object.name);
  const FileTransfer::Fetch fetch{
      {file_name, object.size_bytes, object.footer_hash}, file_name, config.settings.reserved_disk_bytes, &object};
  staged.file_names.insert(file_name);
  for (const NodeConfig* peer : peers) {
    const Result<SegmentPointer> segment = co_await transfer_.fetch_segment(*peer, fetch);
    if (segment.has_error(ErrorCode::kDiskFull)) co_return segment.get_error();
    if (segment.has_error(ErrorCode::kIoError)) co_return Error{ErrorCode::kUnavailable, segment.get_error().message};
    if (segment.has_error(ErrorCode::kTimeout)) std::erase(responsive_peers, peer);
    if (!segment) continue;
    add_segment(staged, *segment);
    co_return co_await run_blocking(pool_, [&] { return mark_segment_as_verified(directory_, **segment); });
  }
  co_return Error{ErrorCode::kUndefinedFile, fmt::format("no reachable page server has {}", file_name),
                  std::to_string(object.name.task)};
}

std::vector<SegmentPointer> LoadStaging::list_segments() const {
  std::vector<SegmentPointer> segments;
  for (const auto& [load, staged] : loads_) {
    std::ranges::copy(std::views::values(staged->segments), std::back_inserter(segments));
  }
  return segments;
}

Task<> LoadStaging::collect_closed_loads() {
  for (;;) {
    const bool is_caught_up =
        co_await run_on_loop(apply_loop_, [&]() -> Task<bool> { co_return checkpointer_.is_caught_up(); });
    const Lsn applied_lsn = store_.get_applied_lsn();
    const CatalogPointer catalog = store_.get_view()->catalog;
    std::erase_if(loads_, [&](const auto& entry) {
      // Its files were stored after its begin record had been applied, so `log accept-data-loss` has given that up.
      const bool is_lost = is_caught_up && Lsn(entry.first.value) > applied_lsn;
      if (entry.second.use_count() > 1 || !(is_lost || is_load_closed(*catalog, applied_lsn, entry.first)))
        return false;
      spawn(collect_load(entry.first, entry.second));
      return true;
    });
    co_await sleep_for(kCollectionInterval);
  }
}

Task<> LoadStaging::scrub_waiting_loads() {
  for (;;) {
    co_await sleep_for(kWaitingLoadScrubInterval);
    std::vector<std::pair<LoadId, std::string>> files;
    const CatalogPointer catalog = store_.get_view()->catalog;
    for (const auto& [load, staged] : loads_) {
      const OpenLoad* open = catalog->find_open_load(load);
      if (open == nullptr || !open->seal_lsn || !std::exchange(staged->was_sealed, true)) continue;
      for (const std::string& file_name : std::views::keys(staged->segments)) files.emplace_back(load, file_name);
    }
    for (const auto& [load, file_name] : files) {
      const TimePoint start_time = get_monotonic_time();
      co_await scrub_staged_segment(load, file_name);
      co_await sleep_for(kPausePerStagedReadTime * (get_monotonic_time() - start_time));
    }
  }
}

Task<> LoadStaging::scrub_staged_segment(LoadId load, const std::string& file_name) {
  if (!loads_.contains(load) || store_.get_view()->catalog->find_open_load(load) == nullptr) co_return;
  const StagedLoadPointer staged = loads_.at(load);
  // Otherwise the report could follow the fetch that has replaced the file.
  const Semaphore::Permit permit = co_await staged->prepare_mutex.acquire();
  const auto entry = staged->segments.find(file_name);
  if (entry != staged->segments.end()) co_await scrub_segment(store_, directory_, pool_, *entry->second);
}

void LoadStaging::discard_load(LoadId load) {
  const auto entry = loads_.find(load);
  if (entry != loads_.end() && entry->second.use_count() == 1)
    spawn(collect_load(load, loads_.extract(entry).mapped()));
}

Task<> LoadStaging::collect_load(LoadId load, StagedLoadPointer staged) {
  const std::vector<std::string> file_names(staged->file_names.begin(), staged->file_names.end());
  const bool is_published = prepared_loads_.is_published(load);
  // The log has published the load, but this server could not adopt it, so its replicas have yet to copy those rows.
  const bool is_missed = !is_published && store_.get_view()->catalog->find_recent_publish(load) != nullptr;
  if (is_missed) apply_loop_.post([this, names = staged->file_names] { checkpointer_.add_orphan_files(names); });
  const Status status = co_await run_blocking(pool_, [&]() -> Status {
    if (!is_published) prepared_loads_.remove_load(load);
    staged->segments.clear();
    directory_.get_verified_files().remove_files(file_names);
    for (const auto& [name, upload] : staged->uploads) SIDEDB_TRY(upload->receiver.discard_parts());
    // No replica uses the files of an aborted load, so they can go even while a full disk prevents checkpoints.
    return is_published || is_missed ? Ok{} : directory_.remove_files(file_names);
  });
  if (!status) spdlog::warn("cannot remove the files of load {}: {}", load, status.get_error());
  // Until a checkpoint includes the publish, a restart replays it and needs the manifest and the objects.
  if (is_published) co_await run_on_loop(apply_loop_, [&] { return checkpointer_.collect_files(file_names); });
  staged_bytes_ -= staged->counted_bytes;
  if (!is_published) co_return;
  co_await sleep_for(kPublishedRetention);
  prepared_loads_.remove_load(load);
}

Task<Result<LoadStaging::StagedLoadPointer>> LoadStaging::get_open_load(LoadId load, Lsn minimum_lsn) {
  const Status status = co_await store_.wait_until_applied(std::max(minimum_lsn, Lsn(load.value)), kApplyTimeout);
  if (!status) {
    // A server that cannot flush stops applying the log, and the load would wait for it without end.
    const uint64_t reserved_bytes = store_.get_config().settings.reserved_disk_bytes;
    const Status space = co_await run_blocking(pool_, [&] { return directory_.check_free_space(reserved_bytes); });
    co_return space.has_error(ErrorCode::kDiskFull) ? space.get_error() : status.get_error();
  }
  if (!store_.get_view()->catalog->find_open_load(load)) {
    co_return make_error(ErrorCode::kLoadAborted, "load {} is not open", load);
  }
  co_return get_or_create_load(load);
}

LoadStaging::StagedLoadPointer LoadStaging::get_or_create_load(LoadId load) {
  StagedLoadPointer& staged = loads_[load];
  if (!staged) staged = std::make_shared<StagedLoad>();
  return staged;
}

LoadStaging::Upload& LoadStaging::get_or_create_upload(StagedLoad& staged, const ObjectName& name) {
  std::unique_ptr<Upload>& upload = staged.uploads[name];
  if (!upload) {
    upload = std::make_unique<Upload>(SegmentReceiver(directory_, store_.get_config().settings.reserved_disk_bytes));
  }
  return *upload;
}

void LoadStaging::update_upload_bytes(StagedLoad& staged, Upload& upload) {
  const uint64_t previous_bytes = std::exchange(upload.counted_bytes, upload.receiver.get_received_bytes());
  staged.counted_bytes += upload.counted_bytes - previous_bytes;
  staged_bytes_ += upload.counted_bytes - previous_bytes;
}

void LoadStaging::add_segment(StagedLoad& staged, SegmentPointer segment) {
  if (!staged.segments.insert_or_assign(get_file_name(*segment), segment).second) return;
  staged.counted_bytes += segment->get_summary().size_bytes;
  staged_bytes_ += segment->get_summary().size_bytes;
}

PreparedLoadPointer LoadStaging::make_prepared_load(const StagedLoad& staged, LoadManifest manifest) {
  auto prepared = std::make_shared<PreparedLoad>(PreparedLoad{std::move(manifest)});
  for (const LoadObject& object : prepared->manifest.objects) {
    const auto found = staged.segments.find(make_object_file_name(prepared->manifest.load, object.name));
    const bool is_usable = found != staged.segments.end() && check_object_summary(*found->second, object);
    prepared->segments.push_back(is_usable ? found->second : nullptr);
  }
  return prepared;
}

}  // namespace sidedb
