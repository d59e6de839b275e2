// The clock of time slices: one thread that samples what the event loops are doing. Internal to this library.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "runtime/loop_threads.h"

namespace sidedb {

// A callback that two consecutive samples find running has used up its time slice, and such a section is detached.
// Samples are 2 ms apart, and about 150 microseconds while long work is running. While it has only loops of
// bulk priority, they are 10 ms apart. Thread-safe.
class LoopMonitor {
 public:
  // loop outlives run().
  void add_loop(LoopThreads& loop);
  void enable_foreground_intervals() { has_foreground_loop_ = true; }
  // Returns after stop().
  void run();
  void stop();

  // For a loop, after it has cleared LoopActivity::is_sleeping. The monitor sleeps while all loops do.
  void report_wakeup() {
    if (is_sleeping_) wake_up();
  }

 private:
  struct Sample {
    LoopThreads* loop = nullptr;
    uint64_t callback_count = 0;
    uint64_t section_count = 0;
  };

  // Returns false if the loop has slept since the previous sample.
  bool sample_loop(Sample& sample);
  void sleep_while_loops_sleep(std::unique_lock<std::mutex>& lock);
  void wake_up();

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::vector<Sample> samples_;
  bool is_stopped_ = false;
  std::atomic<bool> has_foreground_loop_ = false;
  alignas(64) std::atomic<bool> is_sleeping_ = false;
};

}  // namespace sidedb
