// Serves the reads of transactions. Cached rows are read on the calling loop; the others in parallel on a pool that
// bulk work never uses.
#pragma once

#include "page_server/messages.h"
#include "page_server/prepared_loads.h"
#include "page_server/read_snapshot.h"

namespace sidedb {

// Belongs to the foreground loop.
class RowService {
 public:
  RowService(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool)
      : store_(store), prepared_loads_(prepared_loads), pool_(pool) {}

  Task<Result<std::vector<RowReadResult>>> read_rows(ReadRows request);
  Task<Result<RangeReadResult>> read_range(ReadRange request);

  // Thread-safe.
  uint64_t get_row_read_count() const { return row_read_count_; }

 private:
  Status check_queue_length() const;
  // Fills result from memory and returns true, or returns false if the read needs the disk.
  Result<bool> read_from_memory(const ReadSnapshot& snapshot, const RowRead& read, RowReadResult& result) const;
  // Blocks.
  Result<RowReadResult> read_from_disk(const ReadSnapshot& snapshot, const RowRead& read) const;

  ReplicaStore& store_;
  const PreparedLoads& prepared_loads_;
  Executor& pool_;
  uint64_t queued_read_count_ = 0;
  std::atomic<uint64_t> row_read_count_ = 0;
};

}  // namespace sidedb
