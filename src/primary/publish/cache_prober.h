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

  // Checks cached keys against the load's key filters, which reads no disk, and then fetches the load's rows for the
  // most frequently used of the others. It ends early if a probe fails, or after timeout. The rest become misses at the
  // publish.
  Task<> probe_cached_keys(Duration timeout);
  // In kTracking: registers the transactions that locked a key of the load before that phase.
  Task<Status> register_earlier_holders();

 private:
  using CachedKey = std::pair<MapId, std::string>;

  Task<> probe_key_filters(TimePoint deadline);
  MapState* find_table(MapId map) const;
  // Appends the keys of one cache shard for which needs_probe() is true, in no particular order.
  void collect_keys(size_t shard_index, absl::FunctionRef<bool(MapState&, CacheEntry&)> needs_probe,
                    std::vector<CachedKey>& keys);
  // Sends keys in bulk requests, which no transaction waits for. Returns false after a failure or at deadline.
  Task<bool> probe_in_bulk(std::vector<CachedKey> keys, bool reads_pages, TimePoint deadline);
  std::vector<ProbeLoad> build_requests(std::vector<CachedKey> keys, bool reads_pages) const;
  void store_results(const ProbeLoad& request, const ProbeLoad::Response& results);
  // Probes keys as misses do. A transaction that locks one of them shares its probe.
  Task<Status> probe_as_misses(std::vector<CachedKey> keys);

  SharedState& shared_;
  LoopState& loop_;
  StagedPublish& publish_;
  const std::vector<MapStatePointer> tables_;
  const LockOwnerPointer owner_;
  // Some of the keys that the key filters do not exclude, by access frequency.
  std::array<std::vector<CachedKey>, CacheEntry::kMaximumFrequency + 1> loaded_keys_;
};

}  // namespace sidedb
