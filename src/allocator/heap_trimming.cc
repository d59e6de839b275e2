#include "allocator/heap_trimming.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

#include "allocator/huge_page_heap.h"
#include "runtime/memory_pressure.h"

namespace sidedb {
namespace {

constexpr std::chrono::milliseconds kMinimumCheckInterval(20);
constexpr std::chrono::milliseconds kMaximumCheckInterval(1000);
// The next check is due when a process that grows at this rate would reach the threshold.
constexpr uint64_t kGrowthBytesPerMillisecond = uint64_t{1} << 20;

void trim_heap(uint64_t threshold_bytes) {
  pthread_setname_np(pthread_self(), "heap-trim");
  for (;;) {
    const uint64_t free_bytes = threshold_bytes - std::min(threshold_bytes, read_anonymous_resident_bytes());
    if (free_bytes == 0) release_free_heap_pages();
    std::this_thread::sleep_for(std::clamp(std::chrono::milliseconds(free_bytes / kGrowthBytesPerMillisecond),
                                           kMinimumCheckInterval, kMaximumCheckInterval));
  }
}

}  // namespace

void start_heap_trimming(uint64_t limit_bytes) {
  std::thread(trim_heap, compute_pressure_threshold(limit_bytes)).detach();
}

}  // namespace sidedb
