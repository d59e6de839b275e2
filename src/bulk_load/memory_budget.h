// How a loader divides Settings::memory_bytes. Drivers size tasks by the same numbers.
#pragma once

#include <algorithm>

#include "common/settings.h"

namespace sidedb {

// The memory that sorting takes per entry, beside the entry's own bytes.
constexpr uint64_t kSortBytesPerEntry = 24;
// A map task holds its text, its entries and their compressed blocks.
constexpr uint64_t kMapBytesPerInputByte = 3;

// The tasks of one load that a loader gets at a time. Its threads stay busy while some of them wait for the network.
inline uint64_t count_task_slots(const Settings& settings) { return settings.thread_count * 3 / 2 + 1; }

struct MemoryBudget {
  explicit MemoryBudget(const Settings& settings)
      : shuffle_bytes(settings.memory_bytes / 8 * 3),
        working_bytes(settings.memory_bytes / 2),
        queue_bytes(settings.memory_bytes / 8),
        task_bytes(working_bytes / std::max<uint64_t>(settings.thread_count, 1)) {}

  // A build task holds its entries, and the segment that it builds from them.
  static uint64_t get_build_bytes(uint64_t sort_bytes) { return sort_bytes / 3 * 4; }
  uint64_t get_maximum_sort_bytes() const { return working_bytes / 4 * 3; }
  uint64_t get_thread_sort_bytes() const { return task_bytes / 4 * 3; }

  // These leave each thread a task. The partition size has a margin for sampling error.
  uint64_t get_split_bytes() const { return task_bytes / (kMapBytesPerInputByte + 1); }
  uint64_t get_partition_bytes() const { return task_bytes / 5 * 3; }
  // Each thread then has memory for a task that it builds, one that is being fetched, and segments that are uploaded.
  uint64_t get_pipelined_partition_bytes() const { return task_bytes / 4; }
  // A map task spills its entries whenever they reach this size. The maximum keeps a block within one message.
  uint64_t get_map_buffer_bytes() const { return std::clamp<uint64_t>(task_bytes / 3, 1 << 20, 256 << 20); }

  uint64_t shuffle_bytes;  // map outputs beyond it are spilled
  uint64_t working_bytes;  // shared by the running tasks
  uint64_t queue_bytes;    // the requests of the tasks that wait for working_bytes
  uint64_t task_bytes;     // one thread's share of working_bytes
};

}  // namespace sidedb
