// A mutex for critical sections of about a microsecond. std::mutex puts a contending thread to sleep at once, which
// costs both threads a system call and the waiter far more time than the section takes. Waiters poll, so unlock() is a
// plain store, which does not wait for the cache misses of the section's writes.
#pragma once

#include <immintrin.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

namespace sidedb {

class SpinningMutex {
 public:
  void lock() {
    while (is_locked_.exchange(true, std::memory_order_acquire)) [[unlikely]]
      wait_until_unlocked();
  }

  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  static constexpr int kMaximumSpinCount = 1000;
  static constexpr std::chrono::microseconds kPollInterval{20};

  [[gnu::noinline]] void wait_until_unlocked() const {
    for (int spin_count = 0; is_locked_.load(std::memory_order_relaxed); ++spin_count) {
      if (spin_count < kMaximumSpinCount) {
        _mm_pause();
      } else {
        std::this_thread::sleep_for(kPollInterval);  // the holder has probably been preempted
      }
    }
  }

  std::atomic<bool> is_locked_ = false;
};

}  // namespace sidedb
