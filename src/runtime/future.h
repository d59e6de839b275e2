// Future<T>: a value that any thread sets once and one coroutine awaits; and the combinators built on it.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "common/result.h"
#include "runtime/task.h"

namespace sidedb {

// Copies share one state. Thread-safe. The awaiter resumes on its own loop, never inside set_value().
template <typename T = Ok>
class Future {
 public:
  // The first value wins: later calls return false.
  bool set_value(T value) const {
    const std::shared_ptr<State> state = state_;  // the awaiter may destroy this object as soon as the value is set
    const std::scoped_lock lock(state->mutex);
    if (state->value) return false;
    state->value.emplace(std::move(value));
    state->resume_awaiter();
    return true;
  }

  bool is_ready() const {
    const std::scoped_lock lock(state_->mutex);
    return state_->value.has_value();
  }

  // Moves the value out.
  auto operator co_await() const {
    struct ValueAwaiter : ReadyAwaiter {
      T await_resume() const { return std::move(*this->state->value); }
    };
    return ValueAwaiter{{state_}};
  }

  // Moves the value out, or returns nullopt after timeout. The future can be awaited again after a timeout.
  Task<std::optional<T>> wait_for(Duration timeout) const { return wait_for_state(state_, timeout); }

 private:
  struct State {
    std::mutex mutex;
    std::optional<T> value;
    std::coroutine_handle<> awaiter;
    EventLoop* loop = nullptr;

    void resume_awaiter() {
      if (awaiter) loop->post(std::exchange(awaiter, {}));
    }
  };

  struct ReadyAwaiter {
    std::shared_ptr<State> state;

    bool await_ready() const { return false; }
    bool await_suspend(std::coroutine_handle<> handle) const {
      const std::scoped_lock lock(state->mutex);
      if (state->value) return false;
      SIDEDB_CHECK(!state->awaiter);
      state->awaiter = handle;
      state->loop = &get_current_loop();
      return true;
    }
    void await_resume() const {}
  };

  static Task<std::optional<T>> wait_for_state(std::shared_ptr<State> state, Duration timeout) {
    const EventLoop::TimerId timer = get_current_loop().start_timer(get_monotonic_time() + timeout, [state] {
      const std::scoped_lock lock(state->mutex);
      state->resume_awaiter();
    });
    co_await ReadyAwaiter{state};
    get_current_loop().cancel_timer(timer);
    const std::scoped_lock lock(state->mutex);
    co_return std::move(state->value);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Starts task on the current loop and returns its future value.
template <typename T>
Future<T> start_task(Task<T> task) {
  Future<T> future;
  spawn([](Task<T> inner, Future<T> output) -> Task<> { output.set_value(co_await inner); }(std::move(task), future));
  return future;
}

// Runs tasks concurrently and returns all their values, in order.
template <typename T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  for (Task<T>& task : tasks) futures.push_back(start_task(std::move(task)));
  std::vector<T> values;
  values.reserve(futures.size());
  for (const Future<T>& future : futures) values.push_back(co_await future);
  co_return values;
}

// Runs function on pool and resumes on the calling loop. function returns a value; it may capture the caller's
// variables by reference.
template <typename Function>
Task<std::invoke_result_t<Function>> run_blocking(Executor& pool, Function function) {
  Future<std::invoke_result_t<Function>> future;
  pool.post([&function, future] { future.set_value(function()); });
  co_return co_await future;
}

// Runs the task that make_task returns on loop, and resumes on the calling loop. The task returns a value.
template <typename Function, typename T = typename std::invoke_result_t<Function>::ValueType>
Task<T> run_on_loop(EventLoop& loop, Function make_task) {
  Future<T> future;
  spawn_on(loop, [&make_task, future]() -> Task<> { future.set_value(co_await make_task()); });
  co_return co_await future;
}

}  // namespace sidedb
