#include "page_server/persistence/flusher.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kFlushedPollInterval = 20ms;
constexpr Duration kRetryDelay = 1s;
// The memtables are measured after this fraction of their limit has been applied.
constexpr uint64_t kMemoryCheckDivisor = 128;
// A flush writes a file of at least one block for each replica, however few its rows are. So the more replicas keep
// being written, the less often they are flushed by age. The limits of memory and of the log still apply.
constexpr size_t kReplicasPerFlushInterval = 128;
constexpr size_t kMaximumIntervalFactor = 16;
// A change of the view takes time in proportion to all replicas, so those with small memtables are flushed together.
constexpr size_t kMaximumBatchSize = 256;
constexpr uint64_t kMaximumBatchBytes = 2 << 20;

struct Flush {
  ShardId shard;
  ShardView inputs;
  CodedColumns current_symbols;
  RetentionHorizons horizons;
};

uint64_t get_memtable_limit(const Settings& settings) { return settings.memory_bytes / 2; }

// With equal limits, all page servers would flush at the same moment, which stalls a shared disk.
uint64_t shorten_randomly(uint64_t limit) { return limit - get_environment().draw_random() % (limit / 2 + 1); }

// Covers the frozen memtables of replica.
Flush plan_flush(const Replica& replica, const HistoryRetention& retention) {
  // All winning tombstones are kept: an incomplete replica does not know which versions they hide.
  return {replica.shard,
          {replica.contents.range, {replica.contents.memtables.begin() + 1, replica.contents.memtables.end()}},
          find_current_symbols(replica.contents),
          {retention.get_collection_horizon(replica.map), Lsn(), retention.compute_collection_gaps(replica.map)}};
}

Task<Result<SortedRun>> write_run(DataDirectory& directory, Executor& pool, const Flush& flush) {
  const auto append_versions = [&](SegmentBuilder& builder) {
    builder.suggest_symbols(flush.current_symbols);
    return merge_versions(flush.inputs, {}, flush.horizons, builder);
  };
  co_return co_await run_blocking(pool, [&] { return directory.write_segments(append_versions); });
}

// Returns false, and changes nothing, if replica no longer has all inputs of flush.
bool install_run(ReplicaPointer& replica, const Flush& flush, const SortedRun& run, Lsn flushed_lsn) {
  const auto is_input = [&](const MemtablePointer& memtable) {
    return std::ranges::find(flush.inputs.memtables, memtable) != flush.inputs.memtables.end();
  };
  if (std::ranges::count_if(replica->contents.memtables, is_input) != std::ssize(flush.inputs.memtables)) return false;
  auto flushed = std::make_shared<Replica>(*replica);
  std::erase_if(flushed->contents.memtables, is_input);
  flushed->add_run(run);
  flushed->flushed_lsn = std::max(flushed->flushed_lsn, flushed_lsn);
  flushed->record_collected_history(flush.horizons.history, flush.horizons.gaps);
  if (flushed->history_of_new_runs) {
    flushed->history_of_new_runs->record_collected_history(flush.horizons.history, flush.horizons.gaps);
  }
  replica = std::move(flushed);
  return true;
}

}  // namespace

Flusher::Flusher(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Executor& pool)
    : store_(store),
      directory_(directory),
      checkpointer_(checkpointer),
      pool_(pool),
      settings_(store.get_config().settings) {
  store.add_listener(memory_notifier_);
}

Task<> Flusher::flush_due_replicas() {
  for (TimePoint age_check_time = TimePoint::min();;) {
    if (get_monotonic_time() >= age_check_time) {
      select_aged_replicas();
      age_check_time = get_monotonic_time() + shorten_randomly(settings_.flush_interval_ms * 1000) * 1us;
      log_limit_bytes_ =
          shorten_randomly(std::min(8 * settings_.log_file_bytes, settings_.log_retention_limit_bytes / 4));
    }
    const ShardSet shards = pick_replicas();
    if (shards.empty()) {
      co_await work_notifier_.wait_for(kPollInterval);
    } else if (const Status status = co_await flush_replicas(shards);
               !status && !status.has_error(ErrorCode::kPreconditionFailed)) {
      spdlog::warn("a flush of {} shards failed: {}", shards.size(), status.get_error());
      co_await sleep_for(kRetryDelay);
    }
  }
}

void Flusher::select_aged_replicas() {
  age_limit_lsn_ = store_.get_applied_lsn();
  const auto previous_counts = std::exchange(postponed_version_counts_, {});
  for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
    // Postponing a replica that is no longer written saves nothing, and prolongs a restart.
    const auto previous = previous_counts.find(replica->shard);
    const uint64_t version_count = replica->active_memtable->get_version_count();
    if (version_count > (previous == previous_counts.end() ? 1 : previous->second))
      postponed_version_counts_[replica->shard] = version_count;
  }
  const size_t interval_factor =
      std::min(postponed_version_counts_.size() / kReplicasPerFlushInterval, kMaximumIntervalFactor);
  if (++postponed_interval_count_ < interval_factor) return;
  postponed_interval_count_ = 0;
  postponed_version_counts_.clear();
}

Flusher::ShardSet Flusher::pick_replicas() const {
  const ServerViewPointer view = store_.get_view();
  const Replica* largest = nullptr;
  std::vector<const Replica*> due_replicas;
  for (const ReplicaPointer& replica : view->replicas) {
    if (!replica->has_unflushed_mutations()) continue;
    if (replica->contents.memtables.size() > 1) return {replica->shard};  // after a split or a failed flush
    const Memtable& memtable = *replica->active_memtable;
    if (!largest || memtable.get_memory_bytes() > largest->active_memtable->get_memory_bytes()) largest = replica.get();
    const bool is_due =
        (memtable.get_first_lsn() <= age_limit_lsn_ && !postponed_version_counts_.contains(replica->shard)) ||
        replica->flushed_lsn < required_lsn_ ||
        store_.get_applied_lsn().value - memtable.get_first_lsn().value > log_limit_bytes_;
    if (is_due) due_replicas.push_back(replica.get());
  }
  if (largest && compute_memtable_bytes() > get_memtable_limit(settings_) / 2) return {largest->shard};
  std::ranges::stable_sort(due_replicas, {}, &Replica::flushed_lsn);
  ShardSet shards;
  for (uint64_t batch_bytes = 0; const Replica* replica : due_replicas | std::views::take(kMaximumBatchSize)) {
    batch_bytes += replica->active_memtable->get_memory_bytes();
    if (!shards.empty() && batch_bytes > kMaximumBatchBytes) break;
    shards.insert(replica->shard);
  }
  return shards;
}

Task<Status> Flusher::flush_replica(ShardId shard) { return flush_replicas({shard}); }

Task<Status> Flusher::flush_replicas(ShardSet shards) {
  const Lsn flushed_lsn = store_.get_applied_lsn();
  std::vector<Flush> flushes;
  std::vector<ReplicaPointer> replicas = store_.get_view()->replicas;
  for (ReplicaPointer& replica : replicas) {
    if (!shards.contains(replica->shard)) continue;
    auto frozen = std::make_shared<Replica>(*replica);
    frozen->freeze_memtable();
    flushes.push_back(plan_flush(*frozen, store_.get_retention()));
    replica = std::move(frozen);
  }
  store_.replace_replicas(std::move(replicas));

  std::vector<Task<Result<SortedRun>>> writes;
  writes.reserve(flushes.size());
  for (const Flush& flush : flushes) writes.push_back(write_run(directory_, pool_, flush));
  const std::vector<Result<SortedRun>> runs = co_await wait_for_all(std::move(writes));
  is_disk_full_ = std::ranges::any_of(runs, [](const auto& run) { return run.has_error(ErrorCode::kDiskFull); });

  Status status = Ok{};
  absl::flat_hash_map<ShardId, size_t> written_indexes;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (!runs[i]) {
      status = runs[i].get_error();
      continue;
    }
    checkpointer_.track_run(*runs[i]);
    written_indexes[flushes[i].shard] = i;
  }
  if (written_indexes.empty()) co_return status;
  replicas = store_.get_view()->replicas;
  for (ReplicaPointer& replica : replicas) {
    const auto written = written_indexes.find(replica->shard);
    if (written != written_indexes.end() &&
        install_run(replica, flushes[written->second], *runs[written->second], flushed_lsn)) {
      written_indexes.erase(written);
    }
  }
  store_.replace_replicas(std::move(replicas));
  if (!status || written_indexes.empty()) co_return status;
  co_return make_error(ErrorCode::kPreconditionFailed, "the memtables of {} shards changed during a flush",
                       written_indexes.size());
}

Task<> Flusher::flush_until(Lsn lsn) {
  required_lsn_ = std::max(required_lsn_, lsn);
  work_notifier_.notify();
  while (checkpointer_.get_flushed_lsn() < lsn) {
    store_.advance_idle_replicas();
    if (store_.compute_flushed_lsn() >= lsn) checkpointer_.request_checkpoint();
    co_await sleep_for(kFlushedPollInterval);
  }
}

Task<> Flusher::wait_for_memory(uint64_t added_bytes) {
  unchecked_bytes_ += added_bytes;
  if (unchecked_bytes_ <= get_memtable_limit(settings_) / kMemoryCheckDivisor) co_return;
  unchecked_bytes_ = 0;
  work_notifier_.notify();
  while (compute_memtable_bytes() > get_memtable_limit(settings_)) co_await memory_notifier_.wait_for(kPollInterval);
}

bool Flusher::is_blocked_by_full_disk() const {
  return is_disk_full_ && compute_memtable_bytes() > get_memtable_limit(settings_);
}

uint64_t Flusher::compute_memtable_bytes() const {
  uint64_t memory_bytes = 0;
  absl::flat_hash_set<const Memtable*> counted_memtables;
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    for (const MemtablePointer& memtable : replica->contents.memtables) {
      if (memtable->is_empty() || !counted_memtables.insert(memtable.get()).second) continue;
      memory_bytes += memtable->get_memory_bytes();
    }
  }
  return memory_bytes;
}

}  // namespace sidedb
