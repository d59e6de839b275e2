#include "simulation/cluster/fault_injector.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster)
      : cluster_(cluster), simulation_(cluster.get_simulation()), events_(simulation_.get_events()) {}

  size_t run(Duration duration) {
    const Duration end_time = events_.get_time() + duration;
    const Duration maximum_gap = events_.draw_duration(500ms, 4s);
    if (events_.draw_chance(0.5)) {
      simulation_.get_network().conditions = {.long_delay_probability = 0.002, .reset_probability = 0.0005};
      simulation_.scheduling = {.maximum_job_delay = 3ms, .long_job_delay_probability = 0.005};
    }
    while (events_.get_time() < end_time) {
      simulation_.run_for(events_.draw_duration(0ms, maximum_gap));
      if (events_.draw_chance(0.25)) {
        lose_data();
      } else {
        inject_transient_fault();
      }
    }
    end_transient_faults();
    simulation_.get_network().conditions = {};
    simulation_.scheduling = {};
    return fault_count_;
  }

 private:
  template <typename Container>
  const auto& draw_element(const Container& elements) {
    return *std::next(elements.begin(), events_.draw_integer(elements.size()));
  }

  void count_fault(std::string_view description, const std::string& target) {
    ++fault_count_;
    spdlog::warn("fault: {} {}", description, target);
  }

  void restore_machine(SimulatedMachine& machine) {
    machine.cut_power_after_disk_operations(0);
    machine.get_disk().set_capacity(uint64_t{1} << 40);
    machine.resume();
    machine.start();
  }

  void restore_later(SimulatedMachine& machine) {
    const Duration delay = events_.draw_duration(0ms, events_.draw_chance(0.25) ? 8s : 1500ms);
    events_.schedule(delay, [this, &machine] { restore_machine(machine); }, this);
  }

  void end_transient_faults() {
    events_.cancel_events(this);
    simulation_.get_network().heal();
    for (const std::string& name : cluster_.list_machines()) restore_machine(simulation_.get_machine(name));
  }

  void inject_transient_fault() {
    const std::string& name = draw_element(cluster_.list_machines());
    SimulatedMachine& machine = simulation_.get_machine(name);
    const bool is_node = cluster_.get_config().find_node(name) != nullptr;
    const uint64_t kind = events_.draw_integer(20);
    if (kind < 3) {
      count_fault("kill", name);
      machine.kill();
    } else if (kind < 6) {
      count_fault("power loss of", name);
      machine.cut_power();
    } else if (kind < 9 && is_node) {
      count_fault("power loss during a disk operation of", name);
      machine.cut_power_after_disk_operations(1 + events_.draw_integer(20));
    } else if (kind == 9 && is_node) {
      count_fault("full disk of", name);
      machine.get_disk().set_capacity(machine.get_disk().get_used_bytes());
    } else if (kind == 10 && is_node) {
      count_fault("failing sync of", name);
      machine.get_disk().fail_next_sync();
    } else if (kind == 11) {
      count_fault("power loss of", "all machines");
      for (const std::string& other : cluster_.list_machines()) {
        simulation_.get_machine(other).cut_power();
        restore_later(simulation_.get_machine(other));
      }
    } else if (kind < 16) {
      count_fault("pause", name);
      machine.pause();
    } else {
      partition_machine(name);
    }
    restore_later(machine);
  }

  // Blocks a random subset of the machine's links, in one direction or both.
  void partition_machine(const std::string& name) {
    count_fault("partition", name);
    const uint64_t directions = 1 + events_.draw_integer(3);
    const double probability = events_.draw_chance(0.5) ? 1 : 0.5;
    for (const std::string& other : cluster_.list_machines()) {
      if (other == name || !events_.draw_chance(probability)) continue;
      if ((directions & 1) != 0) simulation_.get_network().block_link(name, other);
      if ((directions & 2) != 0) simulation_.get_network().block_link(other, name);
    }
    events_.schedule(events_.draw_duration(100ms, 5s), [this] { simulation_.get_network().heal(); }, this);
  }

  void lose_data() {
    if (!cluster_.find_degradation().empty()) return;
    const Role role = events_.draw_chance(0.5) ? Role::kLogNode : Role::kPageServer;
    // A corrupt byte can stay unnoticed, so no other node of the role may lose data afterwards.
    const std::string name = corrupted_nodes_.contains(role)
                                 ? corrupted_nodes_[role]
                                 : draw_element(cluster_.get_config().list_nodes(role))->name;
    SimulatedMachine& machine = simulation_.get_machine(name);
    SimulatedDisk::Image image = machine.get_disk().copy_image();
    const uint64_t kind = events_.draw_integer(4);
    if (kind == 0 && !image.empty()) {
      const auto& [path, contents] = draw_element(image);
      const uint64_t offset = events_.draw_integer(contents.size() + 1);
      count_fault(fmt::format("corrupt byte {} of {} on", offset, path), name);
      corrupted_nodes_[role] = name;
      if (events_.draw_chance(0.5)) machine.kill();
      machine.get_disk().corrupt_byte(path, offset);
      restore_later(machine);
    } else if (kind == 1) {
      count_fault("empty disk of", name);
      machine.cut_power();
      machine.get_disk().restore_image({});
      restore_later(machine);
    } else {
      roll_back_disk(machine, role, image);
    }
  }

  void roll_back_disk(SimulatedMachine& machine, Role role, const SimulatedDisk::Image& image) {
    simulation_.run_for(events_.draw_duration(100ms, 4s));
    // Only its peers or the primary can notice that a log node's disk is old, so they must be reachable.
    if (role == Role::kLogNode) end_transient_faults();
    if (!cluster_.find_degradation().empty()) return;
    count_fault("old disk of", machine.get_name());
    machine.cut_power();
    machine.get_disk().restore_image(image);
    restore_later(machine);
    for (int attempt = 0; role == Role::kLogNode && attempt < 60 && !cluster_.find_degradation().empty(); ++attempt) {
      simulation_.run_for(500ms);
    }
  }

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  EventQueue& events_;
  std::map<Role, std::string> corrupted_nodes_;
  size_t fault_count_ = 0;
};

}  // namespace

size_t inject_faults(SimulatedCluster& cluster, Duration duration) { return FaultInjector(cluster).run(duration); }

}  // namespace sidedb
