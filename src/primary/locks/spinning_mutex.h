// A mutex for critical sections of about a microsecond. std::mutex puts a contending thread to sleep at once, which
// costs both threads a system call and the waiter far more time than the section takes.
#pragma once

#include <immintrin.h>

#include <atomic>
#include <mutex>

namespace sidedb {

class SpinningMutex {
 public:
  void lock() {
    for (int spin_count = 0; is_locked_.load(std::memory_order_relaxed) || !mutex_.try_lock(); ++spin_count) {
      if (spin_count == kMaximumSpinCount) {
        mutex_.lock();  // the holder has probably been preempted
        break;
      }
      _mm_pause();
    }
    is_locked_.store(true, std::memory_order_relaxed);
  }

  void unlock() {
    is_locked_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr int kMaximumSpinCount = 1000;

  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // lets a waiter spin without writing to the cache line
};

}  // namespace sidedb
