#include "bulk_load/driver/build_stage.h"

#include <set>

#include "bulk_load/driver/input_completeness.h"
#include "bulk_load/input/record_encoder.h"
#include "sql/constraints/violation_errors.h"

namespace sidedb {
namespace {

constexpr Duration kUploadCheckInterval = 250ms;
constexpr Duration kMinimumUploadStragglerTime = 2s;

// These two may outlive the stage.
Task<> finish_build(std::shared_ptr<LoaderPool> loaders, LoaderHandle loader, FinishBuild request,
                    Future<Result<UploadedObjects>> outcome) {
  outcome.set_value(co_await loaders->call(loader, request));
}

// Only a success sets outcome.
Task<> run_spare_build(LoaderPool::Slot slot, std::shared_ptr<PlanDistributor> plan, BuildPartition request,
                       Future<Result<UploadedObjects>> outcome) {
  const LoaderHandle loader = LoaderPool::get_loader(slot);
  const FinishBuild finish{request.load, request.task, request.attempt};
  co_await plan->send_plan(loader);
  const Result<BuildResult> result = co_await slot->call(loader, std::move(request));
  if (!result || result->duplicate_key || !result->failed_sources.empty()) co_return;
  Result<UploadedObjects> uploaded = co_await slot->call(loader, finish);
  if (uploaded && !uploaded->error) outcome.set_value(std::move(uploaded));
}

}  // namespace

BuildStage::BuildStage(LoadContext& context)
    : context_(context),
      map_stage_(context, MapStage::Mode::kPartitionRecords),
      partitions_(context.plan.partitions.size(), {.attempt_count = context.first_attempt}) {}

Task<Result<LoadManifest>> BuildStage::run() {
  for (auto unbuilt = list_unbuilt_partitions(); !unbuilt.empty(); unbuilt = list_unbuilt_partitions()) {
    SIDEDB_CO_TRY(co_await map_stage_.run(unbuilt));
    if (const auto preparation = std::exchange(context_.shard_preparation, std::nullopt)) co_await *preparation;
    context_.progress.estimated_row_count = context_.progress.mapped_row_count;
    context_.enter_phase(LoadPhase::kBuilding);

    // The largest go first, so that the last tasks to end are short.
    std::ranges::stable_sort(unbuilt, std::greater(),
                             [&](size_t index) { return map_stage_.get_partition_size(index).entry_bytes; });
    const std::vector<std::optional<size_t>> homes = map_stage_.list_partition_homes();
    std::vector<Task<Status>> attempts;
    for (const size_t index : unbuilt) {
      if (map_stage_.get_partition_size(index).entry_count == 0) {
        partitions_[index].objects.emplace();
      } else {
        attempts.push_back(run_attempt(index, homes[index]));
      }
    }
    context_.loaders->clear_full_marks();
    SIDEDB_CO_TRY(co_await run_load_tasks(context_, std::move(attempts)));
    SIDEDB_CO_TRY(co_await retry_limit_.end_round());
  }
  if (!context_.identity) {
    context_.identity = context_.source->compute_identity(context_, map_stage_.list_split_digests());
    if (context_.options.report_rejected_records) {
      SIDEDB_CO_TRY(context_.check_is_running());
      const std::vector<RejectedRecord> records = map_stage_.list_rejected_records();
      SIDEDB_CO_TRY(context_.options.report_rejected_records(records));
      if (!records.empty())
        context_.report_notice(fmt::format("invalid records that were skipped: {}", records.size()));
    }
    if (const uint64_t skipped_count = map_stage_.count_skipped_records()) {
      context_.report_notice(fmt::format("empty lines or records that were skipped: {}", skipped_count));
    }
  }
  // After the loop, because a resumed load may have no partition left to build.
  std::vector<uint64_t> split_row_counts(context_.plan.splits.size());
  for (size_t i = 0; i < split_row_counts.size(); ++i) split_row_counts[i] = map_stage_.get_record_count(i);
  SIDEDB_CO_TRY(check_row_counts(context_.options, context_.plan, split_row_counts));
  co_return make_manifest();
}

void BuildStage::discard_objects(uint32_t task) {
  if (task >= partitions_.size() || !partitions_[task].objects) return;
  std::set<NodeName> failed_holders;
  for (const LoadObject& object : *partitions_[task].objects) {
    failed_holders.insert(object.holders.begin(), object.holders.end());
  }
  const auto is_lost = [&](const LoadObject& object) {
    return std::ranges::all_of(object.holders, [&](const NodeName& holder) { return failed_holders.contains(holder); });
  };
  for (PartitionState& partition : partitions_) {
    if (partition.objects && std::ranges::any_of(*partition.objects, is_lost)) partition.objects.reset();
  }
  count_built_rows();
}

Task<Result<std::string>> BuildStage::locate_record(MapId table, std::string key) {
  const std::vector<PlannedPartition>& partitions = context_.plan.partitions;
  const auto has_key = [&](const auto& partition) { return partition.map == table && partition.range.contains(key); };
  const size_t index = std::ranges::find_if(partitions, has_key) - partitions.begin();
  if (index == partitions.size()) co_return std::string();
  SIDEDB_CO_TRY(co_await map_stage_.run(std::span(&index, 1)));
  SIDEDB_CO_ASSIGN(const LoaderPool::Slot slot, co_await context_.loaders->acquire_slot({}));
  const std::optional<std::vector<LocatedSource>> sources = map_stage_.locate_sources(index);
  if (!sources) co_return make_error(ErrorCode::kUnavailable, "a map output of partition {} was lost", index);
  SIDEDB_CO_ASSIGN(BuildPartition request, co_await make_request(index, *sources, partitions_[index].attempt_count++));
  request.located_key = std::move(key);
  co_await get_plan_distributor(index)->send_plan(LoaderPool::get_loader(slot));
  SIDEDB_CO_ASSIGN(const BuildResult result,
                   co_await context_.loaders->call(LoaderPool::get_loader(slot), std::move(request)));
  co_return result.located_record ? map_stage_.format_origin(*result.located_record) : std::string();
}

LoadCheckpoint BuildStage::make_checkpoint() const {
  LoadCheckpoint checkpoint{context_.command_hash, context_.plan, map_stage_.get_progress()};
  for (uint32_t i = 0; i < partitions_.size(); ++i) {
    const PartitionState& partition = partitions_[i];
    if (partition.objects) checkpoint.built_partitions[i] = {*partition.objects, partition.dropped_entry_count};
  }
  return checkpoint;
}

Task<Result<bool>> BuildStage::restore_progress(const LoadCheckpoint& checkpoint) {
  SIDEDB_CO_ASSIGN(const bool is_restored, co_await map_stage_.restore_progress(checkpoint.map_progress));
  if (!is_restored) co_return false;
  for (const auto& [index, built] : checkpoint.built_partitions) {
    partitions_[index].objects = built.objects;
    partitions_[index].dropped_entry_count = built.dropped_entry_count;
  }
  count_built_rows();
  co_return true;
}

std::vector<size_t> BuildStage::list_unbuilt_partitions() const {
  std::vector<size_t> indexes;
  for (size_t i = 0; i < partitions_.size(); ++i) {
    if (!partitions_[i].objects) indexes.push_back(i);
  }
  return indexes;
}

// A host may be cut off from the page servers alone, so all other hosts get an attempt before it gets another.
Task<Result<LoaderPool::Slot>> BuildStage::acquire_slot(size_t partition_index, std::optional<size_t> home_index) {
  std::set<std::string>& failed_hosts = partitions_[partition_index].failed_hosts;
  std::vector<NodeName> candidates;
  for (const NodeConfig* node : context_.loader_nodes) {
    if (!failed_hosts.empty() && !failed_hosts.contains(node->host)) candidates.push_back(node->name);
  }
  if (!candidates.empty()) {
    LoaderPool::Slot slot = co_await context_.loaders->acquire_responsive_slot(std::move(candidates));
    if (slot) co_return std::move(slot);
  }
  failed_hosts.clear();
  co_return co_await context_.loaders->acquire_slot({}, home_index);
}

Task<Status> BuildStage::run_attempt(size_t partition_index, std::optional<size_t> home_index) {
  SIDEDB_CO_ASSIGN(LoaderPool::Slot slot, co_await acquire_slot(partition_index, home_index));
  const std::optional<std::vector<LocatedSource>> sources = map_stage_.locate_sources(partition_index);
  if (!sources) co_return Ok{};
  const TimePoint start_time = get_monotonic_time();
  const auto make_attempt_request =
      std::bind_front(&BuildStage::make_request, this, partition_index, std::span(*sources));
  SIDEDB_CO_ASSIGN(auto outcome,
                   co_await task_runner_.run_task(std::move(slot), {}, partitions_[partition_index].attempt_count,
                                                  make_attempt_request, get_plan_distributor(partition_index)));
  Result<BuildResult>& result = outcome.result;

  if (!result) co_return record_task_error(result.get_error());
  if (const std::optional<DuplicateKey>& duplicate = result->duplicate_key) {
    const Table& table = *context_.plan.tables[context_.plan.partitions[partition_index].table_index].table;
    const std::string key_text = format_primary_key(table, duplicate->row);
    if (context_.options.statement) co_return make_unique_error(table, table.primary_key_name, key_text);
    Error error = make_error(
        ErrorCode::kUniqueViolation, "{}: key {} of table \"{}\" occurs twice in the input, first at {}",
        map_stage_.format_origin(duplicate->second), key_text, table.name, map_stage_.format_origin(duplicate->first));
    error.hint = "--duplicates last keeps the last record of each key.";
    co_return context_.source->describe_duplicate_key(std::move(error), key_text);
  }
  record_fetches(*sources, result->failed_sources, start_time);
  if (!result->failed_sources.empty()) {
    retry_limit_.record_failure(make_error(ErrorCode::kUnavailable, "loaders cannot fetch from each other"));
    co_return Ok{};
  }

  // The slot has been released, so the loader builds other partitions while a slow page server receives this one.
  Result<UploadedObjects> uploaded =
      co_await wait_for_uploads(partition_index, *sources, outcome.loader, outcome.attempt);
  if (!uploaded) co_return record_task_error(uploaded.get_error());
  if (const std::optional<Error>& error = uploaded->error) {
    if (error->code == ErrorCode::kLoadAborted || error->code == ErrorCode::kDiskFull) co_return *error;
    partitions_[partition_index].failed_hosts.insert(context_.loaders->get_host(outcome.loader));
    context_.progress.delay_reason = error->message;
    retry_limit_.record_failure(*error);
    co_return Ok{};
  }
  if (context_.options.keeps_last_duplicate)
    partitions_[partition_index].dropped_entry_count = result->dropped_entry_count;
  partitions_[partition_index].objects = std::move(uploaded->objects);
  context_.progress.delay_reason.clear();
  retry_limit_.record_success();
  count_built_rows();
  co_return Ok{};
}

// A second attempt helps only if the loader's host is slow. A page server is presumed slow as long as uploads of other
// hosts wait for it too.
Task<Result<UploadedObjects>> BuildStage::wait_for_uploads(size_t partition_index,
                                                           std::span<const LocatedSource> sources, LoaderHandle loader,
                                                           uint32_t attempt) {
  LoaderPool& loaders = *context_.loaders;
  const Future<Result<UploadedObjects>> outcome;
  spawn(finish_build(context_.loaders, loader, {context_.load, static_cast<uint32_t>(partition_index), attempt},
                     outcome));
  const std::string& host = loaders.get_host(loader);
  const std::set<NodeName> servers = list_replicas(partition_index);
  for (const NodeName& server : servers) ++upload_counts_[server][host];
  const auto has_other_uploaders = [&](const NodeName& server) { return upload_counts_[server].size() > 1; };

  std::optional<Result<UploadedObjects>> uploaded;
  bool has_spare = false;
  for (TimePoint start_time = get_monotonic_time(); !uploaded;) {
    uploaded = co_await outcome.wait_for(kUploadCheckInterval);
    if (std::ranges::any_of(servers, has_other_uploaders)) start_time = get_monotonic_time();
    if (uploaded || has_spare || get_monotonic_time() - start_time < kMinimumUploadStragglerTime ||
        list_unbuilt_partitions().size() * 4 > partitions_.size()) {
      continue;
    }
    std::vector<NodeName> candidates;
    for (const NodeConfig* node : context_.loader_nodes) {
      if (node->host != host) candidates.push_back(node->name);
    }
    LoaderPool::Slot slot = candidates.empty() ? LoaderPool::Slot() : loaders.try_acquire_idle_slot(candidates);
    if (!slot) continue;
    has_spare = true;
    Result<BuildPartition> request =
        co_await make_request(partition_index, sources, partitions_[partition_index].attempt_count++);
    if (request)
      spawn(run_spare_build(std::move(slot), get_plan_distributor(partition_index), *std::move(request), outcome));
  }
  for (const NodeName& server : servers) {
    if (--upload_counts_[server][host] == 0) upload_counts_[server].erase(host);
  }
  co_return *std::move(uploaded);
}

std::set<NodeName> BuildStage::list_replicas(size_t partition_index) const {
  const PlannedPartition& partition = context_.plan.partitions[partition_index];
  std::set<NodeName> servers;
  // DDL may have dropped the map.
  if (const ShardMap* map = context_.resources.clients.get_cached_catalog()->find_map(partition.map)) {
    for (const Shard& shard : map->find_overlapping_shards(partition.range))
      servers.insert(shard.replicas.begin(), shard.replicas.end());
  }
  return servers;
}

// Mapping a loader's splits again stops the whole build, so a source that some tasks did not reach is given up only if
// a task that starts afterwards does not reach it either.
void BuildStage::record_fetches(std::span<const LocatedSource> sources, std::span<const FailedSource> failed_sources,
                                TimePoint start_time) {
  const auto has_failed_before = [&](LoaderHandle loader) {
    const auto entry = unreachable_times_.find(loader.index);
    return entry != unreachable_times_.end() && entry->second < start_time;
  };
  for (const auto [index, is_unreachable] : failed_sources) {
    if (index >= sources.size()) continue;
    const LoaderHandle loader = sources[index].loader;
    if (!is_unreachable || has_failed_before(loader)) context_.loaders->report_lost_outputs(loader);
    unreachable_times_.try_emplace(loader.index, get_monotonic_time());
  }
  if (!failed_sources.empty()) return;
  for (const LocatedSource& source : sources) {
    if (has_failed_before(source.loader)) unreachable_times_.erase(source.loader.index);
  }
}

Status BuildStage::record_task_error(const Error& error) {
  if (!LoaderPool::is_task_retryable(error.code)) return error;
  retry_limit_.record_failure(error);
  return Ok{};
}

Task<Result<BuildPartition>> BuildStage::make_request(size_t partition_index, std::span<const LocatedSource> sources,
                                                      uint32_t attempt) {
  const PlannedPartition& partition = context_.plan.partitions[partition_index];
  const PlannedTable& table = context_.plan.tables[partition.table_index];
  const Catalog& catalog = *context_.resources.clients.get_cached_catalog();
  SIDEDB_CO_TRY(context_.check_is_open(catalog));
  const ShardRange shards = catalog.find_map(partition.map)->find_overlapping_shards(partition.range);

  BuildPartition request{.load = context_.load,
                         .task = static_cast<uint32_t>(partition_index),
                         .attempt = attempt,
                         .map = partition.map,
                         .is_index = partition.map != table.table->id,
                         .partition = static_cast<uint32_t>(partition_index - table.first_partition),
                         .size = map_stage_.get_partition_size(partition_index),
                         .shards = {shards.begin(), shards.end()},
                         .plan_hash = get_plan_distributor(partition_index)->get_plan_hash(),
                         .ends_segments_at_shards = table.is_sampled,
                         .keeps_last_duplicate = context_.options.keeps_last_duplicate,
                         .writes_tombstones = context_.options.mode == LoadMode::kDelete};
  request.deletes_empty_rows = !context_.options.reverted_label.empty();
  request.is_coalesced = std::ranges::count(context_.plan.coalesced_maps, partition.map) > 0;
  if (!request.is_index) request.rejected_keys = map_stage_.list_rejected_keys(partition.table_index, partition.range);
  for (const LocatedSource& source : sources) {
    request.sources.push_back({context_.loaders->get_name(source.loader), source.outputs});
  }
  co_return request;
}

void BuildStage::count_built_rows() {
  context_.progress.built_row_count = 0;
  for (size_t i = 0; i < partitions_.size(); ++i) {
    const PlannedPartition& partition = context_.plan.partitions[i];
    if (partitions_[i].objects && partition.map == context_.plan.tables[partition.table_index].table->id) {
      context_.progress.built_row_count += map_stage_.get_partition_size(i).entry_count;
    }
  }
}

Result<LoadManifest> BuildStage::make_manifest() const {
  const LoadPlan& plan = context_.plan;
  LoadManifest manifest{context_.load};
  std::map<MapId, uint64_t> built_counts;
  std::map<MapId, uint64_t> mapped_counts;
  for (size_t i = 0; i < partitions_.size(); ++i) {
    mapped_counts[plan.partitions[i].map] += map_stage_.get_partition_size(i).entry_count;
    built_counts[plan.partitions[i].map] += partitions_[i].dropped_entry_count;
    for (const LoadObject& object : *partitions_[i].objects) {
      manifest.objects.push_back(object);
      built_counts[object.map] += object.row_count;
    }
  }
  std::ranges::stable_sort(manifest.objects, {}, &LoadObject::map);

  std::vector<uint64_t> record_counts(plan.tables.size());
  for (size_t i = 0; i < plan.splits.size(); ++i) {
    record_counts[plan.splits[i].table_index] += map_stage_.get_record_count(i);
  }
  for (size_t i = 0; i < plan.tables.size(); ++i) {
    const Table& table = *plan.tables[i].table;
    for (const MapId map : table.list_maps()) {
      const auto index = std::ranges::find(table.indexes, map, &Index::id);
      // The deletions of a revert have no index entries.
      const bool may_be_partial = index == table.indexes.end()
                                      ? context_.source->fills_partial_index()
                                      : !index->predicate.empty() || !context_.options.reverted_label.empty();
      if (built_counts[map] == (may_be_partial ? mapped_counts[map] : record_counts[i])) continue;
      return make_error(ErrorCode::kInternalError, "map {} of table \"{}\" has {} entries for {} input records", map,
                        plan.tables[i].table->name, built_counts[map], record_counts[i]);
    }
  }
  return manifest;
}

}  // namespace sidedb
