#include "page_server/compaction/compactor.h"

#include <spdlog/spdlog.h>

#include "page_server/indexes/index_warmer.h"
#include "storage/shard/deferred_runs.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kRefusalLifetime = 3s;
constexpr size_t kReplicasPerSearch = 256;
constexpr Duration kApplyTimeout = 3s;
// Two replicas that offer each other a merge at the same moment both refuse, and try again after a random delay.
constexpr uint64_t kMaximumRetryDelayMilliseconds = 400;
// A peer that is busy for longer does not get the output.
constexpr Duration kBusyPeerTimeout = 2 * kSharedMergeTimeout;

}  // namespace

Compactor::Compactor(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory,
                     Checkpointer& checkpointer, Flusher& flusher, MergeClaims& claims, EventLoop& bulk_loop)
    : cluster_(cluster),
      store_(store),
      directory_(directory),
      checkpointer_(checkpointer),
      flusher_(flusher),
      claims_(claims),
      channels_{bulk_loop} {}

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
    previous_shard = compaction->claim->shard;
    const Status status = co_await (compaction->is_large ? run_large_compaction(*compaction, pool)
                                                         : run_local_compaction(*compaction, pool));
    if (status.has_error(ErrorCode::kDiskFull) && !compaction->inputs.runs.front()->is_deferred()) {
      const Result<uint64_t> spare_bytes =
          co_await run_blocking(pool, [&] { return directory_.measure_rewrite_space(); });
      refused_merge_bytes_ = estimate_view_size(compaction->inputs).size_bytes;
      if (spare_bytes) refused_merge_bytes_ = std::min(refused_merge_bytes_, *spare_bytes);
      refusal_expiry_time_ = get_monotonic_time() + kRefusalLifetime;
    }
    compaction.reset();
    if (!status) {
      spdlog::warn("compaction of shard {} failed: {}", previous_shard, store_.report_read_error(status.get_error()));
      co_await sleep_for(kRetryDelay);
    }
  }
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
                                                                     ShardId previous_shard) {
  const TimePoint now = get_monotonic_time();
  std::erase_if(peer_retries_, [&](const auto& entry) { return entry.second.retry_time + kBusyPeerTimeout < now; });
  MergePolicy policy(store_, claims_, MergeOutlook::kCurrent);
  std::ranges::sort(replicas, {}, [&](const ReplicaPointer& replica) {
    // Scans are slow while a replica has a deferred run.
    return std::tuple(!policy.pick_deferred_run(*replica), replica->shard <= previous_shard, replica->shard);
  });
  const bool is_urgent = compaction_class == CompactionClass::kUrgent;
  for (const ReplicaPointer& replica : replicas) {
    const std::vector<MergeClaims::ClaimPointer> claims = claims_.list_claims(replica->shard);
    if (!replica->can_compact() || (!is_urgent && !claims.empty())) continue;
    std::vector<RunPointer> runs = is_urgent ? policy.pick_urgent_runs(*replica) : policy.pick_bulk_runs(*replica);
    if (!is_urgent && now < refusal_expiry_time_ && !runs.empty() && !runs.front()->is_deferred() &&
        estimate_view_size({replica->contents.range, {}, runs}).size_bytes >= refused_merge_bytes_) {
      runs = policy.pick_smaller_runs(*replica, refused_merge_bytes_);
    }
    if (runs.empty()) continue;
    const bool is_large = !is_urgent && !runs.front()->is_deferred() && policy.is_large_merge(*replica, runs);
    const auto retry = peer_retries_.find(replica->shard);
    if (is_large && retry != peer_retries_.end() && now < retry->second.retry_time) continue;
    RetentionHorizons horizons = policy.compute_horizons(*replica);
    // A peer's output may repeat a version that a tombstone in these runs hides.
    if (std::ranges::any_of(claims, &MergeClaims::Claim::is_remote)) horizons.tombstone = Lsn();
    Compaction compaction =
        make_compaction(*replica, claims_.add_claim({replica->shard, std::move(runs)}), std::move(horizons));
    compaction.is_large = is_large;
    return compaction;
  }
  return std::nullopt;
}

Compactor::Compaction Compactor::make_compaction(const Replica& replica, MergeClaims::ClaimPointer claim,
                                                 RetentionHorizons horizons) {
  const std::vector<RunPointer>& runs = claim->runs;
  Compaction compaction{std::move(claim), {replica.contents.range, {}, runs}, replica.contents};
  if (runs.front()->is_deferred()) return compaction;
  std::erase_if(compaction.others.runs, [&](const RunPointer& run) { return std::ranges::count(runs, run) > 0; });
  compaction.horizons = std::move(horizons);
  return compaction;
}

Task<Status> Compactor::run_local_compaction(const Compaction& compaction, Executor& pool) {
  const auto merge_runs = [&]() -> Result<SortedRun> {
    const RunPointer& run = compaction.inputs.runs.front();
    if (run->is_deferred()) {
      SIDEDB_TRY(directory_.check_space_for_rewrite(estimate_materialized_bytes(compaction.others, *run)));
      SIDEDB_ASSIGN(SortedRun output, directory_.write_segments([&](SegmentBuilder& builder) {
        return materialize_run(compaction.others, run, builder);
      }));
      output.load_stamp = run->load_stamp;
      return output;
    }
    const std::optional<uint64_t> shrunken_bytes = estimate_shrunken_bytes(compaction.inputs, compaction.horizons);
    SIDEDB_TRY(shrunken_bytes ? directory_.check_free_space(*shrunken_bytes)
                              : directory_.check_space_for_rewrite(estimate_view_size(compaction.inputs).size_bytes));
    return directory_.write_run(compaction.inputs, compaction.others, compaction.horizons);
  };
  SIDEDB_CO_ASSIGN(SortedRun output, co_await run_blocking(pool, merge_runs));
  co_await install_output(compaction, std::move(output), pool);
  co_return Ok{};
}

Task<Status> Compactor::run_large_compaction(Compaction& compaction, Executor& pool) {
  const ShardId shard = compaction.claim->shard;
  std::vector<Address> peers;
  BeginSharedMerge offer{.shard = shard, .range = compaction.inputs.range, .horizons = compaction.horizons};
  {
    const ServerViewPointer view = store_.get_view();
    const Replica& replica = *view->find_replica(shard);
    offer.row_count = estimate_existing_row_bounds(replica.contents).second;
    const Shard* placement = view->catalog->find_map(replica.map)->find_shard(shard);
    for (const NodeConfig* node : cluster_.list_nodes(Role::kPageServer)) {
      if (node->name == store_.get_config().name || !placement->has_replica(node->name)) continue;
      peers.push_back(node->get_bulk_address());
    }
  }
  const Status space = co_await run_blocking(
      pool, [&] { return directory_.check_space_for_rewrite(estimate_view_size(compaction.inputs).size_bytes); });
  // A local merge needs less room if it frees most of its inputs.
  if (!space) co_return co_await run_local_compaction(compaction, pool);

  std::optional<MergeSender> sender(std::in_place, channels_);
  const Result<std::optional<Lsn>> cutoff_lsn = co_await sender->begin_merge(std::move(peers), offer);
  Result<FinishSharedMerge> finish = make_error(ErrorCode::kUnavailable, "no replica takes the output");
  if (!cutoff_lsn) finish = cutoff_lsn.get_error();
  if (cutoff_lsn && *cutoff_lsn) finish = co_await extend_to_cutoff(compaction, **cutoff_lsn);
  if (finish.has_error(ErrorCode::kLockNotAvailable) && schedule_peer_retry(shard)) co_return Ok{};
  peer_retries_.erase(shard);
  if (!finish) {
    sender.reset();
    co_return co_await run_local_compaction(compaction, pool);
  }
  SIDEDB_CO_ASSIGN(SortedRun output, co_await sender->write_run(directory_, compaction.inputs, compaction.others,
                                                                compaction.horizons, pool));
  finish->segment_count = output.segments.size();
  const Future<> finished = start_task(sender->finish_merge(*std::move(finish)));
  co_await install_output(compaction, std::move(output), pool);
  co_await finished;
  co_return Ok{};
}

bool Compactor::schedule_peer_retry(ShardId shard) {
  const TimePoint now = get_monotonic_time();
  PeerRetry& retry = peer_retries_.try_emplace(shard, PeerRetry{now}).first->second;
  retry.retry_time = now + (1 + get_environment().draw_random() % kMaximumRetryDelayMilliseconds) * 1ms;
  return now < retry.first_refusal_time + kBusyPeerTimeout;
}

Task<Result<FinishSharedMerge>> Compactor::extend_to_cutoff(Compaction& compaction, Lsn cutoff_lsn) {
  const ShardId shard = compaction.claim->shard;
  const Error busy_error = make_error(ErrorCode::kLockNotAvailable, "the runs of shard {} are changing", shard);
  // After a restart the runs may hold versions that are ahead of the applied position.
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(std::max(cutoff_lsn, store_.get_catalog_position()), kApplyTimeout));
  const auto needs_flush = [&] {
    const ServerViewPointer view = store_.get_view();
    const Replica* replica = view->find_replica(shard);
    return replica && replica->has_unflushed_mutations() && replica->flushed_lsn < cutoff_lsn;
  };
  if (needs_flush()) {
    if (!co_await flusher_.flush_replica(shard)) co_return busy_error;
  }

  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(shard);
  if (!replica || !replica->can_compact() || replica->contents.range != compaction.inputs.range ||
      claims_.list_claims(shard).size() > 1) {
    co_return busy_error;
  }
  std::vector<RunPointer> runs = replica->contents.runs;
  std::erase_if(runs,
                [&](const RunPointer& run) { return run->load_stamp && run->load_stamp->visibility > cutoff_lsn; });
  if (runs.empty() || std::ranges::any_of(runs, &SortedRun::is_deferred)) co_return busy_error;
  compaction.claim->runs = std::move(runs);
  compaction = make_compaction(*replica, compaction.claim, compaction.horizons);
  ReplicaMetadata merged = *replica;
  merged.record_collected_history(compaction.horizons.history, compaction.horizons.gaps);
  co_return FinishSharedMerge{.lsn = store_.get_applied_lsn(), .collected = merged.get_collected_history()};
}

Task<> Compactor::install_output(const Compaction& compaction, SortedRun output, Executor& pool) {
  co_await warm_index_run(compaction.inputs, output, pool);
  checkpointer_.track_run(output);
  for (const SegmentPointer& segment : output.segments) merged_bytes_ += segment->get_summary().size_bytes;
  const ServerViewPointer view = store_.get_view();
  const Replica* current = view->find_replica(compaction.claim->shard);
  if (!current) co_return;
  Replica compacted = *current;
  if (!compacted.replace_runs(compaction.inputs.runs, std::move(output))) co_return;
  compacted.record_collected_history(compaction.horizons.history, compaction.horizons.gaps);
  store_.replace_replica(std::move(compacted));
  ++finished_count_;
}

PendingCompactions Compactor::count_pending_compactions() const {
  MergePolicy policy(store_, claims_, MergeOutlook::kEventual);
  PendingCompactions pending;
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    std::vector<RunPointer> runs = claims_.list_claimed_runs(replica->shard);
    if (replica->can_compact()) std::ranges::copy(policy.pick_bulk_runs(*replica), std::back_inserter(runs));
    pending.total_count += !runs.empty();
    pending.load_count += std::ranges::any_of(runs, [](const RunPointer& run) { return run->load_stamp.has_value(); });
  }
  return pending;
}

}  // namespace sidedb
