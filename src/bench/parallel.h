// Runs the benchmark's own computations, such as generating rows, on all cores.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "common/result.h"

namespace sidedb {

inline size_t count_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

// Calls run_part(part_index) for each part, on up to thread_count threads. Returns the first error, and starts no part
// after it.
template <typename Function>
Status run_in_parallel(size_t part_count, Function run_part, size_t thread_count = count_cores()) {
  std::atomic<size_t> next_part = 0;
  std::mutex mutex;
  Status status = Ok{};
  {
    std::vector<std::jthread> threads(std::min(part_count, thread_count));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t part = next_part++; part < part_count; part = next_part++) {
          const Status part_status = run_part(part);
          if (part_status) continue;
          next_part = part_count;
          const std::scoped_lock lock(mutex);
          if (status) status = part_status;
        }
      });
    }
  }
  return status;
}

}  // namespace sidedb
