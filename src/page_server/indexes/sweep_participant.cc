#include "page_server/indexes/sweep_participant.h"

#include "page_server/compaction/merge_policy.h"

namespace sidedb {
namespace {

constexpr uint64_t kFilterMemoryDivisor = 4;  // of memory_bytes
constexpr uint64_t kDeletedRowsPerSweep = 50'000;
constexpr Duration kSweepLifetime = 10s;
// Of one request, for the log or for the tombstones.
constexpr Duration kWaitTimeout = 1s;

std::vector<ReplicaPointer> list_complete_replicas(const ServerView& view, MapId map) {
  std::vector<ReplicaPointer> replicas;
  std::ranges::copy_if(view.find_overlapping_replicas(map, {}), std::back_inserter(replicas), &Replica::can_compact);
  return replicas;
}

// The choice depends on the shard, which spreads the filters over all servers.
bool is_swept_by_peer(const Replica& replica, const ShardMap& map, const NodeConfig& config) {
  std::vector<NodeName> servers = map.find_shard_for_key(replica.contents.range.begin).replicas;
  std::ranges::sort(servers);
  return estimate_view_size(replica.contents).size_bytes >= get_large_merge_bytes(replica, config.settings) &&
         servers[replica.shard.value % servers.size()] != config.name;
}

}  // namespace

std::set<ShardId> UnsweptShards::select_shards(SweepScope scope) const {
  std::set<ShardId> shards = scope == SweepScope::kDeletedRows ? shards_with_deleted_rows : own_shards;
  if (scope == SweepScope::kAllShards) shards.insert(peer_shards.begin(), peer_shards.end());
  return shards;
}

std::map<MapId, UnsweptShards> SweepParticipant::list_unswept_shards() {
  const ServerViewPointer view = store_.get_view();
  auto previous_lsns = std::exchange(swept_lsns_, {});  // forgets the shards that are gone
  std::map<MapId, UnsweptShards> indexes;
  for (const ReplicaPointer& replica : view->replicas) {
    const auto swept = swept_lsns_.insert(previous_lsns.extract(replica->shard)).position;
    if (!replica->is_index || !replica->can_compact()) continue;
    const ShardMap& map = *view->catalog->find_map(replica->map);
    // A load replaces no row of a table with a hidden key.
    if (map.last_publish_lsn > (swept == swept_lsns_.end() ? Lsn() : swept->second) &&
        !view->catalog->find_table(map.table)->primary_key.empty()) {
      UnsweptShards& shards = indexes[replica->map];
      (is_swept_by_peer(*replica, map, store_.get_config()) ? shards.peer_shards : shards.own_shards)
          .insert(replica->shard);
      if (replica->deleted_row_count >= kDeletedRowsPerSweep) shards.shards_with_deleted_rows.insert(replica->shard);
    }
  }
  return indexes;
}

bool SweepParticipant::has_running_sweep() {
  if (sweep_ && get_monotonic_time() > sweep_->expiration_time) sweep_.reset();
  return sweep_ != nullptr;
}

Result<SweepParticipant::SweepPointer> SweepParticipant::get_sweep(uint64_t sweep_id) const {
  if (sweep_ && sweep_->id == sweep_id) return sweep_;
  return make_error(ErrorCode::kUndefinedObject, "{} takes no part in sweep {:x}", store_.get_config().name, sweep_id);
}

Task<Status> SweepParticipant::join_sweep(JoinSweep request) {
  if (has_running_sweep() && sweep_->id != request.sweep_id) {
    co_return make_error(ErrorCode::kObjectInUse, "{} takes part in another sweep", store_.get_config().name);
  }
  if (!sweep_) sweep_ = std::make_shared<Sweep>(request.sweep_id);
  sweep_->expiration_time = get_monotonic_time() + kSweepLifetime;
  if (request.has_ended) sweep_.reset();
  co_return Ok{};
}

void SweepParticipant::plan_rounds(Sweep& sweep, const BeginSweepRound& request) {
  sweep.index = request.index;
  sweep.first_lsn = request.lsn;
  const std::set<ShardId> shards = list_unswept_shards()[request.index].select_shards(request.scope);
  const ServerViewPointer view = store_.get_view();
  std::vector<ShardView> contents;
  for (const ReplicaPointer& replica : list_complete_replicas(*view, request.index)) {
    if (!shards.contains(replica->shard)) continue;
    const bool covers_all_loads = view->catalog->find_map(request.index)->last_publish_lsn <= request.lsn;
    sweep.deleted_row_counts[replica->shard] = covers_all_loads ? replica->deleted_row_count : 0;
    contents.push_back(replica->contents);
  }
  const uint64_t filter_bytes = store_.get_config().settings.memory_bytes / kFilterMemoryDivisor;
  sweep.round_count = contents.empty() ? 0 : StaleEntryFilter::compute_partition_count(contents, filter_bytes);
}

Task<Result<SweepTarget>> SweepParticipant::begin_round(BeginSweepRound request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.lsn, kWaitTimeout));
  SIDEDB_CO_ASSIGN(const SweepPointer sweep, get_sweep(request.sweep_id));
  if (request.round != sweep->finished_round_count || sweep->filter) {
    co_return make_error(ErrorCode::kPreconditionFailed, "the round before round {} has not finished", request.round);
  }
  if (request.round == 0) plan_rounds(*sweep, request);
  SweepTarget target{store_.get_config().name, {}, {request.round, sweep->round_count}};
  if (request.round >= sweep->round_count) co_return target;
  std::vector<ShardView> contents;
  for (const ReplicaPointer& replica : list_complete_replicas(*store_.get_view(), sweep->index)) {
    if (!sweep->deleted_row_counts.contains(replica->shard)) continue;
    if (!replica->has_history_at(request.lsn)) {
      co_return make_error(ErrorCode::kSnapshotTooOld, "shard {} cannot be read at LSN {}", replica->shard,
                           request.lsn);
    }
    target.ranges.push_back(contents.emplace_back(replica->contents).range);
  }
  sweep->round_result.reset();
  if (!contents.empty())
    sweep->filter = std::make_shared<StaleEntryFilter>(std::move(contents), request.lsn, target.partition);
  co_return target;
}

Task<Status> SweepParticipant::add_current_keys(const AddCurrentKeys& request) {
  SIDEDB_CO_ASSIGN(const SweepPointer sweep, get_sweep(request.sweep_id));
  const Semaphore::Permit permit = co_await sweep->filter_mutex.acquire();
  const std::shared_ptr<StaleEntryFilter> filter = sweep->filter;
  if (!filter) co_return make_error(ErrorCode::kPreconditionFailed, "sweep {:x} has no open round", sweep->id);
  co_return co_await run_blocking(pool_, [&] { return filter->add_current_keys(request.keys); });
}

Task<Result<bool>> SweepParticipant::finish_round(FinishSweepRound request) {
  SIDEDB_CO_ASSIGN(const SweepPointer sweep, get_sweep(request.sweep_id));
  const Semaphore::Permit permit = co_await sweep->result_mutex.acquire();
  if (!sweep->round_result) sweep->round_result = start_task(write_tombstones(sweep));
  const Future<Status> round_result = *sweep->round_result;
  const std::optional<Status> status = co_await round_result.wait_for(kWaitTimeout);
  // wait_for() moves the status out, and a repeated request needs it again. begin_round() may have reset the future.
  if (status && sweep->round_result) sweep->round_result.emplace().set_value(*status);
  if (status) SIDEDB_CO_TRY(*status);
  co_return status.has_value();
}

Task<Status> SweepParticipant::write_tombstones(SweepPointer sweep) {
  const Semaphore::Permit permit = co_await sweep->filter_mutex.acquire();
  const std::shared_ptr<StaleEntryFilter> filter = std::exchange(sweep->filter, nullptr);
  if (!filter) co_return make_error(ErrorCode::kPreconditionFailed, "sweep {:x} has no open round", sweep->id);
  for (size_t i = 0; i < filter->get_replicas().size(); ++i) {
    Result<SortedRun> run = co_await run_blocking(pool_, [&]() -> Result<SortedRun> {
      SIDEDB_TRY(directory_.check_space_for_rewrite(estimate_view_size(filter->get_replicas()[i]).size_bytes));
      return directory_.write_segments([&](SegmentBuilder& builder) { return filter->write_tombstones(i, builder); });
    });
    if (!run) co_return store_.report_read_error(run.get_error());
    run->load_stamp = VersionStamp{filter->get_lsn(), filter->get_lsn()};
    co_await run_on_loop(apply_loop_, [&] { return install_tombstones(sweep->index, *run); });
  }
  if (++sweep->finished_round_count < sweep->round_count) co_return Ok{};
  for (const auto& [shard, row_count] : sweep->deleted_row_counts) swept_lsns_[shard] = sweep->first_lsn;
  co_await run_on_loop(apply_loop_, [&] { return subtract_deleted_rows(sweep->index, sweep->deleted_row_counts); });
  ++sweep_count_;
  co_return Ok{};
}

Task<Ok> SweepParticipant::subtract_deleted_rows(MapId index, const std::map<ShardId, uint64_t>& row_counts) {
  for (const ReplicaPointer& replica : list_complete_replicas(*store_.get_view(), index)) {
    const auto row_count = row_counts.find(replica->shard);
    if (row_count == row_counts.end() || row_count->second == 0) continue;
    Replica swept = *replica;
    swept.deleted_row_count -= std::min(swept.deleted_row_count, row_count->second);
    store_.replace_replica(std::move(swept));
  }
  co_return Ok{};
}

Task<Ok> SweepParticipant::install_tombstones(MapId index, const SortedRun& run) {
  checkpointer_.track_run(run);
  for (const ReplicaPointer& replica : list_complete_replicas(*store_.get_view(), index)) {
    if (run.find_segments(replica->contents.range).empty()) continue;
    Replica swept = *replica;
    swept.add_run(run);
    store_.replace_replica(std::move(swept));
  }
  for (const SegmentPointer& segment : run.segments) swept_entry_count_ += segment->get_summary().row_count;
  co_return Ok{};
}

}  // namespace sidedb
