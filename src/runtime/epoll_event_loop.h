// The event loop of SystemEnvironment. Internal to this library. journal/transaction-path.md says why it calls epoll
// itself.
#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <vector>

#include "runtime/busy_polling.h"
#include "runtime/disk_read_queue.h"
#include "runtime/loop_monitor.h"

namespace sidedb {

class EpollEventLoop final : public EventLoop {
 public:
  // start_monitor returns the environment's monitor, whose thread is then running.
  EpollEventLoop(Environment& environment, std::string_view name, Priority priority,
                 std::function<LoopMonitor&()> start_monitor);

  // The body of the loop's first thread, which must be started.
  void run() { threads_.run_thread(); }
  // For another thread, after the monitor has ended. Returns once no thread runs the loop.
  void stop();

  void post(Callback callback) override;
  void post_background(Callback callback) override;
  void enable_time_slices() override;
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  // Most timers are timeouts that get cancelled. The kernel timer stays armed, which saves a system call for each.
  void cancel_timer(TimerId timer) override { timers_.erase(timer); }

  // As epoll_ctl(), edge-triggered. The events go to watcher, unless it is null. Returns false and sets errno on
  // failure.
  bool change_watch(int operation, const FileDescriptor& descriptor, uint32_t events, WatchedDescriptor* watcher) const;

  DiskReadQueue& get_disk_read_queue() { return disk_read_queue_ ? *disk_read_queue_ : disk_read_queue_.emplace(); }
  // Call it before destroy_coroutines(), which frees the buffers of pending reads.
  void stop_disk_reads() { disk_read_queue_.reset(); }
  // A thread for the loop's lookups of host names.
  struct Resolver {
    Executor& thread;
    std::string host;          // of the last lookup
    size_t pending_count = 0;  // the caller of get_resolver() maintains it
  };
  // The lookups of one host share a thread, so a name whose lookups time out delays no other.
  Resolver& get_resolver(const std::string& host);

 private:
  // Returns after stop(), or when a detached thread is due to get the loop back.
  void run_until_handover();
  void run_callback(Callback callback);
  void run_taken_callbacks();
  void run_background_callback();
  void poll_descriptors();
  // Polls without sleeping, as long as polling_policy_ allows. Returns true if there is work.
  bool poll_until_event();
  // Returns true if a descriptor had an event.
  bool collect_events(bool sleeps);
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
  // The callbacks of the current iteration. If one of them is detached, the next thread runs the remaining ones.
  std::vector<Callback> taken_callbacks_;
  size_t next_taken_index_ = 0;
  std::deque<Callback> background_callbacks_;
  TimePoint background_deadline_;   // after it, a background callback runs although others are ready
  Duration background_cpu_time_{};  // since background_callbacks_ was last empty
  LoopThreads threads_;
  LoopActivity& activity_ = threads_.get_activity();
  const std::function<LoopMonitor&()> start_monitor_;
  std::optional<PollingPolicy> polling_policy_;
  LoopMonitor* monitor_ = nullptr;  // null without time slices
  std::optional<DiskReadQueue> disk_read_queue_;
  std::list<Resolver> resolvers_;

  // What other threads write.
  alignas(64) std::mutex mutex_;
  std::vector<Callback> remote_callbacks_;
  std::atomic<bool> has_remote_callbacks_ = false;
  std::atomic<bool> needs_wakeup_ = false;
  std::atomic<bool> is_stopped_ = false;
};

inline EpollEventLoop& get_current_epoll_loop() { return static_cast<EpollEventLoop&>(get_current_loop()); }

}  // namespace sidedb
