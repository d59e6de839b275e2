// Everything that a node takes from the outside: threads, time, randomness, files and sockets. Roles use only these
// interfaces, so the same code runs on the operating system and in the deterministic simulator.
//
// Nodes are crash-only: there is no orderly shutdown. A real node ends with its process. The simulator destroys a
// node's suspended coroutines, then its objects, and drops whatever is posted to its executors afterwards.
#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <coroutine>
#include <span>
#include <string_view>

#include "runtime/foreground_delays.h"
#include "runtime/log_identity.h"

namespace sidedb {

class Environment;
class FileSystem;
class Network;
struct ProcessUsage;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using Callback = absl::AnyInvocable<void()>;
using namespace std::chrono_literals;

enum class Priority : uint8_t {
  // Transactions wait for these threads, which run briefly. They preempt the others when they wake.
  kInteractive,
  kForeground,
  // These run only on otherwise idle CPUs, so they must not hold a lock that another thread waits for during more than
  // a few instructions.
  kBulk
};

// A thread or pool of threads. Owned by its Environment.
class Executor {
 public:
  explicit Executor(Environment& environment) : environment_(environment) {}
  virtual ~Executor() = default;

  // Thread-safe. Callbacks start in the order of posting, never inside this call.
  virtual void post(Callback callback) = 0;
  Environment& get_environment() const { return environment_; }

  // The executor that runs the calling code, or null on other threads.
  static inline thread_local Executor* current = nullptr;

 private:
  Environment& environment_;
};

// Node of an event loop's circular list of spawned coroutines.
struct SpawnedCoroutine {
  SpawnedCoroutine* previous = this;
  SpawnedCoroutine* next = this;
  std::coroutine_handle<> handle;
};

// Runs coroutines on one thread at a time, which must not block. Except for post(), its methods are for that thread
// only.
class EventLoop : public Executor {
 public:
  using Executor::Executor;
  using TimerId = std::pair<TimePoint, uint64_t>;

  virtual TimerId start_timer(TimePoint deadline, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;
  // For the next step of long work. Such callbacks run in order, one at a time, when no other is ready. On a saturated
  // loop they still get a small share of its time.
  virtual void post_background(Callback callback) { post(std::move(callback)); }
  // Thread-safe. Turns on what detachable_section.h describes. Call it before Environment::dedicate_cores().
  virtual void enable_time_slices() {}

  SpawnedCoroutine& get_spawned_coroutines() { return spawned_coroutines_; }
  // Destroys every suspended coroutine. The loop must not run again.
  void destroy_coroutines() {
    while (spawned_coroutines_.next != &spawned_coroutines_) spawned_coroutines_.next->handle.destroy();
  }

 private:
  SpawnedCoroutine spawned_coroutines_;
};

// Thread-safe.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual EventLoop& create_event_loop(std::string_view name, Priority priority) = 0;
  // For file I/O and long computations; see run_blocking(). A job must not wait for another job or for a loop.
  virtual Executor& create_thread_pool(std::string_view name, size_t thread_count, Priority priority) = 0;
  // If the node has about one core for each of loops, pins each to its own and gives the spare ones to the other
  // threads.
  virtual void dedicate_cores(std::span<EventLoop* const> /*loops*/) {}

  // Restricts the threads of Priority::kBulk to the first core_count cores of the machine, if the node may use any of
  // those. All nodes of a machine thus leave the same cores to transactions.
  virtual void confine_bulk_threads(uint32_t /*core_count*/) {}
  // All that are online, whichever of them the node may use.
  virtual uint32_t count_machine_cores() { return 1; }

  // Includes time during which the process was stopped. Not comparable between nodes.
  virtual TimePoint get_monotonic_time() = 0;
  virtual std::chrono::system_clock::time_point get_wall_time() = 0;
  // Of the calling thread; zero in the simulator.
  virtual Duration get_thread_cpu_time() { return {}; }
  // Blocks the calling pool thread. In the simulator a job takes no time, and the call does nothing.
  virtual void sleep_thread(Duration /*duration*/) {}
  // Not for secrets.
  virtual uint64_t draw_random() = 0;
  virtual FileSystem& get_file_system() = 0;
  virtual Network& get_network() = 0;
  virtual ProcessUsage get_process_usage() = 0;
  // Totals since the node started, without round trips.
  virtual ForegroundDelays get_foreground_delays() { return {}; }
  // The anonymous resident memory of the process; 0 in the simulator.
  virtual uint64_t get_resident_bytes() { return 0; }
  // Returns freed heap memory to the operating system, which the allocator does not do in an idle process. Blocks.
  virtual void release_free_memory() {}
  // Ends this node after an unrecoverable local failure, such as a failed fsync. In the simulator the call returns,
  // but nothing that the node does afterwards reaches its disk or the network.
  virtual void terminate_node(std::string_view reason) = 0;
  // Like terminate_node(), but the node starts again at once, under the same process id.
  virtual void restart_node(std::string_view reason) = 0;

  LogIdentityHolder log_identity;
};

// Valid on any executor.
inline Environment& get_environment() { return Executor::current->get_environment(); }
inline TimePoint get_monotonic_time() { return get_environment().get_monotonic_time(); }
// Valid on an event loop.
inline EventLoop& get_current_loop() { return *static_cast<EventLoop*>(Executor::current); }

}  // namespace sidedb
