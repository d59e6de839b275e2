// A primary that still reaches the log nodes is replaced only if a standby can do more than it.
#include <gtest/gtest.h>

#include "cluster_admin/switchover.h"
#include "log_node/log_node.h"
#include "page_server/page_server.h"
#include "primary/primary.h"
#include "runtime/rpc.h"
#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {
namespace {

class FailoverTest : public testing::Test {
 public:
  void start_cluster(uint8_t standby_count, Settings settings = {.thread_count = 1}, Duration startup_time = 5s) {
    config = make_cluster_config({.node_counts = {{Role::kLogNode, 3},
                                                  {Role::kPageServer, 2},
                                                  {Role::kPrimary, 1},
                                                  {Role::kStandby, standby_count}},
                                  .settings = settings});
    for (const NodeConfig& node : config.nodes) {
      simulation.add_machine(node.name, [this, &node] {
        ++start_counts[node.name];
        if (node.role == Role::kLogNode) return start_log_node(config, node);
        return node.role == Role::kPageServer ? start_page_server(config, node) : start_primary(config, node);
      });
    }
    simulation.add_machine("client");
    simulation.run_for(startup_time);
  }

  bool is_active(const NodeName& name) {
    return simulation.run_task(simulation.get_machine("client"), [&]() -> Task<bool> {
      RpcChannel channel(config.find_node(name)->get_rpc_address());
      const Result<NodeStatus> status = co_await channel.call(GetNodeStatus{}, 1s);
      co_return status && status->is_active;
    });
  }

  void block_page_servers(const NodeName& name) {
    for (const NodeConfig* node : config.list_nodes(Role::kPageServer))
      simulation.get_network().block_link(name, node->name);
  }

  // The nodes run for 10 ms in every 610 ms.
  void stall_nodes(const std::vector<NodeName>& names, Duration duration) {
    for (; duration > 0s; duration -= 610ms) {
      for (const NodeName& name : names) simulation.get_machine(name).pause();
      simulation.run_for(600ms);
      for (const NodeName& name : names) simulation.get_machine(name).resume();
      simulation.run_for(10ms);
    }
  }

  ClusterConfig config;
  std::map<NodeName, int> start_counts;
  Simulation simulation{1};
};

TEST_F(FailoverTest, AKilledPrimaryIsReplacedBeforeItsLeaseEnds) {
  start_cluster(1);
  simulation.get_machine("primary-1").kill();
  simulation.run_for(200ms);
  EXPECT_TRUE(is_active("standby-1"));
}

TEST_F(FailoverTest, TheLeaseOfAPrimaryWithoutReadConfirmationIsNotRevoked) {
  start_cluster(1, {.thread_count = 1, .disable_read_confirmation = 1});
  simulation.get_machine("primary-1").kill();
  simulation.run_for(850ms);
  EXPECT_FALSE(is_active("standby-1"));
  simulation.run_for(350ms);
  EXPECT_TRUE(is_active("standby-1"));
}

TEST_F(FailoverTest, SilentNodesOfThePrimarysZoneDoNotDelayTheElection) {
  start_cluster(1);
  for (const char* name : {"primary-1", "log_node-1", "page_server-1"}) simulation.isolate_machine(name);
  simulation.run_for(1200ms);
  EXPECT_TRUE(is_active("standby-1"));
}

TEST_F(FailoverTest, AStalledPrimaryIsReplacedOnlyByARunningStandbyAndWithoutFlapping) {
  start_cluster(1);
  stall_nodes({"primary-1", "standby-1"}, 10s);
  simulation.run_for(5s);
  ASSERT_TRUE(is_active("primary-1"));
  stall_nodes({"primary-1"}, 4s);
  ASSERT_TRUE(is_active("standby-1"));
  stall_nodes({"standby-1"}, 50s);
  ASSERT_FALSE(is_active("primary-1"));
  stall_nodes({"standby-1"}, 15s);
  EXPECT_TRUE(is_active("primary-1"));
}

TEST_F(FailoverTest, APartitionedPrimaryIsReplacedWithinFiveSeconds) {
  start_cluster(1);
  block_page_servers("primary-1");
  simulation.run_for(5s);
  EXPECT_TRUE(is_active("standby-1"));
}

TEST_F(FailoverTest, ASwitchoverElectsTheRequestedStandby) {
  start_cluster(3);
  for (const char* name : {"standby-3", "standby-1", "primary-1", "standby-1"}) {
    ASSERT_TRUE(
        simulation.run_task(simulation.get_machine("client"), [&] { return switch_primary(config, name, 1s); }));
    EXPECT_TRUE(is_active(name));
  }
}

TEST_F(FailoverTest, ASwitchoverSucceedsWhileANewStandbyDefersToThePrimary) {
  start_cluster(1, {.thread_count = 1, .primary_lease_ms = 4000}, 0s);
  // The standby finds the log without a primary.
  simulation.get_machine("primary-1").pause();
  simulation.run_for(1s);
  simulation.get_machine("primary-1").resume();
  EXPECT_TRUE(
      simulation.run_task(simulation.get_machine("client"), [&] { return switch_primary(config, "standby-1", 1s); }));
  EXPECT_TRUE(is_active("standby-1"));
}

TEST_F(FailoverTest, PrimaryWithoutPageServersIsReplacedOnlyByAStandbyThatReachesOne) {
  start_cluster(1);
  block_page_servers("primary-1");
  block_page_servers("standby-1");
  simulation.run_for(30s);
  ASSERT_TRUE(is_active("primary-1"));
  simulation.get_network().heal();
  simulation.get_network().block_link("primary-1", "page_server-1");
  simulation.run_for(30s);
  ASSERT_TRUE(is_active("primary-1"));
  block_page_servers("primary-1");
  simulation.run_for(25s);
  EXPECT_TRUE(is_active("standby-1"));
}

TEST_F(FailoverTest, PrimaryThatReachesOnlyTheLogIsReplacedOnlyByAStandbyThatReachesAPageServer) {
  start_cluster(1);
  const auto isolate_primary = [&] {
    block_page_servers("primary-1");
    simulation.get_network().block_link("primary-1", "standby-1");
    simulation.get_network().block_link("standby-1", "primary-1");
    simulation.get_network().block_link("primary-1", "log_node-1");
    simulation.get_network().block_link("standby-1", "log_node-2");
  };
  isolate_primary();
  block_page_servers("standby-1");
  simulation.run_for(30s);
  ASSERT_EQ(start_counts["primary-1"], 1);
  simulation.get_network().heal();
  isolate_primary();
  simulation.run_for(10s);
  EXPECT_TRUE(is_active("standby-1"));
  simulation.run_for(30s);
  EXPECT_EQ(start_counts["primary-1"], 2);
  EXPECT_EQ(start_counts["standby-1"], 1);
}

TEST_F(FailoverTest, PrimaryDoesNotRestartForAStandbyWithoutALogMajority) {
  start_cluster(1);
  simulation.get_network().block_link("standby-1", "log_node-1");
  simulation.get_network().block_link("standby-1", "log_node-2");
  block_page_servers("primary-1");
  simulation.run_for(40s);
  EXPECT_TRUE(is_active("primary-1"));
  EXPECT_EQ(start_counts["primary-1"], 1);
}

TEST_F(FailoverTest, CandidatesWithoutPageServersDoNotReplaceEachOther) {
  start_cluster(4);
  const std::vector<NodeName> isolated_names = {"primary-1", "standby-1", "standby-2", "standby-3"};
  for (const NodeName& name : isolated_names) block_page_servers(name);
  simulation.run_for(25s);
  EXPECT_TRUE(is_active("standby-4"));
  simulation.run_for(30s);
  for (const NodeName& name : isolated_names) EXPECT_LE(start_counts[name], 2) << name;
}

}  // namespace
}  // namespace sidedb
