#include "runtime/disk_stalls.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <set>

#include "runtime/system_clock.h"

namespace sidedb {
namespace {

constexpr Duration kStallTimeout = 10s;

using CallStartTime = std::atomic<TimePoint>;  // the maximum while the thread has no call

struct ThreadRegistry {
  std::mutex mutex;
  std::set<const CallStartTime*> start_times;
};

ThreadRegistry& get_registry() {
  // Never destroyed, because threads may outlive static objects.
  static auto* const registry = new ThreadRegistry();
  return *registry;
}

struct RegisteredThread {
  RegisteredThread() {
    const std::scoped_lock lock(get_registry().mutex);
    get_registry().start_times.insert(&start_time);
  }
  ~RegisteredThread() {
    const std::scoped_lock lock(get_registry().mutex);
    get_registry().start_times.erase(&start_time);
  }

  CallStartTime start_time = TimePoint::max();
};

thread_local RegisteredThread current_thread;

TimePoint find_earliest_start_time() {
  const std::scoped_lock lock(get_registry().mutex);
  TimePoint earliest = TimePoint::max();
  for (const CallStartTime* start_time : get_registry().start_times) earliest = std::min(earliest, start_time->load());
  return earliest;
}

}  // namespace

PendingDiskCall::PendingDiskCall() { current_thread.start_time.store(read_system_clock(), std::memory_order_relaxed); }

PendingDiskCall::~PendingDiskCall() { current_thread.start_time.store(TimePoint::max(), std::memory_order_relaxed); }

void add_disk_stall(NodeStatus& status) {
  const TimePoint now = read_system_clock();
  const TimePoint start_time = find_earliest_start_time();
  if (start_time > now - kStallTimeout) return;
  status.is_recovering = true;
  status.wait = RecoveryWait{fmt::format("its disk has not finished a request for {} s", (now - start_time) / 1s)};
}

}  // namespace sidedb
