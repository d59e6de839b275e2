#include "runtime/task.h"

namespace sidedb {
namespace {

// A coroutine that frees itself when it ends and is linked into its loop's list until then.
struct DetachedCoroutine {
  struct promise_type : SpawnedCoroutine, task_detail::SizedFrame {
    promise_type() {
      handle = std::coroutine_handle<promise_type>::from_promise(*this);
      next = &get_current_loop().get_spawned_coroutines();
      previous = next->previous;
      previous->next = this;
      next->previous = this;
    }
    ~promise_type() {
      previous->next = next;
      next->previous = previous;
    }

    DetachedCoroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }
  };
};

DetachedCoroutine run_detached(Task<> task) { co_await task; }

Task<> run_closure(absl::AnyInvocable<Task<>()> make_task) { co_await make_task(); }

}  // namespace

void spawn(Task<> task) { run_detached(std::move(task)); }

void spawn_on(EventLoop& loop, absl::AnyInvocable<Task<>()> make_task) {
  loop.post([make_task = std::move(make_task)]() mutable { spawn(run_closure(std::move(make_task))); });
}

Task<> sleep_for(Duration duration) {
  struct TimerAwaiter : std::suspend_always {
    TimePoint deadline;
    void await_suspend(std::coroutine_handle<> handle) const { get_current_loop().start_timer(deadline, handle); }
  };
  co_await TimerAwaiter{{}, get_monotonic_time() + duration};
}

Task<> yield_to_loop() {
  struct PostAwaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { get_current_loop().post(handle); }
  };
  co_await PostAwaiter{};
}

Task<> yield_to_foreground() {
  struct BackgroundAwaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { get_current_loop().post_background(handle); }
  };
  co_await BackgroundAwaiter{};
}

}  // namespace sidedb
