// Fills cache entries from recent versions and page servers.
#pragma once

#include "page_client/page_client.h"
#include "primary/rows/range_access.h"
#include "primary/rows/row_cache.h"
#include "primary/rows/table_preloader.h"
#include "primary/sequencer.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class RowFetcher {
 public:
  RowFetcher(Sequencer& sequencer, RowCache& cache, RangeAccess& ranges, TablePreloader& preloader,
             PageClient& page_client)
      : sequencer_(sequencer), cache_(cache), ranges_(ranges), preloader_(preloader), page_client_(page_client) {}

  // The next three are called with the entry's guard.

  // Returns whether the entry has the newest version, after filling it if no page server is needed for that.
  bool resolve_locally(MapState& map, CacheEntry& entry);
  // Returns whether the entry says what load holds for its key, after setting that if no page server is needed.
  static bool check_load_locally(const LoadFootprint& footprint, CacheEntry& entry);
  // Returns the entry's fetch, which is started if there is none. It also checks the key against the map's staged
  // publish. waiter, unless it is null, is notified at its end.
  std::shared_ptr<RowFetch> join_fetch(MapState& map, CacheEntry& entry, const LockOwnerPointer& waiter);

  static Task<Result<std::optional<VisibleVersion>>> wait_for_fetch(std::shared_ptr<RowFetch> fetch, LockOwner& waiter);
  // The fetches that this loop has started and that have not ended.
  size_t get_pending_fetch_count() const { return pending_fetch_count_; }

  // Reads key from a page server without caching it. No version of key is in (base_lsn, snapshot].
  Task<Result<VisibleVersion>> read_stored_version(MapId map, std::string key, Lsn snapshot, Lsn base_lsn);

 private:
  // has_version: the entry has the newest version with its exact stamp, so only a load needs to be read.
  Task<> run_fetch(MapStatePointer map, CacheEntry* pinned_entry, bool has_version);
  Task<> read_greatest_key(MapStatePointer map);

  Sequencer& sequencer_;
  RowCache& cache_;
  RangeAccess& ranges_;
  TablePreloader& preloader_;
  PageClient& page_client_;
  size_t pending_fetch_count_ = 0;
};

// The argument of CacheEntry::set_load_check() for a page server's answer.
std::optional<RowPointer> convert_staged_version(const std::optional<RowVersion>& version);

// RecentVersions::find_version(), which also finds the absence of key while page servers have nothing of map.
RecentLookup find_local_version(MapState& map, std::string_view key, Lsn snapshot);

}  // namespace sidedb
