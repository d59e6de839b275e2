// A primary that still reaches the log nodes is replaced only if a standby can do more than it.
#include <gtest/gtest.h>

#include "log_node/log_node.h"
#include "page_server/page_server.h"
#include "primary/primary.h"
#include "runtime/rpc.h"
#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {
namespace {

class FailoverTest : public testing::Test {
 public:
  void start_cluster(uint8_t standby_count) {
    config = make_cluster_config({.node_counts = {{Role::kLogNode, 3},
                                                  {Role::kPageServer, 2},
                                                  {Role::kPrimary, 1},
                                                  {Role::kStandby, standby_count}},
                                  .settings = {.thread_count = 1}});
    for (const NodeConfig& node : config.nodes) {
      simulation.add_machine(node.name, [this, &node] {
        ++start_counts[node.name];
        if (node.role == Role::kLogNode) return start_log_node(config, node);
        return node.role == Role::kPageServer ? start_page_server(config, node) : start_primary(config, node);
      });
    }
    simulation.add_machine("client");
    simulation.run_for(5s);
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

  ClusterConfig config;
  std::map<NodeName, int> start_counts;
  Simulation simulation{1};
};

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
