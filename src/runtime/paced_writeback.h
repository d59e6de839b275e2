// Puts the buffered writes of a library on the disk's schedule. Left to itself, the kernel writes gigabytes of dirty
// pages at once, and the log's syncs wait behind them. See journal/disturbances.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include "common/result.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {

// The flags of sync_file_range().
constexpr unsigned kWriteBackAndWait = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;

// Thread-safe, also on threads that are no Executor.
class PacedWriteback {
 public:
  // The writes count as work of the class of the calling thread's job. Outside a gated pool, nothing is paced.
  PacedWriteback() = default;

  // Calls write, which writes size_bytes at offset of the file at path. While the disk has a budget, it then waits
  // until those bytes are on the disk, though not durably. Otherwise they stay in the page cache.
  Status run_write(const std::string& path, uint64_t offset, uint64_t size_bytes,
                   absl::FunctionRef<Status()> write) const;

 private:
  BulkClassState* const state_ = get_current_class_state();
  Executor* const executor_ = Executor::current;
};

}  // namespace sidedb
