// What Linux and this process know about the delays of its threads of Priority::kInteractive. Thread-safe. Internal to
// this library.
#pragma once

#include <atomic>

#include "runtime/environment.h"
#include "runtime/foreground_delays.h"

namespace sidedb {

class DelayCounter {
 public:
  void add_delay(Duration delay) {
    nanoseconds_.fetch_add(delay.count(), std::memory_order_relaxed);
    count_.fetch_add(1, std::memory_order_relaxed);
  }
  DelayTotal get_total() const { return {nanoseconds_ / 1000, count_}; }

 private:
  std::atomic<uint64_t> nanoseconds_ = 0;
  std::atomic<uint64_t> count_ = 0;
};

inline DelayCounter foreground_disk_reads;
inline DelayCounter foreground_disk_writes;

// Makes the calling thread count in read_cpu_waits() until it ends.
void register_interactive_thread();
bool is_interactive_thread();
// Since the process started.
DelayTotal read_cpu_waits();
// The sum over all cores of the time in which the hypervisor ran something else.
Duration read_stolen_time();

}  // namespace sidedb
