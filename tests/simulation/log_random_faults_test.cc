// Random faults against the log. SIDEDB_SEEDS selects other seeds.
#include <gtest/gtest.h>

#include "simulation/log_cluster.h"
#include "simulation/log_damage.h"

namespace sidedb {
namespace {

// The way in which a minority of the log nodes loses data in one run.
enum class DataLoss : uint8_t {
  kNone,
  kEmptyDisk,
  kOldCopy,
  kOldSnapshot,
  kCorruption,
  kUnreadableBlock,
  kDamagedTail
};
constexpr uint64_t kDataLossCount = 7;

class FaultInjector {
 public:
  FaultInjector(LogCluster& cluster, DataLoss data_loss)
      : cluster_(cluster),
        events_(cluster.simulation.get_events()),
        data_loss_(data_loss),
        old_images_(cluster.get_log_node_count()) {
    for (size_t index = 0; index < cluster.get_log_node_count(); ++index) unbuilt_nodes_.insert(index);
  }

  void inject_fault() {
    const size_t node_index = events_.draw_integer(cluster_.get_log_node_count());
    SimulatedMachine& log_node = cluster_.get_log_node(node_index);
    SimulatedMachine& machine = events_.draw_chance(0.3) ? cluster_.get_primary() : draw_machine();
    switch (events_.draw_integer(16)) {
      case 0:
        return machine.kill();
      case 1:
        return machine.cut_power();
      case 2:
        return machine.pause();
      case 3:
        return log_node.cut_power_after_disk_operations(1 + events_.draw_integer(30));
      case 4:
        return block_random_links(machine);
      case 5:
        return block_random_links(log_node);
      case 6:
        return log_node.get_disk().set_capacity(log_node.get_disk().get_used_bytes() + events_.draw_integer(1 << 20));
      case 7:
        return log_node.get_disk().fail_next_sync();
      case 8:
        return restart_all_log_nodes();
      case 9:
      case 10:
        return lose_data(node_index);
      case 11:
        old_images_[node_index] = log_node.get_disk().copy_image();
        return;
      case 12:
        return machine.freeze();
      case 13:
        return lose_data_with_late_peers();
      default:
        return cluster_.simulation.get_network().heal();
    }
  }

  void end_some_faults() {
    cluster_.accept_uncertain_tail_of_single_node();
    for (SimulatedMachine* machine : cluster_.list_machines()) {
      if (events_.draw_chance(0.4)) end_faults(*machine);
    }
  }

 private:
  static void end_faults(SimulatedMachine& machine) {
    machine.start();
    machine.resume();
    machine.get_disk().set_capacity(std::numeric_limits<int64_t>::max());
  }

  SimulatedMachine& draw_machine() {
    return *cluster_.list_machines()[events_.draw_integer(cluster_.list_machines().size())];
  }

  void block_random_links(const SimulatedMachine& machine) {
    SimulatedNetwork& network = cluster_.simulation.get_network();
    for (const SimulatedMachine* other : cluster_.list_machines()) {
      if (events_.draw_chance(0.4)) network.block_link(machine.get_name(), other->get_name());
      if (events_.draw_chance(0.4)) network.block_link(other->get_name(), machine.get_name());
    }
  }

  void restart_all_log_nodes() {
    if (!events_.draw_chance(0.3)) return;
    for (size_t index = 0; index < cluster_.get_log_node_count(); ++index) {
      cluster_.get_log_node(index).cut_power();
      cluster_.get_log_node(index).start();
    }
  }

  // Only a bare majority gets the last commits. Then node 0 loses data, and the others of that majority start late.
  void lose_data_with_late_peers() {
    const size_t node_count = cluster_.get_log_node_count();
    if (data_loss_ == DataLoss::kNone || !events_.draw_chance(0.5)) return;
    cluster_.simulation.get_network().heal();
    for (SimulatedMachine* machine : cluster_.list_machines()) end_faults(*machine);
    if (!cluster_.wait_for_commit(5s)) return;
    const bool may_lose_data = check_redundancy();
    old_images_[0] = cluster_.get_log_node(0).get_disk().copy_image();
    for (size_t index = node_count / 2 + 1; index < node_count; ++index) cluster_.get_log_node(index).kill();
    cluster_.run_for(events_.draw_duration(0ms, 100ms));
    if (!cluster_.wait_for_commit(5s)) return;
    for (const NodeConfig* writer : cluster_.config.list_primary_candidates()) {
      cluster_.simulation.get_machine(writer->name).kill();
    }
    for (size_t index = 1; index <= node_count / 2; ++index) cluster_.get_log_node(index).kill();
    if (may_lose_data) damage_disk(0);
    cluster_.get_log_node(0).start();
    for (size_t index = node_count / 2 + 1; index < node_count; ++index) cluster_.get_log_node(index).start();
    cluster_.simulation.get_machine("primary").start();
    cluster_.run_for(events_.draw_duration(0s, 8s));
  }

  void lose_data(size_t node_index) {
    // Damage can stay undetected for long, so it is confined to one node.
    if (data_loss_ >= DataLoss::kCorruption) node_index = 0;
    if (!check_redundancy()) return;
    damage_disk(node_index);
    if (data_loss_ >= DataLoss::kCorruption || events_.draw_chance(0.7)) cluster_.get_log_node(node_index).start();
  }

  // Returns true if another node may lose data.
  bool check_redundancy() {
    const bool is_damage = data_loss_ >= DataLoss::kCorruption;
    bool are_peers_intact = true;
    for (size_t index = is_damage ? 1 : 0; index < cluster_.get_log_node_count(); ++index) {
      const std::optional<LogNodeState> state = cluster_.get_state(index);
      are_peers_intact = are_peers_intact && state && state->is_intact;
      if (!state) continue;
      if (!state->is_recovering) unbuilt_nodes_.erase(index);
      EXPECT_TRUE(state->is_intact || unbuilt_nodes_.contains(index)) << "log node " << index << " distrusts its disk";
    }
    if (is_damage) return are_peers_intact;
    // Any configuration tolerates one lost disk. A node that has never been active gets no vote.
    if (cluster_.workload.is_changing_members) {
      return data_loss_ != DataLoss::kNone && !unbuilt_nodes_.contains(last_damaged_index_);
    }
    return data_loss_ != DataLoss::kNone && unbuilt_nodes_.size() < cluster_.get_log_node_count() / 2;
  }

  void damage_disk(size_t node_index) {
    last_damaged_index_ = node_index;
    unbuilt_nodes_.insert(node_index);
    SimulatedMachine& log_node = cluster_.get_log_node(node_index);
    SimulatedDisk& disk = log_node.get_disk();
    if (data_loss_ == DataLoss::kDamagedTail) {
      const auto damage = static_cast<TailDamage>(events_.draw_integer(static_cast<int>(TailDamage::kZeroedWrite) + 1));
      if (damage == TailDamage::kZeroedWrite && !log_node.is_running()) return;
      if (damage != TailDamage::kZeroedWrite && events_.draw_chance(0.5)) log_node.cut_power();
      log_node.kill();
      damage_last_write(disk, "/data", damage);
      return;
    }
    log_node.cut_power();
    if (data_loss_ == DataLoss::kEmptyDisk) return disk.restore_image({});
    if (data_loss_ == DataLoss::kOldCopy) return disk.restore_image(old_images_[node_index]);
    if (data_loss_ == DataLoss::kOldSnapshot) return disk.restore_snapshot(old_images_[node_index]);
    const SimulatedDisk::Image image = disk.copy_image();
    if (image.empty()) return;
    const auto& [path, contents] = *std::next(image.begin(), events_.draw_integer(image.size()));
    const uint64_t block_offset = round_down_to_block(events_.draw_integer(contents.size() + 1));
    if (data_loss_ == DataLoss::kUnreadableBlock) return disk.make_unreadable(path, block_offset);
    disk.corrupt_byte(path, block_offset + events_.draw_integer(60));
  }

  LogCluster& cluster_;
  EventQueue& events_;
  const DataLoss data_loss_;
  std::vector<SimulatedDisk::Image> old_images_;
  size_t last_damaged_index_ = 0;
  std::set<size_t> unbuilt_nodes_;  // have lost data, or are new, and have not been seen active since
};

class LogRandomFaultsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LogRandomFaultsTest, KeepsAcknowledgedRecordsAndRecovers) {
  const uint64_t seed = GetParam();
  constexpr std::array<size_t, 5> kNodeCounts{3, 3, 3, 5, 1};
  LogClusterOptions options{.log_node_count = kNodeCounts[seed % kNodeCounts.size()]};
  const DataLoss data_loss =
      options.log_node_count == 1 ? DataLoss::kNone : static_cast<DataLoss>(seed % kDataLossCount);
  LogCluster cluster(seed, options);

  EventQueue& events = cluster.simulation.get_events();
  if (events.draw_chance(0.5)) {
    cluster.simulation.get_network().conditions = {.maximum_latency = events.draw_duration(100us, 10ms),
                                                   .long_delay_probability = 0.003,
                                                   .maximum_long_delay = events.draw_duration(10ms, 1500ms),
                                                   .reset_probability = 0.001};
  }
  if (events.draw_chance(0.5)) {
    cluster.simulation.scheduling = {.maximum_job_delay = events.draw_duration(1ms, 20ms),
                                     .long_job_delay_probability = 0.005};
  }
  cluster.workload.large_record_probability = events.draw_chance(0.3) ? 0.01 : 0;
  cluster.workload.is_truncating = events.draw_chance(0.8);

  FaultInjector injector(cluster, data_loss);
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    cluster.run_for(events.draw_duration(0ms, events.draw_chance(0.3) ? 2000ms : 100ms));
    injector.end_some_faults();
    injector.inject_fault();
  }
  RecordProperty("acknowledged_lsn", cluster.checker.get_acknowledged_lsn().value);
  cluster.heal_and_verify();
}

class LogMembershipFaultsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LogMembershipFaultsTest, KeepsAcknowledgedRecordsWhileMembersChange) {
  LogCluster cluster(GetParam(), {.spare_node_count = 3});
  ASSERT_TRUE(cluster.wait_for_commit());
  cluster.workload.is_changing_members = true;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.config.members.get_configuration_number() > 0; }));

  EventQueue& events = cluster.simulation.get_events();
  FaultInjector injector(cluster, static_cast<DataLoss>(GetParam() % static_cast<uint64_t>(DataLoss::kCorruption)));
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    cluster.run_for(events.draw_duration(0ms, events.draw_chance(0.5) ? 2000ms : 100ms));
    injector.end_some_faults();
    injector.inject_fault();
  }
  RecordProperty("configuration_number", cluster.config.members.get_configuration_number());
  cluster.heal_and_verify();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogMembershipFaultsTest, testing::ValuesIn(list_simulation_seeds(16)),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seeds, LogRandomFaultsTest, testing::ValuesIn(list_simulation_seeds(70)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace sidedb
