// The Environment of one run of one node. All its executors share the simulation's thread, interleaved by the seed.
#pragma once

#include <algorithm>
#include <deque>

#include "runtime/node.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_network.h"

namespace sidedb {

// Two clocks' rates then differ by up to 11.9%, and leases must tolerate 12% (docs/log.md).
constexpr int64_t kMaximumClockDriftPerMillion = 56'000;

struct SchedulingConditions {
  Duration maximum_job_delay = 1ms;  // of a thread-pool job, which stands for disk I/O or computation
  double long_job_delay_probability = 0;
  Duration maximum_long_job_delay = 200ms;
  Duration log_stall_end_time{};  // log nodes start no write before this simulated time
};

enum class ProcessEnd : uint8_t { kKill, kPowerLoss, kRestart };

class SimulatedProcess final : public Environment {
 public:
  // on_end runs in an event of its own after the process has ended itself.
  SimulatedProcess(EventQueue& events, const SchedulingConditions& conditions, SimulatedDisk& disk,
                   SimulatedNetwork& network, const std::string& host, std::function<void(ProcessEnd)> on_end);
  ~SimulatedProcess() override;

  EventLoop& create_event_loop(std::string_view name, Priority priority) override;
  Executor& create_thread_pool(std::string_view name, size_t thread_count, Priority priority) override;
  TimePoint get_monotonic_time() override;
  std::chrono::system_clock::time_point get_wall_time() override;
  uint64_t draw_random() override { return events_.draw_bits(); }
  FileSystem& get_file_system() override { return *file_system_; }
  Network& get_network() override { return *network_; }
  ProcessUsage get_process_usage() override { return {}; }
  void terminate_node(std::string_view reason) override;
  void restart_node(std::string_view reason) override;

  const std::string& get_host() const { return host_; }
  bool is_running() const { return is_running_; }
  void set_paused(bool is_paused);
  // Pauses the process and stops its clock, until set_paused(false).
  void freeze();
  // True once the clock has stopped, after which the process overestimates its leases.
  bool has_been_frozen() const { return freeze_time_ || frozen_duration_ > Duration(); }
  // The power fails just before the operation_count-th modifying disk operation from now.
  void set_power_loss_countdown(uint64_t operation_count) { power_loss_countdown_ = operation_count; }

  // Destroys the coroutines, the pending callbacks and then node. Not from inside this process.
  void destroy(ProcessEnd end);

  std::unique_ptr<Node> node;

 private:
  class SimulatedLoop;
  class SimulatedPool;

  void schedule(Executor& executor, Duration delay, Callback callback);
  void run_callback(Executor& executor, Callback callback);
  void end_from_inside(ProcessEnd end);

  EventQueue& events_;
  const SchedulingConditions& conditions_;
  std::string host_;
  std::function<void(ProcessEnd)> on_end_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<Network> network_;
  // The clock starts at a random value. Nearly half of the clocks have the maximum drift, in either direction.
  Duration clock_offset_ = events_.draw_duration(1h, 1000h);
  int64_t clock_drift_per_million_ = std::clamp(static_cast<int64_t>(events_.draw_integer(200'001)) - 100'000,
                                                -kMaximumClockDriftPerMillion, kMaximumClockDriftPerMillion);
  std::optional<Duration> freeze_time_;
  Duration frozen_duration_{};
  bool is_running_ = true;
  bool can_send_ = true;
  bool is_paused_ = false;
  uint64_t power_loss_countdown_ = 0;
  std::vector<std::unique_ptr<SimulatedLoop>> loops_;
  std::vector<std::unique_ptr<SimulatedPool>> pools_;
  std::deque<std::pair<Executor*, Callback>> paused_callbacks_;
};

}  // namespace sidedb
