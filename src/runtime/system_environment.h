// The Environment of the operating system: epoll event loops, threads, POSIX files and TCP sockets.
#pragma once

#include <future>
#include <memory>

#include "runtime/task.h"

namespace sidedb {

// Its destructor stops and joins all threads, then destroys the suspended coroutines.
class SystemEnvironment : public Environment {
 public:
  static std::unique_ptr<SystemEnvironment> create();

  // Stops all threads and destroys the suspended coroutines. Call it before destroying objects that they use; sockets
  // must in turn be destroyed before the environment.
  virtual void stop() = 0;
};

// For threads that are not executors, such as main() or a library's: runs the task that make_task returns on loop and
// blocks until it ends.
template <typename Function, typename T = typename std::invoke_result_t<Function>::ValueType>
T run_synchronously(EventLoop& loop, Function make_task) {
  std::promise<T> promise;
  std::future<T> future = promise.get_future();
  spawn_on(loop, [&make_task, promise = std::move(promise)]() mutable -> Task<> {
    if constexpr (std::is_void_v<T>) {
      co_await make_task();
      promise.set_value();
    } else {
      promise.set_value(co_await make_task());
    }
  });
  // ThreadSanitizer runs a signal handler only when its thread next calls into libc, which an untimed wait never does.
  while (future.wait_for(100ms) != std::future_status::ready) continue;
  return future.get();
}

// The operating system's file system, which needs no Environment.
FileSystem& get_system_file_system();

}  // namespace sidedb
