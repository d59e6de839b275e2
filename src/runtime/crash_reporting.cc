#include "runtime/crash_reporting.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstring>

namespace sidedb {
namespace {

constexpr size_t kMaximumCrashedWorkerCount = 2;
constexpr const char* kCrashAgeMetric = "crash_age_microseconds";
constexpr size_t kSignalStackBytes = size_t{64} << 10;

std::atomic<pid_t> reporting_thread_id = 0;
std::atomic<int64_t> crash_time_microseconds = 0;
std::array<struct sigaction, NSIG> previous_signal_actions;

pid_t read_own_thread_id() { return static_cast<pid_t>(syscall(SYS_gettid)); }

int64_t read_monotonic_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

// The memory of the process may be corrupt, so they must produce no more results. Async-signal-safe.
void stop_other_threads(int signal_number) {
  const int directory = open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 4096> entries{};
  for (int64_t size = 0; (size = syscall(SYS_getdents64, directory, entries.data(), entries.size())) > 0;) {
    for (int64_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + offset);
      offset += entry->d_reclen;
      pid_t thread_id = 0;
      std::from_chars(entry->d_name, entry->d_name + std::strlen(entry->d_name), thread_id);
      if (thread_id != 0 && thread_id != read_own_thread_id() && thread_id != reporting_thread_id)
        syscall(SYS_tgkill, getpid(), thread_id, signal_number);
    }
  }
}

void handle_fatal_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  if (read_own_thread_id() != reporting_thread_id) {
    int64_t no_crash = 0;
    if (!crash_time_microseconds.compare_exchange_strong(no_crash, read_monotonic_microseconds())) {
      for (;;) pause();
    }
    stop_other_threads(signal_number);
    timespec remaining_time{.tv_sec = kCrashReportDuration / 1s};
    while (nanosleep(&remaining_time, &remaining_time) != 0) continue;
  }
  // A faulting instruction runs again after the return, so a core dump or a sanitizer shows the original fault.
  sigaction(signal_number, &previous_signal_actions[signal_number], nullptr);
  if (information->si_code <= SI_USER) std::raise(signal_number);
}

class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_.get(), .ss_size = kSignalStackBytes};
    sigaltstack(&stack, &previous_stack_);
  }
  SignalStack(const SignalStack&) = delete;
  ~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

 private:
  using Memory = std::array<char, kSignalStackBytes>;

  std::unique_ptr<Memory> memory_ = std::make_unique_for_overwrite<Memory>();
  stack_t previous_stack_{};
};

}  // namespace

void enable_crash_reporting() {
  reporting_thread_id = read_own_thread_id();
  struct sigaction action{};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT})
    sigaction(signal_number, &action, &previous_signal_actions[signal_number]);
}

void install_signal_stack() {
  if (reporting_thread_id == 0) return;
  thread_local const SignalStack stack;
}

std::optional<NodeStatus> get_crash_status() {
  const int64_t crash_time = crash_time_microseconds;
  if (crash_time == 0) return std::nullopt;
  return NodeStatus{.is_recovering = true, .metrics = {{kCrashAgeMetric, read_monotonic_microseconds() - crash_time}}};
}

std::optional<TimePoint> find_crash_time(const NodeStatus& status) {
  if (!status.metrics.contains(kCrashAgeMetric)) return std::nullopt;
  return get_monotonic_time() - std::chrono::microseconds(status.get_metric(kCrashAgeMetric));
}

Status CrashedWorkers::add_worker(const std::string& name) {
  names_.insert(name);
  if (names_.size() < kMaximumCrashedWorkerCount) return Ok{};
  return Error{ErrorCode::kInternalError,
               fmt::format("scan workers {} crashed while running the statement", fmt::join(names_, " and ")),
               "The statement is not started on another worker, because it may have caused the crashes.",
               "Report the statement with the logs of these workers."};
}

}  // namespace sidedb
