// A deterministic simulation of several machines on one thread. The same seed replays the same run.
//
//   Simulation simulation(seed);
//   SimulatedMachine& log_node = simulation.add_machine("log-1", [&] { return start_log_node(cluster, config); });
//   SimulatedMachine& client = simulation.add_machine("client");
//   auto result = simulation.run_task(client, [&]() -> Task<Status> { ... });
//   log_node.cut_power();
//
// A machine's name is its host name. Declare what the nodes refer to, such as the ClusterConfig, before the Simulation.
// Log output is off unless SIDEDB_LOG_LEVEL is set, and then carries the virtual time and the machine.
#pragma once

#include "common/result.h"
#include "simulator/simulated_process.h"

namespace sidedb {

// The methods that change the process must not be called from that machine's own code.
class SimulatedMachine {
 public:
  // Awaited on the main loop of each new process. After an error the process ends.
  using Boot = std::function<Task<Result<std::unique_ptr<Node>>>()>;

  SimulatedMachine(class Simulation& simulation, std::string name, Boot boot);

  // Each does nothing if the machine is already in the resulting state.
  void start();
  void kill();       // unsynced writes survive, as after SIGKILL
  void cut_power();  // unsynced writes may be lost, and peers see no close
  void pause();
  void freeze();  // a pause during which the clock stops, as in a frozen virtual machine
  void resume();
  // Cuts the power just before the operation_count-th modifying disk operation from now.
  void cut_power_after_disk_operations(uint64_t operation_count);

  const std::string& get_name() const { return name_; }
  bool is_running() const { return process_ && process_->is_running(); }
  bool has_been_frozen() const { return process_ && process_->has_been_frozen(); }
  SimulatedDisk& get_disk() { return disk_; }
  // Of the current process. The node is null until its boot has finished.
  EventLoop& get_main_loop() const { return *main_loop_; }
  Node* get_node() const { return process_ ? process_->node.get() : nullptr; }

 private:
  void end_process(ProcessEnd end);

  Simulation& simulation_;
  std::string name_;
  Boot boot_;
  SimulatedDisk disk_;
  std::deque<SimulatedProcess> all_processes_;  // ended ones stay, because other objects may still post to their loops
  SimulatedProcess* process_ = nullptr;
  EventLoop* main_loop_ = nullptr;
};

class Simulation {
 public:
  explicit Simulation(uint64_t seed);
  ~Simulation();

  // Adds a machine and starts it.
  SimulatedMachine& add_machine(const std::string& name, SimulatedMachine::Boot boot = {});
  SimulatedMachine& get_machine(const std::string& name) { return machines_.at(name); }

  // Blocks both directions between machine and every other, until get_network().heal().
  void isolate_machine(const std::string& name);

  void run_for(Duration duration);
  // Returns false if is_done is still false after timeout of virtual time.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);

  // Runs the task that make_task returns on machine's main loop, and returns its value. Aborts after timeout.
  template <typename Function, typename T = typename std::invoke_result_t<Function>::ValueType>
  T run_task(SimulatedMachine& machine, Function make_task, Duration timeout = 600s) {
    std::optional<T> result;
    spawn_on(machine.get_main_loop(), [&]() -> Task<> { result.emplace(co_await make_task()); });
    SIDEDB_CHECK(run_until([&] { return result.has_value(); }, timeout), "seed {}: a task on {} did not end", seed_,
                 machine.get_name());
    return *std::move(result);
  }

  // The true time, seeded random draws, and events that run outside any machine.
  EventQueue& get_events() { return events_; }
  SimulatedNetwork& get_network() { return network_; }

  SchedulingConditions scheduling;

 private:
  uint64_t seed_;
  EventQueue events_;
  SimulatedNetwork network_{events_};
  std::map<std::string, SimulatedMachine> machines_;
};

// The seeds that a test runs: 1 to default_count, or as SIDEDB_SEEDS says ("17" or "1000-1999").
std::vector<uint64_t> list_simulation_seeds(uint64_t default_count);

}  // namespace sidedb
