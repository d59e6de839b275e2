#include "cluster_admin/peer_versions.h"

#include <gmock/gmock.h>

#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {
namespace {

TEST(PeerVersionsTest, ALaterReleaseDoesNotStartUntilTheRunningNodesHaveStopped) {
  SimulatedCluster cluster(1);
  Simulation& simulation = cluster.get_simulation();
  ASSERT_TRUE(simulation.run_until([&] { return !cluster.get_workload().history.log.empty(); }, 60s));
  SimulatedMachine& machine = simulation.add_machine("upgraded");
  const auto check_version = [&](ClusterVersion version) {
    return simulation.run_task(
        machine, [&] { return check_peers_support_version(cluster.get_config(), "log_node-1", version); });
  };
  const ClusterVersion later_version(kNewestClusterVersion.value + 1);
  EXPECT_TRUE(check_version(kNewestClusterVersion));
  const Status refusal = check_version(later_version);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.get_error().hint, testing::HasSubstr("Stop every node"));
  for (const NodeConfig& node : cluster.get_config().nodes) cluster.lose_machine(node.name);
  EXPECT_TRUE(check_version(later_version));
}

}  // namespace
}  // namespace sidedb
