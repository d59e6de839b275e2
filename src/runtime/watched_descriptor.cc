#include "runtime/watched_descriptor.h"

#include <sys/epoll.h>

#include "runtime/epoll_event_loop.h"

namespace sidedb {
namespace {

constexpr uint32_t kFailureEvents = EPOLLERR | EPOLLHUP;
constexpr uint32_t kExceptionalEvents = kFailureEvents | EPOLLRDHUP | EPOLLPRI;

}  // namespace

void WatchedDescriptor::close() {
  stop_watching();
  descriptor_ = FileDescriptor();
  resume_waiter(reader_);
  resume_waiter(writer_);
}

void WatchedDescriptor::record_events(uint32_t events) {
  if ((events & kExceptionalEvents) != 0) has_exceptional_event_ = true;
  if ((events & (EPOLLIN | kExceptionalEvents)) != 0) {
    is_readable_ = true;
    resume_waiter(reader_);
  }
  if ((events & (EPOLLOUT | kFailureEvents)) != 0) resume_waiter(writer_);
}

void WatchedDescriptor::add_waiter(std::coroutine_handle<> handle, bool is_write) {
  loop_ = &get_current_epoll_loop();
  std::coroutine_handle<>& waiter = is_write ? writer_ : reader_;
  waiter = handle;
  // EPOLLOUT is watched only while a writer waits, because it would wake the loop for nothing.
  const uint32_t events = EPOLLIN | kExceptionalEvents | (writer_ ? uint32_t{EPOLLOUT} : 0);
  if (descriptor_.is_open() && events != watched_events_) {
    if (!loop_->change_watch(watched_events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor_, events, this)) {
      return close();
    }
    watched_events_ = events;
  }
  if (!descriptor_.is_open() || (!is_write && is_readable_)) resume_waiter(waiter);
}

void WatchedDescriptor::resume_waiter(std::coroutine_handle<>& waiter) {
  if (!waiter) return;
  __builtin_prefetch(waiter.address());
  loop_->post(std::exchange(waiter, {}));
}

// Closing does not end the watch while a child process still has a copy of the descriptor.
void WatchedDescriptor::stop_watching() {
  if (std::exchange(watched_events_, 0) != 0) loop_->change_watch(EPOLL_CTL_DEL, descriptor_, 0, nullptr);
}

}  // namespace sidedb
