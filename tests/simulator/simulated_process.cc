#include "simulator/simulated_process.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace sidedb {

class SimulatedProcess::SimulatedLoop final : public EventLoop {
 public:
  explicit SimulatedLoop(SimulatedProcess& process) : EventLoop(process), process_(process) {}

  // Each event runs the oldest callback, so random delays interleave the loops without reordering one loop's work.
  void post(Callback callback) override {
    if (!process_.is_running_) return;
    ready_callbacks_.push_back(std::move(callback));
    process_.schedule(*this, process_.events_.draw_duration(1us, 20us), [this] {
      Callback next = std::move(ready_callbacks_.front());
      ready_callbacks_.pop_front();
      next();
    });
  }

  TimerId start_timer(TimePoint deadline, Callback callback) override {
    const TimerId timer{deadline, ++last_timer_number_};
    timers_.emplace(timer, std::move(callback));
    arm_timer();
    return timer;
  }

  void cancel_timer(TimerId timer) override { timers_.erase(timer); }

  void destroy_callbacks() {
    ready_callbacks_.clear();
    timers_.clear();
  }

 private:
  void arm_timer() {
    if (timers_.empty() || timers_.begin()->first.first >= armed_deadline_) return;
    armed_deadline_ = timers_.begin()->first.first;
    const Duration delay = std::min<Duration>(armed_deadline_ - process_.get_monotonic_time(), 1h);
    const Duration true_delay(__int128{delay.count()} * 1'000'000 / (1'000'000 + process_.clock_drift_per_million_));
    process_.schedule(*this, true_delay + 1us, [this, deadline = armed_deadline_] {
      if (deadline != armed_deadline_) return;
      while (!timers_.empty() && timers_.begin()->first.first < process_.get_monotonic_time() && process_.is_running_) {
        timers_.extract(timers_.begin()).mapped()();
      }
      armed_deadline_ = TimePoint::max();
      arm_timer();
    });
  }

  SimulatedProcess& process_;
  std::deque<Callback> ready_callbacks_;
  std::map<TimerId, Callback> timers_;
  TimePoint armed_deadline_ = TimePoint::max();
  uint64_t last_timer_number_ = 0;
};

// A job runs in one step, at the end of a random service time on the thread that is free first.
class SimulatedProcess::SimulatedPool final : public Executor {
 public:
  SimulatedPool(SimulatedProcess& process, size_t thread_count, bool is_log_writer)
      : Executor(process), process_(process), is_log_writer_(is_log_writer), thread_busy_until_(thread_count) {}

  void post(Callback callback) override {
    EventQueue& events = process_.events_;
    const SchedulingConditions& conditions = process_.conditions_;
    const bool is_long = events.draw_chance(conditions.long_job_delay_probability);
    Duration& busy_until = *std::ranges::min_element(thread_busy_until_);
    if (is_log_writer_) busy_until = std::max(busy_until, conditions.log_stall_end_time);
    busy_until = std::max(busy_until, events.get_time()) +
                 events.draw_duration(10us, is_long ? conditions.maximum_long_job_delay : conditions.maximum_job_delay);
    process_.schedule(*this, busy_until - events.get_time(), std::move(callback));
  }

 private:
  SimulatedProcess& process_;
  const bool is_log_writer_;
  std::vector<Duration> thread_busy_until_;
};

SimulatedProcess::SimulatedProcess(EventQueue& events, const SchedulingConditions& conditions, SimulatedDisk& disk,
                                   SimulatedNetwork& network, const std::string& host,
                                   std::function<void(ProcessEnd)> on_end)
    : events_(events), conditions_(conditions), host_(host), on_end_(std::move(on_end)) {
  file_system_ = disk.create_file_system([this] {
    const bool loses_power = power_loss_countdown_ == 1;
    if (power_loss_countdown_ > 0) --power_loss_countdown_;
    if (loses_power) end_from_inside(ProcessEnd::kPowerLoss);
    return is_running_;
  });
  network_ = network.create_network(host, [this] { return can_send_; });
}

SimulatedProcess::~SimulatedProcess() = default;

EventLoop& SimulatedProcess::create_event_loop(std::string_view, Priority) {
  return *loops_.emplace_back(std::make_unique<SimulatedLoop>(*this));
}

Executor& SimulatedProcess::create_thread_pool(std::string_view name, size_t thread_count, Priority) {
  return *pools_.emplace_back(std::make_unique<SimulatedPool>(*this, thread_count, name == "log-write"));
}

TimePoint SimulatedProcess::get_monotonic_time() {
  const Duration time = freeze_time_.value_or(events_.get_time()) - frozen_duration_;
  const auto drift = static_cast<int64_t>(__int128{time.count()} * clock_drift_per_million_ / 1'000'000);
  return TimePoint(clock_offset_ + time + Duration(drift));
}

std::chrono::system_clock::time_point SimulatedProcess::get_wall_time() {
  return std::chrono::sys_days(std::chrono::year(2027) / 1 / 1) + events_.get_time();
}

void SimulatedProcess::terminate_node(std::string_view reason) {
  spdlog::warn("terminating: {}", reason);
  end_from_inside(ProcessEnd::kKill);
}

void SimulatedProcess::restart_node(std::string_view reason) {
  spdlog::warn("restarting: {}", reason);
  end_from_inside(ProcessEnd::kRestart);
}

void SimulatedProcess::end_from_inside(ProcessEnd end) {
  if (!std::exchange(is_running_, false)) return;
  can_send_ = false;
  events_.schedule({}, [this, end] { on_end_(end); }, this);
}

void SimulatedProcess::schedule(Executor& executor, Duration delay, Callback callback) {
  if (!is_running_) return;
  events_.schedule(
      delay,
      [this, &executor, callback = std::move(callback)]() mutable { run_callback(executor, std::move(callback)); },
      this);
}

void SimulatedProcess::run_callback(Executor& executor, Callback callback) {
  if (is_paused_ || !is_running_) {
    paused_callbacks_.emplace_back(&executor, std::move(callback));
    return;
  }
  Executor* const previous = std::exchange(Executor::current, &executor);
  std::exchange(callback, nullptr)();
  Executor::current = previous;
}

void SimulatedProcess::freeze() {
  is_paused_ = true;
  if (!freeze_time_) freeze_time_ = events_.get_time();
}

void SimulatedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  if (freeze_time_) frozen_duration_ += events_.get_time() - *std::exchange(freeze_time_, std::nullopt);
  // The executors wake in a random order, but each keeps the order of its own callbacks.
  std::map<Executor*, Duration> wake_delays;
  for (auto& [executor, callback] : std::exchange(paused_callbacks_, {})) {
    if (!wake_delays.contains(executor)) wake_delays[executor] = events_.draw_duration(0us, 10us);
    schedule(*executor, wake_delays[executor], std::move(callback));
  }
}

void SimulatedProcess::destroy(ProcessEnd end) {
  is_running_ = false;
  // The kernel closes a killed process's sockets; after a power loss the peers hear nothing.
  can_send_ = end != ProcessEnd::kPowerLoss;
  Executor* const previous = Executor::current;
  for (const auto& loop : loops_) {
    Executor::current = loop.get();
    loop->destroy_coroutines();
  }
  for (const auto& loop : loops_) loop->destroy_callbacks();
  paused_callbacks_.clear();
  events_.cancel_events(this);
  Executor::current = loops_.front().get();
  node.reset();
  Executor::current = previous;
  can_send_ = false;
}

}  // namespace sidedb
