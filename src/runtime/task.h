// Task<T>: a lazily started coroutine. It runs on one event loop from start to end and is owned by its awaiter.
//
// Reference and view parameters are safe when the caller awaits the task in the same expression. A spawned task takes
// its arguments by value. A coroutine lambda's captures live in the closure, which must outlive the task.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "common/result.h"
#include "runtime/environment.h"

namespace sidedb {
namespace task_detail {

// Without it, a coroutine frame is freed without its size, which the allocator's per-thread cache needs.
struct SizedFrame {
  static void* operator new(size_t size) { return ::operator new(size); }  // NOLINT(misc-new-delete-overloads)
  static void operator delete(void* frame, size_t size) { ::operator delete(frame, size); }
};

template <typename T>
struct ResultStorage {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void take_value() {}
};

// A Result of Ok or of an enumeration.
template <typename T>
concept HasDefaultResult = std::is_same_v<T, Result<typename T::ValueType>> &&
                           (std::is_same_v<typename T::ValueType, Ok> || std::is_enum_v<typename T::ValueType>);

}  // namespace task_detail

template <typename T = void>
class [[nodiscard]] Task {
 public:
  using ValueType = T;

  struct promise_type : task_detail::SizedFrame, task_detail::ResultStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    std::coroutine_handle<> continuation = std::noop_coroutine();

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }
  };

  // A task without a coroutine frame, whose result is a successful T with a value-initialized value. It is for the
  // common path of a function that would otherwise be a coroutine.
  static Task make_completed()
    requires task_detail::HasDefaultResult<T>
  {
    return Task(std::coroutine_handle<promise_type>());
  }

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Running the task here keeps the stack flat when a loop awaits many tasks that never suspend.
  bool await_ready() {
    if (is_completed_without_frame()) return true;
    handle_.resume();
    return handle_.done();
  }
  void await_suspend(std::coroutine_handle<> awaiter) { handle_.promise().continuation = awaiter; }
  T await_resume() {
    if constexpr (task_detail::HasDefaultResult<T>) {
      if (!handle_) return typename T::ValueType{};
    }
    return handle_.promise().take_value();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  bool is_completed_without_frame() const { return task_detail::HasDefaultResult<T> && !handle_; }

  std::coroutine_handle<promise_type> handle_;
};

template <typename T>
Task<T> make_ready_task(T result) {
  co_return result;
}

// Runs task on the current loop until its first suspension, then returns. The loop owns the task.
void spawn(Task<> task);

// Thread-safe. Calls make_task on loop and spawns the result. make_task lives until the task ends.
void spawn_on(EventLoop& loop, absl::AnyInvocable<Task<>()> make_task);

Task<> sleep_for(Duration duration);
// Lets the loop run other ready work.
Task<> yield_to_loop();
// The same for long work, which continues as EventLoop::post_background() describes.
Task<> yield_to_foreground();

}  // namespace sidedb
