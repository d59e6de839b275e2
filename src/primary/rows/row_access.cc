#include "primary/rows/row_access.h"

#include "common/error_reason.h"

#include <absl/algorithm/container.h>

namespace sidedb {
namespace {

constexpr size_t kMaximumPendingPrefetches = 4096;
constexpr size_t kMaximumRowLocks = size_t{1} << 23;

bool is_cached(const MapState& map) { return !map.is_index() && !map.is_private(); }

void store_committed_write(CacheEntry& entry, const RecentVersion& write, Lsn commit_lsn) {
  // Unconditionally: a publish may have followed the commit, and been applied to the previous version.
  entry.advance_version({write.row, {commit_lsn, commit_lsn}});
  entry.valid_lsn = commit_lsn;
}

// The publish into map, if it needs to know the holders.
std::shared_ptr<StagedPublish> find_tracking_publish(const MapState& map) {
  std::shared_ptr<StagedPublish> publish = map.get_staged_publish();
  return publish && publish->get_phase() != PublishPhase::kWarming ? publish : nullptr;
}

// For a transaction that has a kUpdate lock on key. Returns false if a publish delays it.
bool try_pass_guard(const LockOwnerPointer& owner, const MapState& map, std::string_view key) {
  const std::shared_ptr<StagedPublish> publish = find_tracking_publish(map);
  const std::optional<ClaimKind> guard = publish ? publish->get_footprint().find_guard(map.get_id()) : std::nullopt;
  return !guard || publish->try_add_holder(owner, {*guard, map.get_id(), key});
}

// Returns when it is worth trying again.
Task<Status> wait_for_publish(LockOwner& owner) {
  SIDEDB_CO_TRY(owner.check_interrupt());
  const TracedWait wait(owner.get_trace(), DelayCause::kPublish);
  co_await owner.wait_for_notification(StagedPublish::kRetryInterval);
  co_return Ok{};
}

// For a transaction that starts to wait for lock. With several holders, one of them decides.
DelayCause find_wait_cause(const RowLock& lock, const LockOwner& waiter) {
  DelayCause cause = DelayCause::kLockExecution;
  lock.visit_holders([&](const RowLock::Holder& holder) {
    if (holder.owner.get() != &waiter) cause = holder.owner->get_trace().get_waiter_cause();
  });
  return cause;
}

}  // namespace

Task<Result<VisibleVersion>> RowAccess::read_version(TransactionState& transaction, MapState& map, std::string_view key,
                                                     Lsn snapshot) {
  while (is_cached(map)) {
    Attempt attempt = try_read(transaction, map, key, snapshot);
    if (attempt.fetch) {
      SIDEDB_CO_ASSIGN(attempt.version, co_await RowFetcher::wait_for_fetch(attempt.fetch, *transaction.owner));
      if (!attempt.version) continue;
    }
    if (!attempt.version || !attempt.version->stamp.is_visible_at(snapshot)) break;
    if (!attempt.fetch) metrics_.cache_hits.add();
    co_return *std::move(attempt.version);
  }
  co_return co_await read_uncached(transaction, map, key, snapshot);
}

RowAccess::Attempt RowAccess::try_read(TransactionState& transaction, MapState& map, std::string_view key,
                                       Lsn snapshot) {
  map.record_row_read(snapshot);
  const RowCache::EntryGuard entry = cache_.access_key(map.get_id(), key);
  entry->record_access(transaction.owner->get_transaction());
  // A holder that has committed may have a write that is visible but not yet in the entry.
  const LockOwner* writer = entry->lock.get_writer();
  const Lsn holder_commit_lsn = writer != nullptr ? writer->get_commit_lsn() : Lsn();
  if (holder_commit_lsn && holder_commit_lsn <= snapshot) return {};
  if (fetcher_.resolve_locally(map, *entry)) return {.version = entry->version};
  return {.fetch = join_fetch(transaction, map, *entry, transaction.owner)};
}

void RowAccess::prefetch_version(TransactionState& transaction, MapState& map, std::string_view key) {
  if (!is_cached(map) || fetcher_.get_pending_fetch_count() >= kMaximumPendingPrefetches) return;
  const RowCache::EntryGuard entry = cache_.access_key(map.get_id(), key);
  if (!fetcher_.resolve_locally(map, *entry)) {
    join_fetch(transaction, map, *entry, nullptr);
  } else {
    entry->version.row.prefetch_start();
  }
}

std::shared_ptr<RowFetch> RowAccess::join_fetch(TransactionState& transaction, MapState& map, CacheEntry& entry,
                                                const LockOwnerPointer& waiter) {
  transaction.has_read_pages = true;
  if (!entry.fetch) metrics_.cache_misses.add();
  return fetcher_.join_fetch(map, entry, waiter);
}

Task<Result<VisibleVersion>> RowAccess::read_uncached(TransactionState& transaction, MapState& map,
                                                      std::string_view key, Lsn snapshot) {
  RecentLookup lookup = find_local_version(map, key, snapshot);
  if (lookup.version) co_return *std::move(lookup.version);
  transaction.has_read_pages = true;
  metrics_.cache_misses.add();
  const TracedWait wait(transaction.owner->get_trace(), DelayCause::kMiss);
  co_return co_await await_interruptibly(
      transaction.owner, fetcher_.read_stored_version(map.get_id(), std::string(key), snapshot, lookup.base_lsn));
}

Task<Result<VisibleVersion>> RowAccess::lock_version(TransactionState& transaction, MapState& map, std::string_view key,
                                                     LockWaitPolicy policy, RowLockMode mode) {
  if (map.is_private()) co_return VisibleVersion{};
  if (transaction.row_locks.size() >= kMaximumRowLocks) {
    co_return add_reason(
        make_error(ErrorCode::kProgramLimitExceeded, "transaction locks more than {} rows", kMaximumRowLocks),
        kTransactionTooLarge);
  }
  const LockOwnerPointer& owner = transaction.owner;
  CacheEntry* pinned_entry = nullptr;
  std::optional<Attempt> attempt;
  {
    const RowCache::EntryGuard entry = cache_.access_key(map.get_id(), key);
    pinned_entry = &*entry;
    entry->record_access(owner->get_transaction());
    const RowLock::Holder* holder = entry->lock.find_holder(*owner);
    bool is_granted = holder != nullptr && holder->mode >= mode;
    if (!is_granted) {
      const auto previous_mode = holder != nullptr ? std::optional(holder->mode) : std::nullopt;
      is_granted = entry->lock.try_acquire(owner, mode);
      if (!is_granted && policy == LockWaitPolicy::kFail) {
        co_return wait_graph_.add_blockers({ErrorCode::kLockNotAvailable, "could not obtain lock on row"},
                                           entry->lock.list_blockers(*owner, mode));
      }
      if (!is_granted) entry->lock.add_waiter(owner, mode);
      transaction.row_locks.push_back({&map, pinned_entry, previous_mode});
    }
    if (is_granted) attempt = map.is_index() ? Attempt{} : try_read_locked(transaction, map, *entry);
  }
  if (!attempt) {
    SIDEDB_CO_TRY(co_await wait_for_row_lock(transaction, mode));
  } else if (attempt->version) {
    metrics_.cache_hits.add();
  }
  while (mode == RowLockMode::kUpdate && !try_pass_guard(owner, map, key)) {
    SIDEDB_CO_TRY(co_await wait_for_publish(*owner));
  }
  if (map.is_index()) co_return VisibleVersion{};
  for (;; attempt.reset()) {
    if (!attempt) attempt = try_read_locked(transaction, map, *cache_.access_entry(*pinned_entry));
    if (attempt->version && mode == RowLockMode::kKeyShare) {
      // A concurrent writer may have a version that is visible but not yet in the entry.
      co_return co_await read_version(transaction, map, key, owner->retain_history_from(sequencer_.get_visible_lsn()));
    }
    if (attempt->version) co_return *std::move(attempt->version);
    if (attempt->fetch) {
      SIDEDB_CO_TRY(co_await RowFetcher::wait_for_fetch(attempt->fetch, *owner));
    } else {
      SIDEDB_CO_TRY(co_await wait_for_publish(*owner));
    }
  }
}

RowAccess::Attempt RowAccess::try_read_locked(TransactionState& transaction, MapState& map, CacheEntry& entry) {
  RowLock::Holder& holder = *entry.lock.find_holder(*transaction.owner);
  // Read before the entry is validated: if the publish has finished by now, the validation sees it.
  const std::shared_ptr<StagedPublish> publish = find_tracking_publish(map);
  if (!fetcher_.resolve_locally(map, entry) ||
      (publish && !RowFetcher::check_load_locally(publish->get_footprint(), entry))) {
    return {.fetch = join_fetch(transaction, map, entry, transaction.owner)};
  }
  if (publish && publish->get_footprint().conflicts_with_lock(entry, holder.mode) &&
      !publish->try_add_holder(transaction.owner, {ClaimKind::kDefinite, entry.map, entry.key})) {
    return {};
  }
  if (publish && publish->get_footprint().rewrites_referenced_row(entry, holder.mode)) {
    publish->add_parent_locker(transaction.owner->get_transaction());
  }
  holder.has_read = true;
  Attempt attempt{.version = entry.version};
  const Lsn snapshot = transaction.owner->get_snapshot();
  Lsn& visibility = attempt.version->stamp.visibility;
  transaction.observe_lsn(visibility);
  transaction.insertion_lsn = std::max(transaction.insertion_lsn, entry.insertion_lsn);
  // A load that has rewritten the locked row with the same bytes is no concurrent update.
  if (holder.has_snapshot_row) visibility = std::min(visibility, snapshot);
  holder.has_snapshot_row = holder.mode != RowLockMode::kKeyShare && visibility <= snapshot;
  return attempt;
}

void RowAccess::record_removal(TransactionState& transaction, MapState& map, std::string_view key) {
  if (map.is_private()) return;
  const RowCache::EntryGuard entry = cache_.access_key(map.get_id(), key);
  if (RowLock::Holder* holder = entry->lock.find_holder(*transaction.owner)) holder->has_removed_row = true;
  const std::shared_ptr<StagedPublish> publish = find_tracking_publish(map);
  if (publish && publish->get_footprint().find_guard(map.get_id())) {
    publish->add_holder(transaction.owner->get_transaction(), {ClaimKind::kDefinite, map.get_id(), key});
  }
}

bool RowAccess::is_row_being_removed(const TransactionState& transaction, MapId map, std::string_view key) {
  bool is_removed = false;
  cache_.access_key(map, key)->lock.visit_holders([&](const RowLock::Holder& holder) {
    is_removed |= holder.has_removed_row && holder.owner != transaction.owner;
  });
  return is_removed;
}

Task<Status> RowAccess::wait_for_row_lock(TransactionState& transaction, RowLockMode mode) {
  metrics_.lock_waits.add();
  LockOwner& owner = *transaction.owner;
  CacheEntry& pinned_entry = *transaction.row_locks.back().entry;
  const DelayCause cause = find_wait_cause(cache_.access_entry(pinned_entry)->lock, owner);
  const TracedWait wait(owner.get_trace(), cause);
  // The release of the last conflicting lock grants the request.
  Status status = co_await wait_graph_.wait_for_lock(
      owner, [&] { return cache_.access_entry(pinned_entry)->lock.list_blockers(owner, mode); }, TimePoint::max(), {},
      /*is_row_lock=*/true);
  if (!status) {
    {
      const RowCache::EntryGuard entry = cache_.access_entry(pinned_entry);
      entry->lock.remove_waiter(owner);
      entry->lock.release(owner, transaction.row_locks.back().previous_mode);
    }
    transaction.row_locks.pop_back();
  }
  co_return status;
}

void RowAccess::release_locks_after(TransactionState& transaction, size_t kept_count) {
  const Lsn commit_lsn = transaction.owner->get_commit_lsn();
  for (; transaction.row_locks.size() > kept_count; transaction.row_locks.pop_back()) {
    const auto& [map, pinned_entry, previous_mode] = transaction.row_locks.back();
    const RecentVersion* write =
        commit_lsn && is_cached(*map) ? transaction.find_write(map->get_id(), pinned_entry->key) : nullptr;
    {
      const RowCache::EntryGuard entry = cache_.access_entry(*pinned_entry);
      const bool is_unread_insert = write != nullptr && !entry->version.row && !map->has_recent_row_read(commit_lsn);
      // Once only a shared mode is left, another transaction may have written a newer version.
      if (write != nullptr && entry->lock.get_writer() == transaction.owner.get()) {
        store_committed_write(*entry, *write, commit_lsn);
      }
      entry->lock.release(*transaction.owner, previous_mode);
      if (is_unread_insert) entry->evict_unless_pinned();
    }
    std::shared_ptr<StagedPublish> publish = map->get_staged_publish();
    if (publish && !absl::c_linear_search(transaction.publishes, publish)) {
      transaction.publishes.push_back(std::move(publish));
    }
  }
}

void RowAccess::release_locks(TransactionState& transaction) {
  release_locks_after(transaction, 0);
  for (const auto& publish : transaction.publishes) publish->remove_transaction(transaction.owner->get_transaction());
  transaction.publishes.clear();
}

}  // namespace sidedb
