// Reads the parts of a transaction (catalog/transaction_part.h) as slices of whole mutations, so that a log node's
// memory does not depend on the size of a transaction. Thread-safe.
#pragma once

#include "catalog/transaction_part.h"
#include "log_node/record_scanner.h"

namespace sidedb {

class TransactionSlicer {
 public:
  using SlicePointer = std::shared_ptr<const TransactionSlice>;

  TransactionSlicer(RecordScanner& scanner, const Settings& settings);

  // The unfiltered mutations from cursor on. kLogTruncated if the log lacks them. transaction must be committed.
  Task<Result<SlicePointer>> read_slice(LargeTransaction transaction, SliceCursor cursor);

 private:
  struct CachedSlice {
    SliceCursor cursor;
    Lsn start_lsn;  // of its transaction
    SlicePointer slice;
  };

  Task<Result<TransactionSlice>> build_slice(LargeTransaction transaction, SliceCursor cursor);

  RecordScanner& scanner_;
  const uint64_t slice_bytes_;
  // Readers reach a transaction together. They wait for one read of each slice and share it.
  Semaphore read_mutex_{1};
  std::deque<CachedSlice> cached_slices_;  // oldest first
  uint64_t cached_bytes_ = 0;
  // Where the record of each part that a scan has passed starts, by its transaction's start_lsn and its offset. The
  // parts of concurrent transactions alternate, so each would otherwise cost a read of them all.
  std::map<std::pair<Lsn, uint64_t>, Lsn> part_lsns_;
};

}  // namespace sidedb
