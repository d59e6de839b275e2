// The threads of one event loop: the one that runs it, those that were detached from it inside a DetachableSection, and
// spare ones. Internal to this library.
#pragma once

#include <sched.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <string>

#include "runtime/detachable_section.h"
#include "runtime/environment.h"

namespace sidedb {

// Called by a thread before it exits or idles. The allocator sets it, to free the thread's cached blocks and pages.
inline constinit void (*release_thread_cache)() = nullptr;

// Exactly one thread at a time owns the loop, and only the owner uses the loop's state. Thread-safe.
class LoopThreads {
 public:
  // Each thread has about 1.5 MiB of heap pages of its own. A loop can have kReservedThreadCount threads, and more
  // while all loops together have fewer than kMaximumThreadCount.
  static constexpr size_t kReservedThreadCount = 4;
  static constexpr size_t kMaximumThreadCount = 96;

  // run_loop returns when the loop has stopped, or when take_handover_request() is true.
  LoopThreads(EventLoop& loop, std::string name, Priority priority, std::function<void()> run_loop);

  // The body of every thread. It returns after stop(), or when the thread has long been a spare one.
  void run_thread();
  // Returns once every thread has left the loop. The loop has been told to stop, and the monitor has ended.
  void stop();

  LoopActivity& get_activity() { return activity_; }
  // For the owner, which then takes part in time slices, as do all later owners.
  void enable_sections();
  // For the owner, after a background callback: whether a detached thread is due to get the loop back.
  bool take_handover_request();

  // Shortens the time slices for a while. The evidence must be CPU time: on a busy machine short work overruns a slice
  // too, and would do so more often in shorter ones.
  void report_long_work() { has_long_work_.store(true, std::memory_order_relaxed); }
  bool take_long_work_report() { return has_long_work_.exchange(false, std::memory_order_relaxed); }

  // For the monitor. If section is still open, gives the loop to another thread and confines the previous owner to
  // half of the monitor's cores, so that any number of computations leave the other half to the loops.
  // At the limit of threads, only a thread whose section has ended can take the loop. Without one, nothing happens.
  void detach_owner(uint64_t section);
  // For a detached thread. Blocks until it owns the loop again.
  void wait_for_loop();

 private:
  struct Thread {
    pid_t id = 0;
    clockid_t cpu_clock = 0;
    Duration cpu_time_at_detach{};
    std::binary_semaphore confined{0};  // detach_owner() has finished with the thread
    std::binary_semaphore granted{0};   // the thread owns the loop again
  };
  static inline thread_local std::shared_ptr<Thread> current_thread;

  // Requires mutex_.
  bool may_start_thread() const;
  // thread_count_ already includes the thread. A process at its limit of threads continues without it.
  void start_thread();
  // Gives the calling thread the priority and cores of an owner.
  void restore_scheduling();
  // To the first waiting thread, or to none. Requires mutex_.
  void pass_loop();

  LoopActivity activity_;
  EventLoop& loop_;
  const std::string name_;
  const Priority priority_;
  const std::function<void()> run_loop_;
  bool is_handover_requested_ = false;

  alignas(64) std::atomic<bool> has_long_work_ = false;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::shared_ptr<Thread> owner_;                        // null while the loop waits for a thread
  std::deque<std::shared_ptr<Thread>> waiting_threads_;  // whose sections have ended
  size_t thread_count_ = 1;
  size_t spare_thread_count_ = 0;
  bool has_sections_ = false;
  bool is_stopped_ = false;
  std::optional<cpu_set_t> owner_cores_;  // set by the first detach_owner()
};

}  // namespace sidedb
