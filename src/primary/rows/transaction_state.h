// The state of a session that row access reads and updates. It belongs to the session's event loop.
#pragma once

#include "primary/rows/cache_entry.h"
#include "primary/rows/write_set.h"

namespace sidedb {

struct TransactionState {
  // A request for a row lock, granted or waiting. The session keeps map alive; the lock pins entry.
  struct LockRequest {
    MapState* map = nullptr;
    CacheEntry* entry = nullptr;
    std::optional<RowLockMode> previous_mode;  // set if the request raises the mode of an earlier one
  };

  LockOwnerPointer owner;
  std::vector<LockRequest> row_locks;
  // Publishes that may count the transaction as a holder because of a lock that it has released early.
  std::vector<std::shared_ptr<StagedPublish>> publishes;
  WriteSetPointer writes;  // null before the first write
  bool has_read_pages = false;
  // What the session has read or committed, in any transaction, depends on the log only up to here.
  Lsn observed_lsn;
  Lsn insertion_lsn;  // the greatest CacheEntry::insertion_lsn of the rows that the session has locked

  void observe_lsn(Lsn lsn) { observed_lsn = std::max(observed_lsn, lsn); }
  RecentVersion* find_write(MapId map, std::string_view key) const {
    return writes ? writes->find_write(map, key) : nullptr;
  }
};

}  // namespace sidedb
