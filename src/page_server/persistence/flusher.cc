#include "page_server/persistence/flusher.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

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

uint64_t get_memtable_limit(const Settings& settings) { return settings.memory_bytes / 2; }

// With equal limits, all page servers would flush at the same moment, which stalls a shared disk.
uint64_t shorten_randomly(uint64_t limit) { return limit - get_environment().draw_random() % (limit / 2 + 1); }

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
    const ShardId shard = pick_replica();
    if (!shard) {
      co_await work_notifier_.wait_for(kPollInterval);
    } else if (const Status status = co_await flush_replica(shard);
               !status && !status.has_error(ErrorCode::kPreconditionFailed)) {
      spdlog::warn("flush of shard {} failed: {}", shard, status.get_error());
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

ShardId Flusher::pick_replica() const {
  const ServerViewPointer view = store_.get_view();
  const Replica* largest = nullptr;
  const Replica* due = nullptr;
  for (const ReplicaPointer& replica : view->replicas) {
    if (!replica->has_unflushed_mutations()) continue;
    if (replica->contents.memtables.size() > 1) return replica->shard;  // after a split or a failed flush
    const Memtable& memtable = *replica->active_memtable;
    if (!largest || memtable.get_memory_bytes() > largest->active_memtable->get_memory_bytes()) largest = replica.get();
    const bool is_due =
        (memtable.get_first_lsn() <= age_limit_lsn_ && !postponed_version_counts_.contains(replica->shard)) ||
        replica->flushed_lsn < required_lsn_ ||
        store_.get_applied_lsn().value - memtable.get_first_lsn().value > log_limit_bytes_;
    if (is_due && (!due || replica->flushed_lsn < due->flushed_lsn)) due = replica.get();
  }
  if (largest && compute_memtable_bytes() > get_memtable_limit(settings_) / 2) return largest->shard;
  return due ? due->shard : ShardId();
}

Task<Status> Flusher::flush_replica(ShardId shard) {
  Replica replica = *store_.get_view()->find_replica(shard);
  replica.freeze_memtable();
  const ShardView inputs{replica.contents.range,
                         {replica.contents.memtables.begin() + 1, replica.contents.memtables.end()}};
  const CodedColumns current_symbols = find_current_symbols(replica.contents);
  const MapId map = replica.map;
  store_.replace_replica(std::move(replica));
  const Lsn flushed_lsn = store_.get_applied_lsn();
  const HistoryRetention& retention = store_.get_retention();
  // All winning tombstones are kept: an incomplete replica does not know which versions they hide.
  const RetentionHorizons horizons{retention.get_collection_horizon(map), Lsn(),
                                   retention.compute_collection_gaps(map)};
  const auto append_versions = [&](SegmentBuilder& builder) {
    builder.suggest_symbols(current_symbols);
    return merge_versions(inputs, {}, horizons, builder);
  };
  Result<SortedRun> written = co_await run_blocking(pool_, [&] { return directory_.write_segments(append_versions); });
  is_disk_full_ = written.has_error(ErrorCode::kDiskFull);
  SIDEDB_CO_ASSIGN(const SortedRun run, std::move(written));
  checkpointer_.track_run(run);

  const ServerViewPointer view = store_.get_view();
  const Replica* current = view->find_replica(shard);
  const auto is_input = [&](const MemtablePointer& memtable) {
    return std::ranges::find(inputs.memtables, memtable) != inputs.memtables.end();
  };
  if (!current || std::ranges::count_if(current->contents.memtables, is_input) != std::ssize(inputs.memtables)) {
    co_return make_error(ErrorCode::kPreconditionFailed, "the memtables of shard {} changed during a flush", shard);
  }
  Replica flushed = *current;
  std::erase_if(flushed.contents.memtables, is_input);
  flushed.add_run(run);
  flushed.flushed_lsn = std::max(flushed.flushed_lsn, flushed_lsn);
  flushed.record_collected_history(horizons.history, horizons.gaps);
  if (flushed.history_of_new_runs) {
    flushed.history_of_new_runs->record_collected_history(horizons.history, horizons.gaps);
  }
  store_.replace_replica(std::move(flushed));
  co_return Ok{};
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
