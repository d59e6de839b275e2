// Asks page servers what a staged load holds for the keys in the row cache.
#pragma once

#include "primary/engine_state.h"

namespace sidedb {

// Belongs to the maintenance loop, for one publish. Its work depends on the cache's size, not on the load's.
class CacheProber {
 public:
  // tables are those of the load and the guarded maps, and publish is staged in them.
  CacheProber(SharedState& shared, LoopState& loop, StagedPublish& publish, std::vector<MapStatePointer> tables,
              LockOwnerPointer owner)
      : shared_(shared), loop_(loop), publish_(publish), tables_(std::move(tables)), owner_(std::move(owner)) {}

  // Finds the cached keys that the load may have, and fetches its rows for the most frequently used. Unless the primary
  // has the load's key filters, page servers check the keys that transactions have read repeatedly, and some of the
  // others. It ends early if a probe fails, or after timeout.
  Task<> probe_cached_keys(Duration timeout);
  // False if restore_unchecked_entries() has work.
  bool has_checked_all_keys() const { return has_checked_all_keys_; }
  // In kTracking: registers the transactions that locked a key of the load before that phase.
  Task<Status> register_earlier_holders();

 private:
  using CachedKey = std::pair<MapId, std::string>;

  struct LoadedKey {
    CachedKey key;
    TransactionId last_reader;  // when the key passed the filter
  };

  // These two fill loaded_keys_: with the page servers' key filters, or with the primary's.
  Task<> probe_key_filters(Duration timeout);
  Task<> find_loaded_keys(TimePoint deadline);
  void add_loaded_key(const CacheEntry& entry);
  // Empties loaded_keys_. The keys whose rows are most useful come last.
  std::vector<CachedKey> rank_loaded_keys();
  MapState* find_table(MapId map) const;
  // Appends the keys of one cache shard's pinned entries for which needs_probe() is true, in no particular order.
  void collect_keys(size_t shard_index, absl::FunctionRef<bool(MapState&, CacheEntry&)> needs_probe,
                    std::vector<CachedKey>& keys);
  // Fetches rows in bulk requests, which no transaction waits for. Returns false after a failure or at deadline.
  Task<bool> fetch_rows(std::vector<CachedKey> keys, TimePoint deadline);
  std::vector<ProbeLoad> build_requests(std::vector<CachedKey> keys) const;
  void store_results(const ProbeLoad& request, const ProbeLoad::Response& results);
  // Probes keys as misses do. A transaction that locks one of them shares its probe.
  Task<Status> probe_as_misses(std::vector<CachedKey> keys);

  SharedState& shared_;
  LoopState& loop_;
  StagedPublish& publish_;
  const std::vector<MapStatePointer> tables_;
  const LockOwnerPointer owner_;
  bool has_checked_all_keys_ = false;
  // Some of the keys that the key filters do not exclude, by access frequency.
  std::array<std::vector<LoadedKey>, CacheEntry::kMaximumFrequency + 1> loaded_keys_;
};

// After publish has succeeded at publish_lsn: makes the entries valid again that were not checked before, if the page
// servers' key filters exclude their keys. Until then they are misses. Runs on the maintenance loop.
Task<> restore_unchecked_entries(SharedState& shared, LoopState& loop, std::shared_ptr<const StagedPublish> publish,
                                 Lsn publish_lsn, std::vector<MapStatePointer> tables);

}  // namespace sidedb
