#include "runtime/epoll_event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>

#include "common/check.h"
#include "runtime/event_time.h"
#include "runtime/system_clock.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// While callbacks keep posting others, descriptors are polled this often.
constexpr Duration kPollInterval = 100us;
// The same on a loop with time slices, whose long work runs in background callbacks. A transaction is a chain of about
// ten callbacks, and on a busy loop each link would otherwise wait for a poll's new requests.
constexpr Duration kTimeSlicedPollInterval = 500us;
// On a saturated loop, a background callback starts this often.
constexpr Duration kBackgroundInterval = 1ms;
constexpr Duration kLongWorkCpuTime = 1ms;
// A longer poll has waited for its events.
constexpr Duration kMaximumPollDuration = 50us;
constexpr size_t kMaximumEventsPerPoll = 128;

}  // namespace

EpollEventLoop::EpollEventLoop(Environment& environment, std::string_view name, Priority priority,
                               std::function<LoopMonitor&()> start_monitor)
    : EventLoop(environment),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      kernel_timer_(timerfd_create(kSystemClockId, TFD_CLOEXEC)),
      threads_(*this, std::string(name), priority, [this] { run_until_handover(); }),
      start_monitor_(std::move(start_monitor)) {
  if (priority == Priority::kInteractive) polling_policy_.emplace();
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

EpollEventLoop::Resolver& EpollEventLoop::get_resolver(const std::string& host) {
  constexpr size_t kMaximumResolverCount = 16;
  auto resolver = std::ranges::find(resolvers_, host, &Resolver::host);
  if (resolver != resolvers_.end()) return *resolver;
  resolver = std::ranges::min_element(resolvers_, {}, &Resolver::pending_count);
  if (resolver == resolvers_.end() || (resolver->pending_count > 0 && resolvers_.size() < kMaximumResolverCount)) {
    return resolvers_.emplace_back(get_environment().create_thread_pool("resolver", 1, Priority::kForeground), host);
  }
  resolver->host = host;
  return *resolver;
}

void EpollEventLoop::run_until_handover() {
  TimePoint now;
  TimePoint poll_time = earliest_event_time = TimePoint::max();
  for (TimePoint next_poll_time; !is_stopped_.load(std::memory_order_relaxed);) {
    run_taken_callbacks();  // a detached thread may have left some
    const bool polls = ready_callbacks_.empty() || now >= next_poll_time;
    if (polls) {
      const TimePoint start_time = read_system_clock();
      poll_descriptors();
      now = read_system_clock();
      earliest_event_time = now - start_time > kMaximumPollDuration ? now : poll_time;
      poll_time = now;
    }
    take_remote_callbacks();
    if (!background_callbacks_.empty() && (ready_callbacks_.empty() || now >= background_deadline_)) {
      run_background_callback();
      if (threads_.take_handover_request()) return;
      run_taken_callbacks();
    }
    taken_callbacks_.swap(ready_callbacks_);
    run_taken_callbacks();
    // After the callbacks, so that a response that has arrived cancels its timeout.
    if (polls) run_expired_timers(now);
    if (!ready_callbacks_.empty()) now = read_system_clock();
    if (polls) next_poll_time = now + (monitor_ != nullptr ? kTimeSlicedPollInterval : kPollInterval);
  }
}

void EpollEventLoop::run_callback(Callback callback) {
  activity_.callback_count.store(activity_.callback_count.load(std::memory_order_relaxed) + 1,
                                 std::memory_order_relaxed);
  callback();
}

void EpollEventLoop::run_taken_callbacks() {
  while (next_taken_index_ < taken_callbacks_.size()) run_callback(std::move(taken_callbacks_[next_taken_index_++]));
  taken_callbacks_.clear();
  next_taken_index_ = 0;
}

void EpollEventLoop::run_background_callback() {
  Callback callback = std::move(background_callbacks_.front());
  background_callbacks_.pop_front();
  background_deadline_ = read_system_clock() + kBackgroundInterval;
  const Duration start_cpu_time = read_cpu_time();
  run_callback(std::move(callback));
  background_cpu_time_ += read_cpu_time() - start_cpu_time;
  if (background_cpu_time_ > kLongWorkCpuTime) threads_.report_long_work();
  if (background_callbacks_.empty()) background_cpu_time_ = {};
}

void EpollEventLoop::post_background(Callback callback) {
  SIDEDB_CHECK(!DetachableSection::is_open());
  if (background_callbacks_.empty()) background_deadline_ = read_system_clock() + kBackgroundInterval;
  background_callbacks_.push_back(std::move(callback));
}

void EpollEventLoop::enable_time_slices() {
  post([this, &monitor = start_monitor_()] {
    threads_.enable_sections();
    monitor_ = &monitor;
    monitor.add_loop(threads_);
  });
}

void EpollEventLoop::stop() {
  is_stopped_ = true;
  eventfd_write(wakeup_event_.get_number(), 1);
  threads_.stop();
}

void EpollEventLoop::post(Callback callback) {
  if (Executor::current == this && !DetachableSection::is_open())
    return ready_callbacks_.push_back(std::move(callback));
  {
    const std::scoped_lock lock(mutex_);
    remote_callbacks_.push_back(std::move(callback));
    has_remote_callbacks_ = true;
  }
  if (needs_wakeup_ && needs_wakeup_.exchange(false)) eventfd_write(wakeup_event_.get_number(), 1);
}

EventLoop::TimerId EpollEventLoop::start_timer(TimePoint deadline, Callback callback) {
  SIDEDB_CHECK(!DetachableSection::is_open());
  const TimerId timer{deadline, ++last_timer_number_};
  timers_.emplace(timer, std::move(callback));
  return timer;
}

void EpollEventLoop::poll_descriptors() {
  const bool is_idle = ready_callbacks_.empty() && background_callbacks_.empty();
  if (is_idle && polling_policy_ && poll_until_event()) return;
  collect_events(is_idle && prepare_to_sleep());
}

bool EpollEventLoop::poll_until_event() {
  TimePoint now = read_system_clock();
  const bool has_hint = std::exchange(is_event_expected, false);
  if (polling_policy_->compute_deadline(now, has_hint) <= now) return false;
  bool has_event = false;
  do {
    has_event = collect_events(/*sleeps=*/false) || has_remote_callbacks_.load(std::memory_order_relaxed);
    const TimePoint previous_time = std::exchange(now, read_system_clock());
    polling_policy_->record_step(now - previous_time, now);
    if (!timers_.empty() && timers_.begin()->first.first <= now) return true;
  } while (!has_event && now < polling_policy_->compute_deadline(now, false));
  polling_policy_->record_outcome(has_event);
  return has_event;
}

bool EpollEventLoop::collect_events(bool sleeps) {
  if (sleeps && monitor_ != nullptr) activity_.is_sleeping.store(true, std::memory_order_relaxed);
  std::array<epoll_event, kMaximumEventsPerPoll> events;
  const int event_count = epoll_wait(epoll_.get_number(), events.data(), events.size(), sleeps ? -1 : 0);
  needs_wakeup_.store(false, std::memory_order_relaxed);
  if (sleeps && monitor_ != nullptr) {
    activity_.is_sleeping = false;
    monitor_->report_wakeup();
  }
  // No callback runs here, so none can destroy the watcher of a later event.
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    if (event.data.ptr != nullptr) static_cast<WatchedDescriptor*>(event.data.ptr)->record_events(event.events);
  }
  return event_count > 0;
}

bool EpollEventLoop::prepare_to_sleep() {
  if (!timers_.empty()) {
    const TimePoint deadline = timers_.begin()->first.first;
    const TimePoint now = read_system_clock();
    if (deadline <= now) return false;
    if (deadline < armed_deadline_ || armed_deadline_ <= now) {
      armed_deadline_ = deadline;
      const Duration time = deadline - now;
      const itimerspec expiry{.it_value = {time / 1s, (time % 1s).count()}};
      timerfd_settime(kernel_timer_.get_number(), 0, &expiry, nullptr);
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
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    run_callback(std::move(timers_.extract(timers_.begin()).mapped()));
  }
}

}  // namespace sidedb
