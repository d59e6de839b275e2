#pragma once

#include <gtest/gtest.h>

#include "simulation/log_cluster.h"

namespace sidedb {

// Runs a scripted scenario for several seeds, and verifies the cluster's history afterwards.
class LogScenarioTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Returns once every log node is active and records commit.
  LogCluster& start_cluster(const LogClusterOptions& options = {}) {
    LogCluster& cluster = cluster_.emplace(GetParam(), options);
    for (size_t index = 0; index < options.log_node_count; ++index) EXPECT_TRUE(cluster.wait_until_active(index));
    EXPECT_TRUE(cluster.wait_for_commit());
    cluster.run_for(300ms);
    return cluster;
  }

  void TearDown() override {
    if (!HasFailure()) cluster_->heal_and_verify();
  }

  SimulatedMachine& get_machine(const std::string& name) { return cluster_->simulation.get_machine(name); }
  void isolate_log_node(size_t index) {
    cluster_->simulation.isolate_machine(cluster_->get_log_node(index).get_name());
  }
  void heal_network() { cluster_->simulation.get_network().heal(); }

  // Separates writer and log node 0 from all other machines, so that writer's further records stay uncommitted there.
  void isolate_writer_with_first_log_node(const SimulatedMachine& writer) {
    for (const SimulatedMachine* machine : cluster_->list_machines()) {
      if (machine == &writer || machine == &cluster_->get_log_node(0)) continue;
      cluster_->block_links(*machine, writer);
      cluster_->block_links(*machine, cluster_->get_log_node(0));
    }
  }

  void kill_writers() {
    for (const NodeConfig* node : cluster_->config.list_primary_candidates()) get_machine(node->name).kill();
  }

  void restart_with_disk(size_t index, const SimulatedDisk::Image& image) {
    SimulatedMachine& log_node = cluster_->get_log_node(index);
    log_node.cut_power();
    log_node.get_disk().restore_image(image);
    log_node.start();
  }

  // As a rollback of the volume, which leaves no trace in the directory.
  void restart_with_snapshot(size_t index, const SimulatedDisk::Image& image) {
    SimulatedMachine& log_node = cluster_->get_log_node(index);
    log_node.cut_power();
    log_node.get_disk().restore_snapshot(image);
    log_node.start();
  }

 private:
  std::optional<LogCluster> cluster_;
};

}  // namespace sidedb

#define SIDEDB_INSTANTIATE_LOG_SCENARIOS(suite) \
  INSTANTIATE_TEST_SUITE_P(Seeds, suite, testing::ValuesIn(list_simulation_seeds(3)), testing::PrintToStringParamName())
