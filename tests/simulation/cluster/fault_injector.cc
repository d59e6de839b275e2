#include "simulation/cluster/fault_injector.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/stored_pages.h"
#include "simulation/log_damage.h"

namespace sidedb {
namespace {

constexpr Duration kEventTimeout = 1500ms;
constexpr Duration kLagTimeout = 15s;
// The workload does not write more.
constexpr uint64_t kReachableLogBytes = 1 << 20;
constexpr std::array kSensitiveEvents = {
    ProtocolEvent::kAcknowledgment, ProtocolEvent::kAcknowledgment, ProtocolEvent::kSeal,
    ProtocolEvent::kPublishRequest, ProtocolEvent::kPublish,        ProtocolEvent::kPublish,
    ProtocolEvent::kJoin,           ProtocolEvent::kPromotion,      ProtocolEvent::kSplit,
    ProtocolEvent::kFailover,       ProtocolEvent::kTruncation};

class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster)
      : cluster_(cluster),
        simulation_(cluster.get_simulation()),
        events_(simulation_.get_events()),
        workload_(cluster.get_workload()) {}

  size_t run(Duration duration) {
    const Duration end_time = events_.get_time() + duration;
    const Duration maximum_gap = events_.draw_duration(200ms, 3s);
    if (events_.draw_chance(0.5)) {
      simulation_.get_network().conditions = {.long_delay_probability = 0.002, .reset_probability = 0.0005};
      simulation_.scheduling = {.maximum_job_delay = 3ms, .long_job_delay_probability = 0.005};
    }
    while (events_.get_time() < end_time) {
      simulation_.run_for(events_.draw_duration(0ms, maximum_gap));
      if (events_.draw_chance(0.25)) {
        lose_data();
      } else if (events_.draw_chance(0.08)) {
        lose_machine();
      } else if (events_.draw_chance(0.1)) {
        corrupt_pages();
      } else if (events_.draw_chance(0.06)) {
        damage_log_tail();
      } else if (events_.draw_chance(0.06)) {
        freeze_primary();
      } else if (events_.draw_chance(0.04)) {
        interrupt_loads();
      } else {
        wait_for_sensitive_moment();
        inject_transient_fault(draw_element(cluster_.list_machines()));
      }
    }
    end_transient_faults();
    simulation_.get_network().conditions = {};
    simulation_.scheduling = {};
    return fault_count_;
  }

 private:
  template <typename Container>
  const Container::value_type& draw_element(const Container& elements) {
    return *std::next(elements.begin(), events_.draw_integer(elements.size()));
  }

  void count_fault(std::string_view description, const std::string& target) {
    ++fault_count_;
    spdlog::warn("fault: {} {}", description, target);
  }

  std::string draw_node(Role role) { return draw_element(cluster_.get_config().list_nodes(role))->name; }

  void restore_later(SimulatedMachine& machine) {
    const Duration delay = events_.draw_duration(0ms, events_.draw_chance(0.25) ? 8s : 1500ms);
    events_.schedule(delay, [this, &machine] { cluster_.restore_machine(machine.get_name()); }, this);
  }

  void end_transient_faults() {
    events_.cancel_events(this);
    simulation_.get_network().heal();
    for (const std::string& name : cluster_.list_machines()) cluster_.restore_machine(name);
  }

  void cut_all_power() {
    count_fault("power loss of", "all machines");
    for (const std::string& name : cluster_.list_machines()) {
      simulation_.get_machine(name).cut_power();
      restore_later(simulation_.get_machine(name));
    }
  }

  void inject_transient_fault(const std::string& name) {
    SimulatedMachine& machine = simulation_.get_machine(name);
    const bool is_node = cluster_.get_config().find_node(name) != nullptr;
    const uint64_t kind = events_.draw_integer(23);
    if (kind == 20) return partition_primary_with_minority();
    if (kind > 20) return cut_page_server_power_for_long();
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
      cut_all_power();
    } else if (kind == 12) {
      count_fault("stopped clock of", name);
      machine.freeze();
    } else if (kind < 16) {
      count_fault("pause", name);
      machine.pause();
    } else {
      partition_machine(name);
    }
    restore_later(machine);
  }

  // Long enough for a failover, of which the primary's clock shows nothing.
  void freeze_primary() {
    const std::string name = workload_.catalog->term ? workload_.catalog->primary : draw_node(Role::kPrimary);
    count_fault("stopped clock of", name);
    simulation_.get_machine(name).freeze();
    simulation_.isolate_machine(name);
    events_.schedule(events_.draw_duration(1500ms, 4s), [this, name] { cluster_.restore_machine(name); }, this);
    heal_later();
  }

  // Delays a seal until the driver has saved its progress, and then restarts the drivers, so that the load is resumed.
  void interrupt_loads() {
    if (!cluster_.wait_for_event(ProtocolEvent::kSealRequest, kEventTimeout)) return;
    const std::array drivers = {"driver-1", "driver-2"};
    for (const char* driver : drivers) simulation_.get_network().block_link(driver, workload_.catalog->primary);
    simulation_.run_for(400ms);
    for (const char* driver : drivers) {
      count_fault("kill", driver);
      simulation_.get_machine(driver).kill();
      restore_later(simulation_.get_machine(driver));
    }
    heal_later();
  }

  // Only a bare majority gets the last commits. All machines stop, one node of that majority loses its last write, and
  // the others of it start late.
  void damage_log_tail() {
    check_repairs();
    if (!may_lose_data(Role::kLogNode)) return;
    std::vector<std::string> names;
    for (const NodeConfig* node : cluster_.get_config().list_nodes(Role::kLogNode)) names.push_back(node->name);
    const std::string damaged_name = corrupted_nodes_.try_emplace(Role::kLogNode, draw_element(names)).first->second;
    std::ranges::rotate(names, std::ranges::find(names, damaged_name));
    const size_t majority = names.size() / 2 + 1;
    end_transient_faults();
    for (const std::string& name : std::span(names).subspan(majority)) simulation_.get_machine(name).kill();
    for (int i = 0; i < 2; ++i) cluster_.wait_for_event(ProtocolEvent::kAcknowledgment, kEventTimeout);

    const auto damage = static_cast<TailDamage>(events_.draw_integer(static_cast<int>(TailDamage::kZeroedWrite) + 1));
    SimulatedMachine& damaged_node = simulation_.get_machine(damaged_name);
    const bool loses_power = damage != TailDamage::kZeroedWrite && events_.draw_chance(0.5);
    const bool may_damage = damage != TailDamage::kZeroedWrite || damaged_node.is_running();
    count_fault("damaged last write of", damaged_name);
    for (const std::string& name : cluster_.list_machines()) {
      SimulatedMachine& machine = simulation_.get_machine(name);
      loses_power ? machine.cut_power() : machine.kill();
      const bool is_late = std::ranges::count(std::span(names).subspan(1, majority - 1), name) > 0;
      const Duration delay = is_late ? events_.draw_duration(2s, 8s) : events_.draw_duration(0ms, 500ms);
      events_.schedule(delay, [this, name] { cluster_.restore_machine(name); }, this);
    }
    if (may_damage) damage_last_write(damaged_node.get_disk(), "/data", damage);
    unrepaired_roles_.insert(Role::kLogNode);
    simulation_.run_for(4s);
  }

  // Long enough for its replacement or eviction.
  void cut_page_server_power_for_long() {
    const std::string name = draw_node(Role::kPageServer);
    count_fault("long power loss of", name);
    simulation_.get_machine(name).cut_power();
    events_.schedule(events_.draw_duration(5s, 15s), [this, name] { cluster_.restore_machine(name); }, this);
  }

  // The primary and its clients stay connected to a minority of the log nodes.
  void partition_primary_with_minority() {
    std::set<std::string> side{workload_.catalog->term ? workload_.catalog->primary : draw_node(Role::kPrimary)};
    const size_t minority = cluster_.get_config().list_nodes(Role::kLogNode).size() / 2;
    while (side.size() < 1 + minority) side.insert(draw_node(Role::kLogNode));
    count_fault("partition", fmt::format("{}", fmt::join(side, " and ")));
    for (const std::string& other : cluster_.list_machines()) {
      if (side.contains(other)) continue;
      for (const std::string& name : side) {
        simulation_.get_network().block_link(name, other);
        simulation_.get_network().block_link(other, name);
      }
    }
    heal_later();
  }

  void heal_later() {
    events_.schedule(events_.draw_duration(100ms, 5s), [this] { simulation_.get_network().heal(); }, this);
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
    heal_later();
  }

  // Faults that follow a protocol step at once find the bugs that random times rarely reach.
  void wait_for_sensitive_moment() {
    if (!events_.draw_chance(0.6)) return;
    cluster_.wait_for_event(draw_element(kSensitiveEvents), kEventTimeout);
    if (events_.draw_chance(0.5)) simulation_.run_for(events_.draw_duration(0ms, 5ms));
  }

  // Only one that the others can replace.
  void lose_machine() {
    const NodeConfig& node = draw_element(cluster_.get_config().nodes);
    const auto count_nodes = [&](Role role) -> size_t {
      return std::ranges::count(cluster_.get_config().nodes, role, &NodeConfig::role);
    };
    bool is_replaceable = count_nodes(node.role) > 1;
    if (node.role == Role::kPrimary || node.role == Role::kStandby) {
      is_replaceable = count_nodes(Role::kStandby) > 0;
    } else if (node.role == Role::kLogNode || node.role == Role::kPageServer) {
      check_repairs();
      is_replaceable = !corrupted_nodes_.contains(node.role) &&
                       (node.role == Role::kLogNode || count_nodes(node.role) > cluster_.get_settings().replica_count);
    }
    wait_for_sensitive_moment();
    if (!is_replaceable || !workload_.lost_machines.empty() || !may_lose_data(node.role)) return;
    count_fault("permanent loss of", node.name);
    cluster_.lose_machine(node.name);
    lost_role_ = node.role;
    unrepaired_roles_.insert(node.role);
  }

  void check_repairs() {
    if (unrepaired_roles_.empty()) return;
    if (cluster_.find_degradation().empty()) unrepaired_roles_.clear();
  }

  // Other nodes of the role may be down, as long as their disks have all the data and the cluster still counts them.
  bool may_lose_data(Role role) const {
    if (unrepaired_roles_.contains(role)) return false;
    if (role == Role::kLogNode) return lost_role_ != role && !workload_.history.log.empty();
    // An eviction gives up one of three copies, and two of those may be lost at once.
    return role != Role::kPageServer ||
           (workload_.catalog->count_under_replicated_shards() == 0 && !has_replica_on_lost_machine() &&
            (cluster_.get_settings().replica_count == 2 || is_eviction_distant()));
  }

  // A table that is created while too few page servers answer is also placed on silent ones.
  bool has_replica_on_lost_machine() const {
    return std::ranges::any_of(workload_.catalog->maps, [&](const auto& entry) {
      return std::ranges::any_of(entry.second->shards, [&](const Shard& shard) {
        return std::ranges::find_first_of(shard.replicas, workload_.lost_machines) != shard.replicas.end();
      });
    });
  }

  bool is_eviction_distant() const {
    return workload_.get_retained_log_bytes() < cluster_.get_settings().log_retention_limit_bytes * 3 / 4;
  }

  void lose_data() {
    check_repairs();
    const Role role = events_.draw_chance(0.5) ? Role::kLogNode : Role::kPageServer;
    // A corrupt byte can stay unnoticed, so no other node of the role may lose data afterwards.
    if (role == Role::kPageServer && has_corrupted_two_servers_) return;
    const std::string name = corrupted_nodes_.contains(role) ? corrupted_nodes_[role] : draw_node(role);
    SimulatedMachine& machine = simulation_.get_machine(name);
    const uint64_t kind = events_.draw_integer(5);
    if (kind >= 3) return roll_back_disk(machine, role);
    if (kind == 2) inject_transient_fault(draw_node(role));
    wait_for_sensitive_moment();
    if (!may_lose_data(role)) return;
    if (kind == 0) return corrupt_byte(machine, role);
    replace_disk(machine, role, {});
    const bool tolerates_two = role == Role::kLogNode ? cluster_.get_config().list_nodes(role).size() == 5
                                                      : cluster_.get_settings().replica_count == 3;
    if (tolerates_two && events_.draw_chance(0.5)) replace_disk(simulation_.get_machine(draw_node(role)), role, {});
    if (events_.draw_chance(0.4)) cut_all_power();
  }

  // Aims at pages that are in use, on page servers that have lost no data before.
  void corrupt_pages() {
    check_repairs();
    if (corrupted_nodes_.contains(Role::kPageServer) || !may_lose_data(Role::kPageServer)) return;
    if (workload_.catalog->maps.empty()) return;
    const std::vector<NodeName> replicas = draw_element(draw_element(workload_.catalog->maps).second->shards).replicas;
    SimulatedMachine& first = simulation_.get_machine(replicas.front());
    SimulatedMachine& second = simulation_.get_machine(replicas.back());
    if (cluster_.get_settings().log_retention_limit_bytes < kReachableLogBytes && events_.draw_chance(0.8)) {
      return corrupt_page_before_eviction(first, second);
    }
    const auto pairs = list_disjoint_page_pairs(first, second);
    if (pairs.empty()) return;
    const auto& [first_page, second_page] = draw_element(pairs);
    ++fault_count_;
    corrupt_page(first, first_page);
    corrupt_page(second, second_page);
    corrupted_nodes_[Role::kPageServer] = first.get_name();
    has_corrupted_two_servers_ = true;
  }

  // Keeps lagging_server down until the log exceeds its limit, and corrupts a page of survivor shortly before that.
  void corrupt_page_before_eviction(SimulatedMachine& lagging_server, SimulatedMachine& survivor) {
    end_transient_faults();
    count_fault("long power loss of", lagging_server.get_name());
    lagging_server.cut_power();
    cluster_.wait_for_retained_log(0.6, kLagTimeout);
    const std::vector<StoredPage> pages = list_stored_pages(survivor);
    if (!pages.empty() && may_lose_data(Role::kPageServer)) {
      const StoredPage& page = draw_element(pages);
      corrupt_page(survivor, page);
      corrupted_nodes_[Role::kPageServer] = survivor.get_name();
      const bool exceeds_limit = cluster_.wait_for_retained_log(1.25, kLagTimeout);
      const ClusterSummary summary = cluster_.summarize();
      const auto status = summary.statuses.find(survivor.get_name());  // absent if it was removed meanwhile
      const bool is_incomplete =
          status != summary.statuses.end() && status->second && status->second->get_metric("incomplete_replicas") > 0;
      workload_.event_counts.add_event(ProtocolEvent::kEvictionRefusedForCorruption, exceeds_limit && is_incomplete);
    }
    restore_later(lagging_server);
  }

  void corrupt_byte(SimulatedMachine& machine, Role role) {
    const SimulatedDisk::Image image = machine.get_disk().copy_image();
    if (image.empty()) return;
    const auto& [path, contents] = draw_element(image);
    const uint64_t offset = events_.draw_integer(contents.size() + 1);
    count_fault(fmt::format("corrupt byte {} of {} on", offset, path), machine.get_name());
    corrupted_nodes_[role] = machine.get_name();
    if (events_.draw_chance(0.5)) machine.kill();
    if (events_.draw_chance(0.5)) {
      machine.get_disk().make_unreadable(path, offset);
    } else {
      machine.get_disk().corrupt_byte(path, offset);
    }
    restore_later(machine);
  }

  void replace_disk(SimulatedMachine& machine, Role role, const SimulatedDisk::Image& image,
                    void (SimulatedDisk::*restore)(const SimulatedDisk::Image&) = &SimulatedDisk::restore_image) {
    count_fault(image.empty() ? "empty disk of" : "old disk of", machine.get_name());
    machine.cut_power();
    (machine.get_disk().*restore)(image);
    restore_later(machine);
    unrepaired_roles_.insert(role);
    workload_.event_counts.add_event(role == Role::kLogNode ? ProtocolEvent::kLogNodeRebuild
                                                            : ProtocolEvent::kPageServerRebuild);
  }

  void roll_back_disk(SimulatedMachine& machine, Role role) {
    const SimulatedDisk::Image image = machine.get_disk().copy_image();
    simulation_.run_for(events_.draw_duration(100ms, 4s));
    const bool is_log_snapshot = role == Role::kLogNode && events_.draw_chance(0.5);
    if (is_log_snapshot) {
      // Only its peers or the primary can notice that a log node's volume is a snapshot, so they must be reachable.
      end_transient_faults();
      if (!cluster_.find_degradation().empty()) return;
    }
    wait_for_sensitive_moment();
    if (!may_lose_data(role)) return;
    replace_disk(machine, role, image,
                 is_log_snapshot ? &SimulatedDisk::restore_snapshot : &SimulatedDisk::restore_image);
    for (int attempt = 0; is_log_snapshot && attempt < 60 && !cluster_.find_degradation().empty(); ++attempt) {
      simulation_.run_for(500ms);
    }
  }

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  EventQueue& events_;
  Workload& workload_;
  std::map<Role, std::string> corrupted_nodes_;
  std::set<Role> unrepaired_roles_;  // that have lost data since the last state of full redundancy
  std::optional<Role> lost_role_;
  bool has_corrupted_two_servers_ = false;  // then no page server may lose more data
  size_t fault_count_ = 0;
};

}  // namespace

size_t inject_faults(SimulatedCluster& cluster, Duration duration) { return FaultInjector(cluster).run(duration); }

}  // namespace sidedb
