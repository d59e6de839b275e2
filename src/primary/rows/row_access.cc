#include "primary/rows/row_access.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumPendingPrefetches = 4096;
constexpr size_t kMaximumRowLocks = size_t{1} << 23;

bool is_cached(const MapState& map) { return !map.is_index() && !map.is_private(); }

void store_committed_write(CacheEntry& entry, const RecentVersion& write, Lsn commit_lsn) {
  // valid_lsn may have passed commit_lsn through a publish, but that load does not have a locked key.
  entry.set_version({write.row, {commit_lsn, commit_lsn}}, std::max(commit_lsn, entry.valid_lsn));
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
  const Lsn holder_commit_lsn = entry->lock_holder ? entry->lock_holder->get_commit_lsn() : Lsn();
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
  co_return co_await await_interruptibly(
      transaction.owner, fetcher_.read_stored_version(map.get_id(), std::string(key), snapshot, lookup.base_lsn));
}

Task<Result<VisibleVersion>> RowAccess::lock_version(TransactionState& transaction, MapState& map, std::string_view key,
                                                     LockWaitPolicy policy) {
  if (map.is_private()) co_return VisibleVersion{};
  if (transaction.row_locks.size() >= kMaximumRowLocks) {
    co_return make_error(ErrorCode::kProgramLimitExceeded, "transaction locks more than {} rows", kMaximumRowLocks);
  }
  const LockOwnerPointer& owner = transaction.owner;
  CacheEntry* pinned_entry = nullptr;
  std::optional<Attempt> attempt;
  {
    const RowCache::EntryGuard entry = cache_.access_key(map.get_id(), key);
    pinned_entry = &*entry;
    entry->record_access(owner->get_transaction());
    if (entry->lock_holder != owner) {
      if (!entry->lock_holder) {
        entry->lock_holder = owner;
      } else if (policy == LockWaitPolicy::kWait) {
        entry->lock_waiters.push_back(owner);
      } else {
        co_return make_error(ErrorCode::kLockNotAvailable, "could not obtain lock on row");
      }
      transaction.row_locks.push_back({&map, pinned_entry});
    }
    if (entry->lock_holder == owner) attempt = map.is_index() ? Attempt{} : try_read_locked(transaction, map, *entry);
  }
  if (!attempt) {
    SIDEDB_CO_TRY(co_await wait_for_row_lock(transaction));
  } else if (attempt->version) {
    metrics_.cache_hits.add();
  }
  if (map.is_index()) co_return co_await read_uncached(transaction, map, key, sequencer_.get_visible_lsn());
  for (;; attempt.reset()) {
    if (!attempt) attempt = try_read_locked(transaction, map, *cache_.access_entry(*pinned_entry));
    if (attempt->version) co_return *std::move(attempt->version);
    if (attempt->fetch) {
      SIDEDB_CO_TRY(co_await RowFetcher::wait_for_fetch(attempt->fetch, *owner));
    } else {
      SIDEDB_CO_TRY(owner->check_interrupt());
      co_await owner->wait_for_notification(1s);
    }
  }
}

RowAccess::Attempt RowAccess::try_read_locked(TransactionState& transaction, MapState& map, CacheEntry& entry) {
  // Read before the entry is validated: if the publish has finished by now, the validation sees it.
  const std::shared_ptr<StagedPublish> publish = entry.has_holder_read ? nullptr : map.get_staged_publish();
  const bool is_tracked = publish && publish->get_phase() != PublishPhase::kWarming;
  if (!fetcher_.resolve_locally(map, entry) ||
      (is_tracked && !RowFetcher::check_load_locally(publish->get_load(), entry))) {
    return {.fetch = join_fetch(transaction, map, entry, transaction.owner)};
  }
  if (is_tracked && entry.is_in_load && !publish->try_add_holder(transaction.owner, entry.map, entry.key)) return {};
  entry.has_holder_read = true;
  return {.version = entry.version};
}

Task<Status> RowAccess::wait_for_row_lock(TransactionState& transaction) {
  metrics_.lock_waits.add();
  CacheEntry& pinned_entry = *transaction.row_locks.back().entry;
  Status status = co_await wait_graph_.wait_for_lock(*transaction.owner, [&] {
    const RowCache::EntryGuard entry = cache_.access_entry(pinned_entry);
    return entry->lock_holder == transaction.owner ? Blockers{} : Blockers{entry->lock_holder->get_transaction()};
  });
  if (!status) {
    cache_.access_entry(pinned_entry)->release_lock(*transaction.owner);
    transaction.row_locks.pop_back();
  }
  co_return status;
}

void RowAccess::release_locks(TransactionState& transaction) {
  LockOwner& owner = *transaction.owner;
  const Lsn commit_lsn = owner.get_commit_lsn();
  for (const auto& [map, pinned_entry] : transaction.row_locks) {
    const RecentVersion* write =
        commit_lsn && is_cached(*map) ? transaction.find_write(map->get_id(), pinned_entry->key) : nullptr;
    const RowCache::EntryGuard entry = cache_.access_entry(*pinned_entry);
    const bool is_unread_insert = write != nullptr && !entry->version.row && !map->has_recent_row_read(commit_lsn);
    if (write != nullptr) store_committed_write(*entry, *write, commit_lsn);
    entry->release_lock(owner);
    if (is_unread_insert) entry->evict_unless_pinned();
  }
  for (const TransactionState::RowLock& lock : transaction.row_locks) {
    if (const auto publish = lock.map->get_staged_publish()) publish->remove_transaction(owner.get_transaction());
  }
  transaction.row_locks.clear();
}

}  // namespace sidedb
