#include "page_server/compactor.h"

#include <spdlog/spdlog.h>

#include "storage/deferred_runs.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRetryDelay = 1s;
constexpr size_t kReplicasPerSearch = 1024;
constexpr CompactionPolicy kUrgentPolicy{.maximum_run_count = 2 * CompactionPolicy{}.maximum_run_count,
                                         .maximum_obsolete_percent = UINT32_MAX};
// Merges the overlay of a refresh, which replaces about a fifth of the rows.
constexpr CompactionPolicy kLoadPolicy{.maximum_obsolete_percent = 15};
// While the table's next load is open, whose rows would make the merge necessary again.
constexpr CompactionPolicy kPostponedPolicy{.maximum_obsolete_percent = 55};
constexpr uint64_t kLargeLoadPercent = 5;
// A long snapshot defers the merge of at most this many loads.
constexpr ptrdiff_t kMaximumLoadsAfterSnapshot = 2;

bool has_open_load(const Catalog& catalog, MapId table) {
  return std::ranges::any_of(
      catalog.open_loads, [&](const auto& entry) { return std::ranges::count(entry.second.begin.tables, table) > 0; });
}

bool is_loaded_run(const RunPointer& run) { return run->load_stamp.has_value(); }

bool contains_run(const std::vector<RunPointer>& runs, const RunPointer& run) {
  return std::ranges::find(runs, run) != runs.end();
}

// A replica that is being copied keeps its runs as they are: the copy replaces exactly those that it started with.
bool can_compact(const Replica& replica) { return replica.state == ReplicaState::kComplete && !replica.drop_lsn; }

std::vector<RunPointer> pick_runs(const ShardView& view, const RetentionHorizons& horizons,
                                  const CompactionPolicy& policy) {
  std::vector<RunPointer> runs;
  for (const size_t index : pick_compaction(view, horizons, policy)) runs.push_back(view.runs[index]);
  return runs;
}

}  // namespace

Task<> Compactor::run_worker(CompactionClass compaction_class, Executor& pool) {
  Search& search = searches_[compaction_class];
  for (ShardId previous_shard;;) {
    std::optional<Compaction> compaction =
        pick_next_compaction(take_next_replicas(search), compaction_class, previous_shard);
    if (!compaction) {
      // One idle worker polls for all.
      search.last_failure_time = get_monotonic_time();
      while (get_monotonic_time() < search.last_failure_time + kPollInterval) co_await sleep_for(kPollInterval);
      continue;
    }
    previous_shard = compaction->shard;
    running_compactions_.push_back(&*compaction);
    const Status status = co_await run_compaction(*compaction, pool);
    std::erase(running_compactions_, &*compaction);
    compaction.reset();
    if (!status) {
      spdlog::warn("compaction of shard {} failed: {}", previous_shard, store_.report_read_error(status.get_error()));
      co_await sleep_for(kRetryDelay);
    }
  }
}

RetentionHorizons Compactor::compute_horizons(const Replica& replica, Lsn history_horizon, LsnSet gaps) const {
  const Lsn base_lsn = find_deferred_base_lsn(replica.contents);
  gaps.remove_range({base_lsn, Lsn::get_maximum()});
  return replica.make_horizons(std::min(history_horizon, base_lsn), std::move(gaps),
                               store_.get_view()->catalog->tombstone_horizon);
}

std::vector<RunPointer> Compactor::list_busy_runs(ShardId shard) const {
  std::vector<RunPointer> runs;
  for (const Compaction* compaction : running_compactions_) {
    if (compaction->shard == shard) std::ranges::copy(compaction->inputs.runs, std::back_inserter(runs));
  }
  return runs;
}

// After a restart, the runs may be ahead of the log that has been applied.
RunPointer Compactor::pick_deferred_run(const Replica& replica) const {
  const Lsn base_lsn = find_deferred_base_lsn(replica.contents);
  if (base_lsn >= store_.get_applied_lsn()) return nullptr;
  return *std::ranges::find_if(replica.contents.runs, [&](const RunPointer& run) {
    return run->is_deferred() && run->load_stamp->visibility.value == base_lsn.value + 1;
  });
}

std::vector<RunPointer> Compactor::pick_bulk_runs(const Replica& replica, const RetentionHorizons& horizons,
                                                  bool is_postponed) const {
  if (RunPointer run = pick_deferred_run(replica)) return {std::move(run)};
  ShardView candidates = replica.contents;
  // Until the horizon passes a publish, a merge would keep every replaced row, and a second one would have to follow.
  // But the loads after a long snapshot also replace each other's rows.
  const auto follows_long_snapshot = [&](const RunPointer& run) {
    return is_loaded_run(run) && run->load_stamp->visibility > horizons.history &&
           run->load_stamp->visibility <= horizons.get_continuous_begin();
  };
  const bool has_many_loads =
      std::ranges::count_if(candidates.runs, follows_long_snapshot) > kMaximumLoadsAfterSnapshot;
  const Lsn publish_limit = has_many_loads ? horizons.get_continuous_begin() : horizons.history;
  std::erase_if(candidates.runs, [&](const RunPointer& run) {
    return run->is_deferred() || (is_loaded_run(run) && run->load_stamp->visibility > publish_limit);
  });
  // A large load that the horizon has yet to pass postpones the merge as an open one does.
  is_postponed |= estimate_view_size(candidates).size_bytes * 100 <
                  estimate_view_size(replica.contents).size_bytes * (100 - kLargeLoadPercent);
  CompactionPolicy policy;
  if (std::ranges::any_of(candidates.runs, is_loaded_run)) policy = is_postponed ? kPostponedPolicy : kLoadPolicy;
  return pick_runs(candidates, horizons, policy);
}

std::vector<RunPointer> Compactor::pick_urgent_runs(const Replica& replica) const {
  const std::vector<RunPointer> busy_runs = list_busy_runs(replica.shard);
  ShardView candidates = replica.contents;
  std::erase_if(candidates.runs,
                [&](const RunPointer& run) { return run->is_deferred() || contains_run(busy_runs, run); });
  // Deferred runs cannot be merged, and each costs a read as much as any other run.
  if (busy_runs.empty() &&
      replica.contents.runs.size() - candidates.runs.size() > CompactionPolicy{}.maximum_run_count) {
    if (RunPointer run = pick_deferred_run(replica)) return {std::move(run)};
  }
  return pick_runs(candidates, {}, kUrgentPolicy);
}

std::vector<ReplicaPointer> Compactor::take_next_replicas(Search& search) const {
  const ServerViewPointer view = store_.get_view();
  std::vector<ReplicaPointer> replicas;
  for (size_t i = 0; i < view->replicas.size() && replicas.size() < kReplicasPerSearch; ++i) {
    const ReplicaPointer& replica = view->replicas[search.next_replica_index++ % view->replicas.size()];
    if (!replica->contents.runs.empty()) replicas.push_back(replica);
  }
  return replicas;
}

std::optional<Compactor::Compaction> Compactor::pick_next_compaction(std::vector<ReplicaPointer> replicas,
                                                                     CompactionClass compaction_class,
                                                                     ShardId previous_shard) const {
  const Lsn history_horizon = store_.get_retention().get_collection_horizon();
  const LsnSet gaps = store_.get_retention().compute_collection_gaps();
  std::ranges::sort(replicas, {}, [&](const ReplicaPointer& replica) {
    // Scans are slow while a replica has a deferred run.
    return std::tuple(!pick_deferred_run(*replica), replica->shard <= previous_shard, replica->shard);
  });
  for (const ReplicaPointer& replica : replicas) {
    const bool is_urgent = compaction_class == CompactionClass::kUrgent;
    if (!can_compact(*replica) || (!is_urgent && !list_busy_runs(replica->shard).empty())) continue;
    // An open load does not postpone an index: it is small, and a lookup reads a page of each of its runs.
    const bool is_postponed = has_open_load(*store_.get_view()->catalog, replica->map);
    RetentionHorizons horizons = compute_horizons(*replica, history_horizon, gaps);
    std::vector<RunPointer> runs =
        is_urgent ? pick_urgent_runs(*replica) : pick_bulk_runs(*replica, horizons, is_postponed);
    if (runs.empty()) continue;
    ShardView others = replica->contents;
    if (runs.front()->is_deferred()) return Compaction{replica->shard, {others.range, {}, std::move(runs)}, others};
    std::erase_if(others.runs, [&](const RunPointer& run) { return contains_run(runs, run); });
    return Compaction{
        replica->shard, {replica->contents.range, {}, std::move(runs)}, std::move(others), std::move(horizons)};
  }
  return std::nullopt;
}

Task<Status> Compactor::run_compaction(const Compaction& compaction, Executor& pool) {
  const auto merge_runs = [&]() -> Result<SortedRun> {
    const RunPointer& run = compaction.inputs.runs.front();
    SIDEDB_TRY(directory_.check_space_for_rewrite(
        estimate_view_size(run->is_deferred() ? compaction.others : compaction.inputs).size_bytes));
    if (run->is_deferred()) {
      SIDEDB_ASSIGN(SortedRun output, directory_.write_segments([&](SegmentBuilder& builder) {
        return materialize_run(compaction.others, run, builder);
      }));
      output.load_stamp = run->load_stamp;
      return output;
    }
    return directory_.write_run(compaction.inputs, compaction.others, compaction.horizons);
  };
  SIDEDB_CO_ASSIGN(SortedRun output, co_await run_blocking(pool, merge_runs));
  checkpointer_.track_run(output);

  const ServerViewPointer view = store_.get_view();
  const Replica* current = view->find_replica(compaction.shard);
  const auto is_input = [&](const RunPointer& run) { return contains_run(compaction.inputs.runs, run); };
  if (!current || !can_compact(*current) ||
      std::ranges::count_if(current->contents.runs, is_input) != std::ssize(compaction.inputs.runs)) {
    co_return Ok{};  // a split, a removal or a copy made the output obsolete
  }
  Replica compacted = *current;
  std::vector<RunPointer>& runs = compacted.contents.runs;
  if (!output.segments.empty()) {
    runs.insert(std::ranges::find_if(runs, is_input), std::make_shared<SortedRun>(std::move(output)));
  }
  std::erase_if(runs, is_input);
  compacted.record_collected_history(compaction.horizons.history, compaction.horizons.gaps);
  store_.replace_replica(std::move(compacted));
  ++finished_count_;
  co_return Ok{};
}

PendingCompactions Compactor::count_pending_compactions() const {
  const Lsn history_horizon = store_.get_applied_lsn();
  PendingCompactions pending;
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    std::vector<RunPointer> runs = list_busy_runs(replica->shard);
    if (can_compact(*replica)) {
      const RetentionHorizons horizons = compute_horizons(*replica, history_horizon, {});
      std::ranges::copy(pick_bulk_runs(*replica, horizons, /*is_postponed=*/false), std::back_inserter(runs));
    }
    pending.total_count += !runs.empty();
    pending.load_count += std::ranges::any_of(runs, is_loaded_run);
  }
  return pending;
}

}  // namespace sidedb
