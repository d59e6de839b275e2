// The event loop and the network of SystemEnvironment. Internal: only this library includes Boost.Asio.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "runtime/disk_read_queue.h"
#include "runtime/network.h"

namespace sidedb {

class AsioEventLoop final : public EventLoop {
 public:
  using EventLoop::EventLoop;

  void post(Callback callback) override { boost::asio::post(context_, std::move(callback)); }

  TimerId start_timer(TimePoint deadline, Callback callback) override {
    const TimerId timer{deadline, ++last_timer_number_};
    timers_.emplace(timer, std::move(callback));
    if (deadline < armed_deadline_) arm_timer(deadline);
    return timer;
  }

  // Most timers are timeouts that get cancelled. The kernel timer stays armed, which saves a system call for each.
  void cancel_timer(TimerId timer) override { timers_.erase(timer); }

  boost::asio::io_context& get_context() { return context_; }

  DiskReadQueue& get_disk_read_queue() {
    return disk_read_queue_ ? *disk_read_queue_ : disk_read_queue_.emplace(context_);
  }
  // Call it before destroy_coroutines(), which frees the buffers of pending reads.
  void stop_disk_reads() { disk_read_queue_.reset(); }

 private:
  void arm_timer(TimePoint deadline) {
    armed_deadline_ = deadline;
    kernel_timer_.expires_at(deadline);
    kernel_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) run_expired_timers();
    });
  }

  void run_expired_timers() {
    const TimePoint now = std::chrono::steady_clock::now();
    armed_deadline_ = TimePoint::min();  // callbacks do not arm; it happens once below
    while (!timers_.empty() && timers_.begin()->first.first <= now) timers_.extract(timers_.begin()).mapped()();
    armed_deadline_ = TimePoint::max();
    if (!timers_.empty()) arm_timer(timers_.begin()->first.first);
  }

  boost::asio::io_context context_{1};
  boost::asio::steady_timer kernel_timer_{context_};
  TimePoint armed_deadline_ = TimePoint::max();
  uint64_t last_timer_number_ = 0;
  std::map<TimerId, Callback> timers_;
  std::optional<DiskReadQueue> disk_read_queue_;
};

// Works on AsioEventLoops.
Network& get_asio_network();
// The bytes that this process has written to its streams.
uint64_t count_sent_bytes();

}  // namespace sidedb
