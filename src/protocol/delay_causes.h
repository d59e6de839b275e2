// The causes by which a primary divides the time of its slow transactions. They name its metrics, which the benchmark
// reads.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace sidedb {

enum class DelayCause : uint8_t {
  kExecution,  // running, or ready to run: in its event loop's queue or waiting for a CPU
  kClient,     // between a reply and the next statement
  kMiss,       // a read from a page server
  kLog,        // durability, the confirmation of a read, or a backlog of the log
  kPublish,
  kTableLock,  // also advisory locks
  // A row lock, by the cause that delayed its holder when the wait began.
  kLockExecution,
  kLockClient,
  kLockMiss,
  kLockLog,
  kLockPublish,
  kLockLock,
};

// Indexed by DelayCause.
constexpr auto kDelayCauseNames =
    std::to_array<std::string_view>({"execution", "client", "miss", "log", "publish", "table_lock", "lock_execution",
                                     "lock_client", "lock_miss", "lock_log", "lock_publish", "lock_lock"});
constexpr size_t kDelayCauseCount = kDelayCauseNames.size();

}  // namespace sidedb
