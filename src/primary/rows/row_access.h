// Reads and locks single keys for transactions. Only the rows of committed tables are cached.
#pragma once

#include "primary/locks/wait_graph.h"
#include "primary/metrics.h"
#include "primary/rows/row_fetcher.h"
#include "primary/rows/transaction_state.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node. The results exclude the transaction's own writes, and the
// caller records their visibility in TransactionState::observed_lsn.
class RowAccess {
 public:
  RowAccess(Sequencer& sequencer, RowCache& cache, WaitGraph& wait_graph, RowFetcher& fetcher, LoopMetrics& metrics)
      : sequencer_(sequencer), cache_(cache), wait_graph_(wait_graph), fetcher_(fetcher), metrics_(metrics) {}

  Task<Result<VisibleVersion>> read_version(TransactionState& transaction, MapState& map, std::string_view key,
                                            Lsn snapshot);
  void prefetch_version(TransactionState& transaction, MapState& map, std::string_view key);
  // Locks key and returns its newest version, whose row no publish or transaction can then change; under kKeyShare,
  // only its keys are protected. For an index the version is empty.
  Task<Result<VisibleVersion>> lock_version(TransactionState& transaction, MapState& map, std::string_view key,
                                            LockWaitPolicy policy, RowLockMode mode);
  // Precedes the search for the children of the row at key, which the transaction has locked and deleted or re-keyed.
  void record_removal(TransactionState& transaction, MapState& map, std::string_view key);
  // Undoes the lock requests after the first kept_count. If the transaction has committed, its writes replace the
  // cached versions. Rows that it inserted into a table that nobody reads are not cached.
  void release_locks_after(TransactionState& transaction, size_t kept_count);
  // The same for all requests, at the end of the transaction.
  void release_locks(TransactionState& transaction);
  // Whether record_removal() was called for key by another transaction that still holds its lock.
  bool is_row_being_removed(const TransactionState& transaction, MapId map, std::string_view key);

 private:
  // The outcome of one critical section on an entry. At most one field is set.
  struct Attempt {
    std::optional<VisibleVersion> version;
    std::shared_ptr<RowFetch> fetch;
  };

  // If neither field is set, the cache cannot serve snapshot.
  Attempt try_read(TransactionState& transaction, MapState& map, std::string_view key, Lsn snapshot);
  // The transaction holds the entry's lock. If neither field is set, a publish delays it.
  Attempt try_read_locked(TransactionState& transaction, MapState& map, CacheEntry& entry);
  std::shared_ptr<RowFetch> join_fetch(TransactionState& transaction, MapState& map, CacheEntry& entry,
                                       const LockOwnerPointer& waiter);
  // Waits for the transaction's last row lock, and withdraws the request if that fails.
  Task<Status> wait_for_row_lock(TransactionState& transaction, RowLockMode mode);
  Task<Result<VisibleVersion>> read_uncached(TransactionState& transaction, MapState& map, std::string_view key,
                                             Lsn snapshot);

  Sequencer& sequencer_;
  RowCache& cache_;
  WaitGraph& wait_graph_;
  RowFetcher& fetcher_;
  LoopMetrics& metrics_;
};

}  // namespace sidedb
