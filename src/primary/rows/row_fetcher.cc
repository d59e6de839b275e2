#include "primary/rows/row_fetcher.h"

namespace sidedb {
namespace {

constexpr Duration kGreatestKeyRetryDelay = 1s;

VisibleVersion convert_version(const RowVersion& version) {
  if (version.kind == VersionKind::kTombstone) return {nullptr, version.stamp};
  return {RowPointer(version.row), version.stamp};
}

}  // namespace

std::optional<RowPointer> convert_staged_version(const std::optional<RowVersion>& version) {
  if (!version) return std::nullopt;
  return convert_version(*version).row;
}

RecentLookup find_local_version(MapState& map, std::string_view key, Lsn snapshot) {
  RecentLookup lookup = map.get_recent_versions().find_version(key, snapshot);
  if (!lookup.version && lookup.base_lsn < map.get_created_lsn()) lookup.version.emplace();
  return lookup;
}

bool RowFetcher::resolve_locally(MapState& map, CacheEntry& entry) {
  if (entry.revalidate(map)) return true;
  if (entry.fetch) return false;
  const Lsn lsn = sequencer_.get_visible_lsn();
  RecentLookup lookup = find_local_version(map, entry.key, lsn);
  if (lookup.is_greatest_key_unknown && map.try_begin_greatest_key_read()) {
    spawn_on(get_current_loop(), [this, map = map.shared_from_this()] { return read_greatest_key(map); });
  }
  if (!lookup.version) return false;
  entry.set_version(*std::move(lookup.version), lsn);
  // An inferred absence has no precedence that a loaded row could be compared with.
  entry.clear_load_check();
  return entry.revalidate(map);
}

bool RowFetcher::check_load_locally(const LoadFootprint& footprint, CacheEntry& entry) {
  const OpenLoad& load = footprint.get_load();
  if (entry.is_checked_against(load)) return true;
  if (footprint.may_contain(entry.map, entry.key)) return false;
  entry.set_load_check(load, std::nullopt);
  return true;
}

std::shared_ptr<RowFetch> RowFetcher::join_fetch(MapState& map, CacheEntry& entry, const LockOwnerPointer& waiter) {
  if (!entry.fetch) {
    entry.fetch = std::make_shared<RowFetch>();
    ++pending_fetch_count_;
    const bool has_version = entry.revalidate(map) && entry.version.stamp.precedence;
    spawn_on(get_current_loop(),
             [this, map = map.shared_from_this(), &entry, has_version] { return run_fetch(map, &entry, has_version); });
  }
  if (waiter) entry.fetch->waiters.push_back(waiter);
  return entry.fetch;
}

Task<Result<std::optional<VisibleVersion>>> RowFetcher::wait_for_fetch(std::shared_ptr<RowFetch> fetch,
                                                                       LockOwner& waiter) {
  const TracedWait wait(waiter.get_trace(), DelayCause::kMiss);
  SIDEDB_CO_TRY(co_await waiter.wait_until([&] { return fetch->is_done.load(); }));
  co_return fetch->result;
}

Task<Result<VisibleVersion>> RowFetcher::read_stored_version(MapId map, std::string key, Lsn snapshot, Lsn base_lsn) {
  SIDEDB_CO_ASSIGN(const RowReadResult result,
                   co_await page_client_.read_row({map, std::move(key), {snapshot, base_lsn}}));
  co_return convert_version(result.version);
}

Task<> RowFetcher::run_fetch(MapStatePointer map, CacheEntry* pinned_entry, bool has_version) {
  const std::string& key = pinned_entry->key;
  const std::shared_ptr<StagedPublish> publish = map->get_staged_publish();
  const bool probes_load = publish && publish->get_footprint().may_contain(map->get_id(), key);
  const bool is_staged_only = probes_load && has_version;
  const Lsn lsn = sequencer_.get_visible_lsn();
  RecentLookup lookup = map->get_recent_versions().find_version(key, lsn);
  const ReadPosition position{lsn, std::max(lookup.base_lsn, map->get_created_lsn())};
  Result<RowReadResult> response = co_await page_client_.read_row(
      {map->get_id(), key, position, probes_load ? publish->get_load().id : LoadId(), is_staged_only});
  --pending_fetch_count_;
  // A load that cannot be read fails its publish, never a transaction: the waiters fetch again without it.
  if (!response && probes_load) publish->cancel(response.get_error());
  if (response && !is_staged_only && !lookup.version) {
    if (response->version.kind == VersionKind::kTombstone) {
      ranges_.prefetch_following_keys(*map, key, sequencer_.get_visible_lsn());
    } else {
      preloader_.record_miss(*map);
    }
  }

  const RowCache::EntryGuard entry = cache_.access_entry(*pinned_entry);
  const std::shared_ptr<RowFetch> fetch = std::move(entry->fetch);
  if (response) {
    entry->revalidate(*map);
    const bool is_recent = lookup.version && !lookup.is_inferred;
    if (!is_staged_only) {
      entry->set_version(is_recent ? *std::move(lookup.version) : convert_version(response->version), lsn);
    }
    if (publish && publish->get_phase() != PublishPhase::kFinished) {
      entry->set_load_check(publish->get_load(), convert_staged_version(response->staged_version));
    } else {
      entry->clear_load_check();
    }
    if (entry->revalidate(*map)) fetch->result = entry->version;
  } else if (!probes_load) {
    // No lease covers lsn during a very slow fetch. The waiters then fetch again at a newer position.
    const bool is_outdated = response.has_error(ErrorCode::kSnapshotTooOld) && lsn < sequencer_.get_visible_lsn();
    if (!is_outdated) fetch->result = response.get_error();
  }
  fetch->is_done = true;
  for (const LockOwnerPointer& waiter : fetch->waiters) waiter->notify();
}

Task<> RowFetcher::read_greatest_key(MapStatePointer map) {
  const Lsn lsn = sequencer_.get_visible_lsn();
  const ReadPosition position{lsn, std::max(map->get_recent_versions().get_base_lsn(lsn), map->get_created_lsn())};
  for (std::optional<KeyRange> range = KeyRange{}; range;) {
    Result<RangeReadResult> response =
        co_await page_client_.read_range({map->get_id(), *std::move(range), position, Direction::kBackward, 1});
    if (!response) {
      co_await sleep_for(kGreatestKeyRetryDelay);
      break;
    }
    range = response->rows.empty() ? std::move(response->remaining) : std::nullopt;
    if (!range) map->get_recent_versions().set_greatest_key(response->rows.empty() ? "" : response->rows[0].key, lsn);
  }
  map->end_greatest_key_read();
}

}  // namespace sidedb
