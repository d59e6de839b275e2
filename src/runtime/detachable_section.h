// Keeps long computations from delaying an event loop. See journal/statement-stalls.md.
//
// Code that cannot suspend, such as a parser or one function call, runs inside a DetachableSection. If the section
// lasts longer than a time slice, another thread takes the event loop over, and the end of the section waits until the
// loop is handed back. Code that can suspend calls yield_to_foreground() when is_time_slice_expired().
//
// Both need EventLoop::enable_time_slices(). On other threads and in the simulator, a section does nothing and no time
// slice expires.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace sidedb {

class LoopThreads;

// What the thread that runs a loop shares with the LoopMonitor.
struct alignas(64) LoopActivity {
  // Odd during a section. It is incremented by the section's end, or by the monitor if that detaches the section.
  std::atomic<uint64_t> section_count = 0;
  std::atomic<uint64_t> callback_count = 1;
  // Equal to callback_count once the running callback has used up its time slice.
  std::atomic<uint64_t> expired_callback_count = 0;
  std::atomic<bool> is_sleeping = false;
};

// The state of a thread that runs a loop with time slices, or has been detached from one.
struct LoopThreadState {
  LoopActivity* activity = nullptr;  // null on other threads
  LoopThreads* threads = nullptr;
  uint64_t open_section = 0;  // the section_count of the outermost section; 0 outside one
};
inline constinit thread_local LoopThreadState loop_thread_state;

// A scope during which the loop's other coroutines and timers may run, as during a suspension. Its code may use what
// belongs to the calling coroutine alone, immutable data and thread-safe objects, including EventLoop::post(). It must
// not suspend or use timers and sockets, and the caller must not hold a mutex. Sections nest.
class [[nodiscard]] DetachableSection {
 public:
  // Work on fewer bytes takes less than a time slice.
  static constexpr size_t kMinimumBytes = size_t{16} << 10;

  DetachableSection() { begin_section(); }
  // For work that is proportional to size_bytes. Below kMinimumBytes the object does nothing.
  explicit DetachableSection(size_t size_bytes) {
    if (size_bytes >= kMinimumBytes) [[unlikely]]
      begin_section();
  }
  DetachableSection(const DetachableSection&) = delete;
  ~DetachableSection() {
    if (!is_outermost_) return;
    LoopThreadState& state = loop_thread_state;
    uint64_t section = state.open_section;
    state.open_section = 0;
    if (!state.activity->section_count.compare_exchange_strong(section, section + 1, std::memory_order_relaxed))
        [[unlikely]]
      wait_for_loop();
  }

  static bool is_open() { return loop_thread_state.open_section != 0; }

 private:
  void begin_section() {
    LoopThreadState& state = loop_thread_state;
    if (state.activity == nullptr || state.open_section != 0) return;
    is_outermost_ = true;
    state.open_section = state.activity->section_count.load(std::memory_order_relaxed) + 1;
    state.activity->section_count.store(state.open_section, std::memory_order_release);
  }
  static void wait_for_loop();

  bool is_outermost_ = false;
};

// Whether the running callback of the current loop has used up its time slice. It does not read the clock.
inline bool is_time_slice_expired() {
  const LoopActivity* activity = loop_thread_state.activity;
  return activity != nullptr && activity->expired_callback_count.load(std::memory_order_relaxed) ==
                                    activity->callback_count.load(std::memory_order_relaxed);
}

}  // namespace sidedb
