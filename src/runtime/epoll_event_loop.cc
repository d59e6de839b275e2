#include "runtime/epoll_event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>

#include "common/check.h"

namespace sidedb {
namespace {

// While callbacks keep posting others, descriptors are polled this often.
constexpr Duration kPollInterval = 100us;
constexpr size_t kMaximumEventsPerPoll = 128;

}  // namespace

EpollEventLoop::EpollEventLoop(Environment& environment)
    : EventLoop(environment),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      kernel_timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  // Each write and each expiry is an edge, so neither descriptor is ever read.
  SIDEDB_CHECK(change_watch(EPOLL_CTL_ADD, wakeup_event_, EPOLLIN, nullptr) &&
                   change_watch(EPOLL_CTL_ADD, kernel_timer_, EPOLLIN, nullptr),
               "cannot create an event loop; check the limit of open files");
}

bool EpollEventLoop::change_watch(int operation, const FileDescriptor& descriptor, uint32_t events,
                                  WatchedDescriptor* watcher) const {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = watcher}};
  return epoll_ctl(epoll_.get_number(), operation, descriptor.get_number(), &event) == 0;
}

void EpollEventLoop::run() {
  std::vector<Callback> running_callbacks;
  TimePoint now;
  for (TimePoint next_poll_time; !is_stopped_.load(std::memory_order_relaxed);) {
    const bool polls = ready_callbacks_.empty() || now >= next_poll_time;
    if (polls) {
      poll_descriptors();
      now = std::chrono::steady_clock::now();
      next_poll_time = now + kPollInterval;
    }
    take_remote_callbacks();
    running_callbacks.swap(ready_callbacks_);
    for (Callback& callback : running_callbacks) std::exchange(callback, nullptr)();
    running_callbacks.clear();
    // After the callbacks, so that a response that has arrived cancels its timeout.
    if (polls) run_expired_timers(now);
    if (!ready_callbacks_.empty()) now = std::chrono::steady_clock::now();
  }
}

void EpollEventLoop::stop() {
  is_stopped_ = true;
  eventfd_write(wakeup_event_.get_number(), 1);
}

void EpollEventLoop::post(Callback callback) {
  if (Executor::current == this) return ready_callbacks_.push_back(std::move(callback));
  {
    const std::scoped_lock lock(mutex_);
    remote_callbacks_.push_back(std::move(callback));
    has_remote_callbacks_ = true;
  }
  if (needs_wakeup_ && needs_wakeup_.exchange(false)) eventfd_write(wakeup_event_.get_number(), 1);
}

EventLoop::TimerId EpollEventLoop::start_timer(TimePoint deadline, Callback callback) {
  const TimerId timer{deadline, ++last_timer_number_};
  timers_.emplace(timer, std::move(callback));
  return timer;
}

void EpollEventLoop::poll_descriptors() {
  const bool sleeps = ready_callbacks_.empty() && prepare_to_sleep();
  std::array<epoll_event, kMaximumEventsPerPoll> events;
  const int event_count = epoll_wait(epoll_.get_number(), events.data(), events.size(), sleeps ? -1 : 0);
  needs_wakeup_.store(false, std::memory_order_relaxed);
  // No callback runs here, so none can destroy the watcher of a later event.
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    if (event.data.ptr != nullptr) static_cast<WatchedDescriptor*>(event.data.ptr)->record_events(event.events);
  }
}

bool EpollEventLoop::prepare_to_sleep() {
  if (!timers_.empty()) {
    const TimePoint deadline = timers_.begin()->first.first;
    const TimePoint now = std::chrono::steady_clock::now();
    if (deadline <= now) return false;
    if (deadline < armed_deadline_ || armed_deadline_ <= now) {
      armed_deadline_ = deadline;
      const Duration time = deadline.time_since_epoch();
      const itimerspec expiry{.it_value = {time / 1s, (time % 1s).count()}};
      timerfd_settime(kernel_timer_.get_number(), TFD_TIMER_ABSTIME, &expiry, nullptr);
    }
  }
  // post() stores and loads the same two flags in the opposite order, so one of the threads sees the other's store.
  needs_wakeup_ = true;
  return !has_remote_callbacks_;
}

void EpollEventLoop::take_remote_callbacks() {
  if (!has_remote_callbacks_.load(std::memory_order_relaxed)) return;
  const std::scoped_lock lock(mutex_);
  has_remote_callbacks_.store(false, std::memory_order_relaxed);
  std::ranges::move(remote_callbacks_, std::back_inserter(ready_callbacks_));
  remote_callbacks_.clear();
}

void EpollEventLoop::run_expired_timers(TimePoint now) {
  while (!timers_.empty() && timers_.begin()->first.first <= now) timers_.extract(timers_.begin()).mapped()();
}

}  // namespace sidedb
