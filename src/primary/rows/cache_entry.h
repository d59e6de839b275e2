// One key in the row cache: its newest version, its lock, its pending miss, and what a staged load holds for it.
// Keeping them together lets one short critical section decide each access.
#pragma once

#include <boost/intrusive/list_hook.hpp>

#include "primary/locks/row_lock.h"
#include "primary/rows/map_state.h"

namespace sidedb {

// A page-server read that fills an entry. All misses of the key share it.
struct RowFetch {
  std::vector<LockOwnerPointer> waiters;  // guarded by the entry's mutex
  // Written once, before is_done. nullopt means that the waiters must look the key up again.
  Result<std::optional<VisibleVersion>> result = std::nullopt;
  std::atomic<bool> is_done = false;
};

// Guarded by the mutex of its cache shard; map, key and hash are constant.
struct CacheEntry : boost::intrusive::list_base_hook<> {
  static constexpr uint8_t kMaximumFrequency = 15;

  CacheEntry* next_in_bucket = nullptr;
  uint64_t hash = 0;
  std::string key;
  MapId map;

  // version is the winner at valid_lsn, and no transaction has written the key since, apart from lock's writer.
  VisibleVersion version;
  Lsn valid_lsn;      // zero if version is not set
  Lsn insertion_lsn;  // if version has a row, the key has had one ever since this position
  std::shared_ptr<RowFetch> fetch;

  // The load with this seal was searched for the key; staged_row is its row, if is_in_load. A load that replaces its
  // table has every key: those that are not in its input have a null row.
  Lsn checked_seal_lsn;
  RowPointer staged_row;
  bool is_in_load = false;

  RowLock lock;

  // For eviction.
  uint8_t frequency = 0;
  bool is_protected = false;
  bool is_counted_as_pinned = false;
  uint32_t charged_bytes = 0;
  TransactionId last_reader;

  bool is_pinned() const { return lock.is_held() || fetch; }
  // Takes effect when the entry's guard is destroyed.
  void evict_unless_pinned() {
    if (!is_pinned()) valid_lsn = Lsn();
  }
  bool is_checked_against(const OpenLoad& load) const { return checked_seal_lsn == load.seal_lsn; }
  // Counts one access per transaction.
  void record_access(TransactionId transaction);

  // Returns whether version is the newest. This first applies the loads that were published since, as far as the entry
  // was checked against them or their key filters exclude it.
  bool revalidate(const MapState& map_state);
  // For the version that directly follows the entry's.
  void advance_version(VisibleVersion next_version);
  // Ignored if the entry already reflects a later position than lsn.
  void set_version(VisibleVersion new_version, Lsn lsn);
  // loaded_row is nullopt if the load does not have the key.
  void set_load_check(const OpenLoad& load, std::optional<RowPointer> loaded_row);
  void clear_load_check();
  // The key's row if load, against which the entry is checked and which has the key, were published now.
  RowPointer compute_published_row(const OpenLoad& load) const;
};

}  // namespace sidedb
