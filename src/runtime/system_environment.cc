#include "runtime/system_environment.h"

#include <absl/random/random.h>
#include <mimalloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <fstream>
#include <thread>

#include "runtime/core_affinity.h"
#include "runtime/crash_reporting.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/memory_pressure.h"
#include "runtime/node.h"
#include "runtime/scheduler_statistics.h"
#include "runtime/socket_network.h"
#include "runtime/system_clock.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// Starts a thread that runs body as executor.
std::jthread start_thread(Executor& executor, std::string_view name, Priority priority, Callback body) {
  return std::jthread([&executor, thread_name = std::string(name), priority, body = std::move(body)]() mutable {
    set_thread_name(thread_name);
    set_thread_priority(priority);
    install_signal_stack();
    Executor::current = &executor;
    body();
  });
}

class ThreadPool final : public Executor {
 public:
  using Executor::Executor;

  void post(Callback callback) override {
    {
      const std::scoped_lock lock(mutex_);
      jobs_.push_back(std::move(callback));
    }
    job_available_.notify_one();
  }

  void run_jobs() {
    while (Callback job = take_job()) job();
  }

  void stop() {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    job_available_.notify_all();
  }

 private:
  Callback take_job() {
    std::unique_lock lock(mutex_);
    job_available_.wait(lock, [this] { return is_stopped_ || !jobs_.empty(); });
    if (is_stopped_) return nullptr;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable job_available_;
  std::deque<Callback> jobs_;
  bool is_stopped_ = false;
};

class LinuxEnvironment final : public SystemEnvironment {
 public:
  // Initializes Abseil's entropy pool before any thread starts, because ThreadSanitizer cannot see its locking.
  LinuxEnvironment() { std::ignore = absl::BitGen()(); }
  ~LinuxEnvironment() override { stop(); }

  EventLoop& create_event_loop(std::string_view name, Priority priority) override {
    const std::scoped_lock lock(mutex_);
    EpollEventLoop& loop = loops_.emplace_back(*this, name, priority,
                                               [this, priority]() -> LoopMonitor& { return start_monitor(priority); });
    if (is_stopped_) return loop;
    started_loops_.push_back(&loop);
    threads_.push_back(start_thread(loop, name, priority, [&loop] { loop.run(); }));
    return loop;
  }

  Executor& create_thread_pool(std::string_view name, size_t thread_count, Priority priority) override {
    const std::scoped_lock lock(mutex_);
    ThreadPool& pool = pools_.emplace_back(*this);
    for (size_t i = 0; i < thread_count && !is_stopped_; ++i) {
      threads_.push_back(start_thread(pool, name, priority, [&pool] { pool.run_jobs(); }));
    }
    return pool;
  }

  void dedicate_cores(std::span<EventLoop* const> loops) override {
    constexpr size_t kMaximumSpareCoreCount = 2;
    const size_t core_count = count_allowed_cores();
    if (loops.size() < 2 || core_count < loops.size() || core_count > loops.size() + kMaximumSpareCoreCount) return;
    const size_t spare_count = core_count - loops.size();
    const cpu_set_t shared_cores = *select_allowed_cores(0, spare_count > 0 ? spare_count : core_count);
    std::vector<cpu_set_t> loop_cores(loops.size());
    for (size_t i = 0; i < loops.size(); ++i) loop_cores[i] = *select_allowed_cores(spare_count + i, 1);
    const std::scoped_lock lock(mutex_);
    if (monitor_thread_.joinable())
      pthread_setaffinity_np(monitor_thread_.native_handle(), sizeof shared_cores, &shared_cores);
    for (std::jthread& thread : threads_)
      pthread_setaffinity_np(thread.native_handle(), sizeof shared_cores, &shared_cores);
    for (size_t i = 0; i < loops.size(); ++i) {
      loops[i]->post([cores = loop_cores[i]] { sched_setaffinity(0, sizeof cores, &cores); });
    }
  }

  void stop() override {
    {
      const std::scoped_lock lock(mutex_);
      is_stopped_ = true;
    }
    monitor_.stop();
    monitor_thread_ = {};
    for (EpollEventLoop* loop : started_loops_) loop->stop();
    for (ThreadPool& pool : pools_) pool.stop();
    threads_.clear();
    Executor* const caller = Executor::current;
    for (EpollEventLoop& loop : loops_) {
      Executor::current = &loop;
      loop.stop_disk_reads();
      loop.destroy_coroutines();
    }
    Executor::current = caller;
  }

  void confine_bulk_threads(uint32_t core_count) override { restrict_idle_priority_threads(core_count); }

  uint32_t count_machine_cores() override { return sysconf(_SC_NPROCESSORS_ONLN); }

  TimePoint get_monotonic_time() override { return read_system_clock(); }
  std::chrono::system_clock::time_point get_wall_time() override { return std::chrono::system_clock::now(); }

  Duration get_thread_cpu_time() override { return read_cpu_time(); }

  void sleep_thread(Duration duration) override { std::this_thread::sleep_for(duration); }

  uint64_t draw_random() override {
    thread_local absl::BitGen generator;
    return generator();
  }

  FileSystem& get_file_system() override { return get_system_file_system(); }
  Network& get_network() override { return get_socket_network(); }

  ProcessUsage get_process_usage() override {
    constexpr uint64_t kSectorBytes = 512;
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const auto count_microseconds = [](const timeval& time) -> uint64_t {
      return time.tv_sec * 1'000'000 + time.tv_usec;
    };
    return {count_microseconds(usage.ru_utime) + count_microseconds(usage.ru_stime),
            static_cast<uint64_t>(usage.ru_maxrss) * 1024,
            usage.ru_inblock * kSectorBytes,
            usage.ru_oublock * kSectorBytes,
            count_sent_bytes(),
            read_cpu_waits().microseconds,
            static_cast<uint64_t>(read_stolen_time() / 1us)};
  }

  ForegroundDelays get_foreground_delays() override {
    return {read_cpu_waits(),
            foreground_disk_reads.get_total(),
            foreground_disk_writes.get_total(),
            {},
            static_cast<uint64_t>(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID) / 1us)};
  }

  uint64_t get_resident_bytes() override { return read_anonymous_resident_bytes(); }
  void release_free_memory() override { mi_collect(/*force=*/true); }

  void terminate_node(std::string_view reason) override {
    spdlog::critical("terminating: {}", reason);
    spdlog::default_logger()->flush();
    _exit(EXIT_FAILURE);
  }

  void restart_node(std::string_view reason) override {
    spdlog::warn("restarting: {}", reason);
    spdlog::default_logger()->flush();
    std::vector<std::string> arguments;
    std::ifstream command_line("/proc/self/cmdline");
    for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
    std::vector<char*> argument_pointers(arguments.size() + 1);
    std::ranges::transform(arguments, argument_pointers.begin(), [](std::string& argument) { return argument.data(); });
    restore_initial_cores();
    // During execv(), Linux refuses to create threads. Another thread's exception must not abort the process meanwhile.
    std::set_terminate([] {
      for (;;) pause();
    });
    execv("/proc/self/exe", argument_pointers.data());
    terminate_node(fmt::format("execv failed: {}", std::generic_category().message(errno)));
  }

 private:
  LoopMonitor& start_monitor(Priority loop_priority) {
    if (loop_priority != Priority::kBulk) monitor_.enable_foreground_intervals();
    const std::scoped_lock lock(mutex_);
    if (is_stopped_ || monitor_thread_.joinable()) return monitor_;
    monitor_thread_ = std::jthread([this] {
      set_thread_name("loop-monitor");
      set_thread_priority(Priority::kInteractive);
      monitor_.run();
    });
    return monitor_;
  }

  LoopMonitor monitor_;
  std::jthread monitor_thread_;
  std::mutex mutex_;
  bool is_stopped_ = false;
  std::vector<EpollEventLoop*> started_loops_;
  std::deque<EpollEventLoop> loops_;
  std::deque<ThreadPool> pools_;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<SystemEnvironment> SystemEnvironment::create() { return std::make_unique<LinuxEnvironment>(); }

}  // namespace sidedb
