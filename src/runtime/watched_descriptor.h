// A non-blocking descriptor whose readiness coroutines wait for. Internal to this library.
#pragma once

#include <coroutine>
#include <cstdint>

#include "runtime/file_descriptor.h"

namespace sidedb {

class EpollEventLoop;

// It belongs to the event loop of its first wait. One coroutine at a time may wait for each direction. A wait always
// suspends, so a fast peer cannot monopolize the loop. It may end although the operation would still block, and it ends
// when the descriptor is closed.
class WatchedDescriptor {
 public:
  struct Awaiter : std::suspend_always {
    WatchedDescriptor& descriptor;
    bool is_write = false;
    void await_suspend(std::coroutine_handle<> handle) const { descriptor.add_waiter(handle, is_write); }
  };

  explicit WatchedDescriptor(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}
  WatchedDescriptor(const WatchedDescriptor&) = delete;
  ~WatchedDescriptor() { stop_watching(); }

  // Negative after close(), which makes every system call fail.
  int get_number() const { return descriptor_.get_number(); }
  void close();

  // Waits for the next edge only if one of the two methods below was called since the last one.
  Awaiter wait_until_readable() { return {{}, *this, false}; }
  // Declares that everything that had arrived was read, which saves the read that would fail with EAGAIN.
  void mark_drained() { is_readable_ = has_exceptional_event_; }
  // Call it after a read has failed with EAGAIN.
  void mark_blocked() { is_readable_ = false; }
  // Call it after a write has failed with EAGAIN.
  Awaiter wait_until_writable() { return {{}, *this, true}; }

  // For the loop. events is a mask of epoll.
  void record_events(uint32_t events);

 private:
  void add_waiter(std::coroutine_handle<> handle, bool is_write);
  void resume_waiter(std::coroutine_handle<>& waiter);
  void stop_watching();

  FileDescriptor descriptor_;
  uint32_t watched_events_ = 0;
  EpollEventLoop* loop_ = nullptr;
  std::coroutine_handle<> reader_;
  std::coroutine_handle<> writer_;
  bool is_readable_ = false;
  // A short read does not report the end of the stream, an error or the bytes after urgent data, and no edge follows.
  bool has_exceptional_event_ = false;
};

}  // namespace sidedb
