// Decides which scan batches read the disk next. See journal/night-scan-reads.md.
#pragma once

#include <map>

#include "runtime/synchronization.h"

namespace sidedb {

// A batch with few bytes to read overtakes the larger ones that arrived shortly before it. So a narrow query does not
// wait for the reads of wide ones, and more wide queries gather to share each read. Belongs to one event loop.
class DiskSlotQueue {
 public:
  // A batch is ordered as if it had arrived later by the time that its bytes take at this rate.
  static constexpr double kAgeingBytesPerSecond = 1 << 20;

  // Returns its slot when it is destroyed. It must not outlive the queue.
  struct Releaser {
    void operator()(DiskSlotQueue* queue) const { queue->release_slot(); }
  };
  using Slot = std::unique_ptr<DiskSlotQueue, Releaser>;

  explicit DiskSlotQueue(size_t slot_count) : free_slot_count_(slot_count) {}

  Task<Slot> acquire_slot(uint64_t read_bytes) {
    if (free_slot_count_ > 0) {
      --free_slot_count_;
    } else {
      const std::chrono::duration<double> delay(static_cast<double>(read_bytes) / kAgeingBytesPerSecond);
      const Future<> granted;
      waiters_.emplace(get_monotonic_time() + std::chrono::duration_cast<Duration>(delay), granted);
      co_await granted;
    }
    co_return Slot(this);
  }

  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  void release_slot() {
    if (waiters_.empty()) {
      ++free_slot_count_;
    } else {
      waiters_.extract(waiters_.begin()).mapped().set_value({});
    }
  }

  size_t free_slot_count_;
  std::multimap<TimePoint, Future<>> waiters_;
};

}  // namespace sidedb
