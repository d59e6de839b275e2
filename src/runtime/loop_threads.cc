#include "runtime/loop_threads.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <system_error>
#include <thread>

#include "runtime/core_affinity.h"
#include "runtime/crash_reporting.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// The heap pages of a thread are reused by others only after it has exited.
constexpr Duration kSpareThreadLifetime = 1s;
constexpr Duration kLongSectionCpuTime = 300us;  // after the detach

std::atomic<size_t> total_loop_thread_count = 0;

}  // namespace

LoopThreads::LoopThreads(EventLoop& loop, std::string name, Priority priority, std::function<void()> run_loop)
    : loop_(loop), name_(std::move(name)), priority_(priority), run_loop_(std::move(run_loop)) {
  total_loop_thread_count += thread_count_;
}

void DetachableSection::wait_for_loop() { loop_thread_state.threads->wait_for_loop(); }

void LoopThreads::run_thread() {
  current_thread = std::make_shared<Thread>(static_cast<pid_t>(syscall(SYS_gettid)));
  pthread_getcpuclockid(pthread_self(), &current_thread->cpu_clock);
  std::unique_lock lock(mutex_);
  for (;;) {
    ++spare_thread_count_;
    state_changed_.wait_for(lock, kSpareThreadLifetime, [this] { return !owner_ || is_stopped_; });
    --spare_thread_count_;
    if (owner_ || is_stopped_) break;
    owner_ = current_thread;
    if (has_sections_) loop_thread_state = {&activity_, this};
    lock.unlock();
    run_loop_();
    lock.lock();
    pass_loop();
    if (!owner_) break;  // the loop has stopped
  }
  lock.unlock();
  Executor::current = nullptr;
  loop_thread_state = {};
  if (release_thread_cache != nullptr) release_thread_cache();
  lock.lock();
  --thread_count_;
  --total_loop_thread_count;
  state_changed_.notify_all();
}

void LoopThreads::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  state_changed_.notify_all();
  state_changed_.wait(lock, [this] { return thread_count_ == 0; });
}

void LoopThreads::enable_sections() {
  const std::scoped_lock lock(mutex_);
  has_sections_ = true;
  loop_thread_state = {&activity_, this};
}

bool LoopThreads::take_handover_request() {
  if (!std::exchange(is_handover_requested_, false)) return false;
  const std::scoped_lock lock(mutex_);
  return !waiting_threads_.empty();  // detach_owner() may have given the loop to the thread that asked for it
}

bool LoopThreads::may_start_thread() const {
  return thread_count_ < kReservedThreadCount || total_loop_thread_count < kMaximumThreadCount;
}

void LoopThreads::pass_loop() {
  owner_ = nullptr;
  if (waiting_threads_.empty()) return;
  owner_ = std::move(waiting_threads_.front());
  waiting_threads_.pop_front();
  owner_->granted.release();
}

void LoopThreads::start_thread() {
  try {
    std::thread([this] {
      set_thread_name(name_);
      install_signal_stack();
      restore_scheduling();
      Executor::current = &loop_;
      run_thread();
    }).detach();
  } catch (const std::system_error&) {
    // The loop has no owner until a detached section ends.
    const std::scoped_lock lock(mutex_);
    --thread_count_;
    --total_loop_thread_count;
  }
}

void LoopThreads::detach_owner(uint64_t section) {
  std::shared_ptr<Thread> detached;
  bool has_spare_thread = false;
  bool starts_thread = false;
  {
    const std::scoped_lock lock(mutex_);
    has_spare_thread = spare_thread_count_ > 0;
    starts_thread = !has_spare_thread && may_start_thread();
    if (!has_spare_thread && !starts_thread && waiting_threads_.empty()) return;
    if (!activity_.section_count.compare_exchange_strong(section, section + 1, std::memory_order_acquire)) return;
    detached = std::move(owner_);
    if (!owner_cores_) sched_getaffinity(detached->id, sizeof(cpu_set_t), &owner_cores_.emplace());
    if (starts_thread) {
      ++thread_count_;
      ++total_loop_thread_count;
    } else if (!has_spare_thread) {
      pass_loop();
    }
  }
  const Duration detach_cpu_time = read_cpu_time(detached->cpu_clock);
  if (has_spare_thread) {
    state_changed_.notify_one();
  } else if (starts_thread) {
    start_thread();
  }
  if (priority_ != Priority::kBulk) set_thread_priority(Priority::kForeground, detached->id);
  const size_t core_count = count_allowed_cores();
  if (const Result<cpu_set_t> cores = select_allowed_cores(core_count / 2, core_count - core_count / 2)) {
    sched_setaffinity(detached->id, sizeof(cpu_set_t), &*cores);
  }
  detached->cpu_time_at_detach = detach_cpu_time;
  detached->confined.release();
}

void LoopThreads::wait_for_loop() {
  const Duration cpu_time = read_cpu_time(current_thread->cpu_clock);
  current_thread->confined.acquire();
  if (cpu_time - current_thread->cpu_time_at_detach > kLongSectionCpuTime) report_long_work();
  restore_scheduling();
  {
    const std::scoped_lock lock(mutex_);
    if (!owner_) {
      owner_ = current_thread;
      return;
    }
    waiting_threads_.push_back(current_thread);
  }
  // The calling thread does not own the loop, so it must post as any other thread does.
  Executor::current = nullptr;
  loop_.post([this] { loop_.post_background([this] { is_handover_requested_ = true; }); });
  Executor::current = &loop_;
  current_thread->granted.acquire();
}

void LoopThreads::restore_scheduling() {
  set_thread_priority(priority_);
  sched_setaffinity(0, sizeof(cpu_set_t), &*owner_cores_);
}

}  // namespace sidedb
