// A timer of the current event loop that is cancelled when it is destroyed.
#pragma once

#include <optional>

#include "runtime/environment.h"

namespace sidedb {

class ScopedTimer {
 public:
  ScopedTimer() = default;
  ScopedTimer(const ScopedTimer&) = delete;
  ~ScopedTimer() { cancel_timer(); }

  // Replaces the pending callback, if there is one.
  void start_timer(Duration delay, Callback callback) {
    cancel_timer();
    timer_ = loop_.start_timer(get_monotonic_time() + delay, std::move(callback));
  }

  void cancel_timer() {
    if (timer_) loop_.cancel_timer(*timer_);
    timer_.reset();
  }

 private:
  EventLoop& loop_ = get_current_loop();
  std::optional<EventLoop::TimerId> timer_;
};

}  // namespace sidedb
