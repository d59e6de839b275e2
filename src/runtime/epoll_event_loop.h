// The event loop of SystemEnvironment. Internal to this library. journal/transaction-path.md says why it calls epoll
// itself.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "runtime/disk_read_queue.h"

namespace sidedb {

class EpollEventLoop final : public EventLoop {
 public:
  explicit EpollEventLoop(Environment& environment);

  // Returns after stop().
  void run();
  // Thread-safe.
  void stop();

  void post(Callback callback) override;
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  // Most timers are timeouts that get cancelled. The kernel timer stays armed, which saves a system call for each.
  void cancel_timer(TimerId timer) override { timers_.erase(timer); }

  // As epoll_ctl(), edge-triggered. The events go to watcher, unless it is null. Returns false and sets errno on
  // failure.
  bool change_watch(int operation, const FileDescriptor& descriptor, uint32_t events, WatchedDescriptor* watcher) const;

  DiskReadQueue& get_disk_read_queue() { return disk_read_queue_ ? *disk_read_queue_ : disk_read_queue_.emplace(); }
  // Call it before destroy_coroutines(), which frees the buffers of pending reads.
  void stop_disk_reads() { disk_read_queue_.reset(); }

 private:
  void poll_descriptors();
  // Returns false if another thread has posted a callback. Otherwise the next such call wakes the loop.
  bool prepare_to_sleep();
  void take_remote_callbacks();
  void run_expired_timers(TimePoint now);

  const FileDescriptor epoll_;
  const FileDescriptor wakeup_event_;
  const FileDescriptor kernel_timer_;
  TimePoint armed_deadline_;  // of kernel_timer_
  uint64_t last_timer_number_ = 0;
  std::map<TimerId, Callback> timers_;
  std::vector<Callback> ready_callbacks_;
  std::optional<DiskReadQueue> disk_read_queue_;

  // What other threads write.
  alignas(64) std::mutex mutex_;
  std::vector<Callback> remote_callbacks_;
  std::atomic<bool> has_remote_callbacks_ = false;
  std::atomic<bool> needs_wakeup_ = false;
  std::atomic<bool> is_stopped_ = false;
};

inline EpollEventLoop& get_current_epoll_loop() { return static_cast<EpollEventLoop&>(get_current_loop()); }

}  // namespace sidedb
