// Synchronization between coroutines. All classes are thread-safe, and waiters resume on their own loops.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "common/ids.h"
#include "runtime/future.h"

namespace sidedb {

// An LSN that only grows, and that coroutines can wait for.
class LsnWatermark {
 public:
  Lsn get_lsn() const { return lsn_.load(std::memory_order_acquire); }
  // Does nothing if lsn is not greater than the current value.
  void advance_to(Lsn lsn);
  // Returns false if the watermark is still below lsn after timeout.
  Task<bool> wait_until(Lsn lsn, Duration timeout);

 private:
  std::atomic<Lsn> lsn_;
  std::mutex mutex_;
  uint64_t next_waiter_id_ = 0;
  std::map<std::pair<Lsn, uint64_t>, Future<>> waiters_;
};

// Wakes one background coroutine. A notification without a waiter is kept for the next wait.
class Notifier {
 public:
  struct Awaiter : std::suspend_always {
    Notifier& notifier;
    bool await_suspend(std::coroutine_handle<> handle) const;
    // Consumes the notification, if there is one.
    bool await_resume() const;
  };

  void notify();
  // Returns true after a notification, false after timeout.
  Task<bool> wait_for(Duration timeout);
  Awaiter wait_without_timeout() { return {{}, *this}; }

 private:
  void resume_waiter();  // requires mutex_

  std::mutex mutex_;
  bool is_notified_ = false;
  std::coroutine_handle<> waiter_;
  EventLoop* waiter_loop_ = nullptr;
};

// A first-come, first-served counting semaphore. With capacity 1 it is a mutex that may be held across suspensions.
class Semaphore {
 public:
  // Returns its units when it is destroyed. It must not outlive the semaphore.
  struct Releaser {
    uint64_t units = 0;
    void operator()(Semaphore* semaphore) const { semaphore->release(units); }
  };
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  // units is clamped to the capacity.
  Task<Permit> acquire(uint64_t units = 1);
  size_t get_waiter_count() const;

 private:
  void release(uint64_t units);

  const uint64_t capacity_;
  mutable std::mutex mutex_;
  uint64_t available_;
  std::deque<std::pair<uint64_t, Future<>>> waiters_;
};

}  // namespace sidedb
