// A primary that still reaches the log nodes is replaced only if a standby can do more than it.
#include <gtest/gtest.h>

#include "log_node/log_node.h"
#include "page_server/page_server.h"
#include "primary/primary.h"
#include "runtime/rpc.h"
#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {
namespace {

TEST(FailoverTest, PrimaryWithoutPageServersIsReplacedOnlyByAStandbyThatReachesOne) {
  const ClusterConfig config = make_cluster_config(
      {.node_counts = {{Role::kLogNode, 3}, {Role::kPageServer, 2}, {Role::kPrimary, 1}, {Role::kStandby, 1}},
       .settings = {.thread_count = 1}});
  Simulation simulation(1);
  for (const NodeConfig& node : config.nodes) {
    simulation.add_machine(node.name, [&config, &node] {
      if (node.role == Role::kLogNode) return start_log_node(config, node);
      return node.role == Role::kPageServer ? start_page_server(config, node) : start_primary(config, node);
    });
  }
  SimulatedMachine& client = simulation.add_machine("client");
  const auto is_active = [&](const NodeName& name) {
    return simulation.run_task(client, [&]() -> Task<bool> {
      RpcChannel channel(config.find_node(name)->get_rpc_address());
      const Result<NodeStatus> status = co_await channel.call(GetNodeStatus{}, 1s);
      co_return status && status->is_active;
    });
  };
  const auto block_page_servers = [&](const NodeName& name) {
    for (const NodeConfig* server : config.list_nodes(Role::kPageServer)) {
      simulation.get_network().block_link(name, server->name);
    }
  };
  simulation.run_for(5s);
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

}  // namespace
}  // namespace sidedb
