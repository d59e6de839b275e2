#include "runtime/loop_monitor.h"

#include <algorithm>
#include <thread>

namespace sidedb {
namespace {

constexpr Duration kSampleInterval = 2ms;
// The kernel's timer slack adds up to 50 microseconds.
constexpr Duration kShortSampleInterval = 100us;
// A sample may preempt a transaction, and a machine may have dozens of scan workers.
constexpr Duration kBulkSampleInterval = 10ms;
constexpr Duration kShortIntervalLifetime = 1s;
constexpr Duration kIdleTimeBeforeSleep = 20ms;

}  // namespace

void LoopMonitor::add_loop(LoopThreads& loop) {
  {
    const std::scoped_lock lock(mutex_);
    samples_.push_back({&loop});
  }
  wake_up();
}

void LoopMonitor::run() {
  TimePoint long_work_time;
  TimePoint active_time;
  for (std::unique_lock lock(mutex_); !is_stopped_;) {
    const TimePoint now = std::chrono::steady_clock::now();
    for (Sample& sample : samples_) {
      if (sample_loop(sample)) active_time = now;
      if (sample.loop->take_long_work_report()) long_work_time = now;
    }
    if (now - active_time > kIdleTimeBeforeSleep) sleep_while_loops_sleep(lock);
    lock.unlock();
    const Duration interval = now - long_work_time < kShortIntervalLifetime ? kShortSampleInterval : kSampleInterval;
    std::this_thread::sleep_for(has_foreground_loop_ ? interval : kBulkSampleInterval);
    lock.lock();
  }
}

void LoopMonitor::stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  state_changed_.notify_one();
}

bool LoopMonitor::sample_loop(Sample& sample) {
  LoopActivity& activity = sample.loop->get_activity();
  const uint64_t section_count = activity.section_count.load(std::memory_order_relaxed);
  if (std::exchange(sample.section_count, section_count) == section_count && section_count % 2 == 1) {
    sample.loop->detach_owner(section_count);
    return true;
  }
  const uint64_t callback_count = activity.callback_count.load(std::memory_order_relaxed);
  if (std::exchange(sample.callback_count, callback_count) != callback_count) return true;
  if (activity.is_sleeping) return false;
  activity.expired_callback_count.store(callback_count, std::memory_order_relaxed);
  return true;
}

void LoopMonitor::sleep_while_loops_sleep(std::unique_lock<std::mutex>& lock) {
  // A loop stores and loads the same two flags in the opposite order, so one of the threads sees the other's store.
  is_sleeping_ = true;
  if (std::ranges::all_of(samples_,
                          [](const Sample& sample) { return sample.loop->get_activity().is_sleeping.load(); }))
    state_changed_.wait(lock, [this] { return !is_sleeping_ || is_stopped_; });
  is_sleeping_ = false;
}

void LoopMonitor::wake_up() {
  const std::scoped_lock lock(mutex_);
  is_sleeping_ = false;
  state_changed_.notify_one();
}

}  // namespace sidedb
