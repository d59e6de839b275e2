// Directories of different clusters, under the same workload and checks as the random faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/election_number.h"
#include "log_client/cluster_identity.h"
#include "protocol/page_server_messages.h"
#include "runtime/rpc.h"
#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {
namespace {

constexpr Duration kEventTimeout = 60s;

void use_two_replicas(ClusterShape& shape) {
  shape.node_counts[Role::kPageServer] = 2;
  shape.settings.replica_count = 2;
}

std::string get_wait_reason(SimulatedCluster& cluster, const NodeName& name) {
  const Result<NodeStatus> status = cluster.summarize().statuses.at(name);
  return status && status->wait ? status->wait->reason : "";
}

// As a client that has started under the current log.
Status call_page_server_as_new_client(SimulatedCluster& cluster) {
  Simulation& simulation = cluster.get_simulation();
  return simulation.run_task(simulation.add_machine("new-client"), [&]() -> Task<Status> {
    const ClusterConfig config{cluster.get_config().nodes};
    const std::unique_ptr<LogReader> reader = LogReader::create(config);
    const Result<Lsn> lsn = co_await reader->read_latest_lsn(5s);
    EXPECT_TRUE(lsn && *lsn) << "the new cluster has no primary";
    RpcChannel channel(config.list_nodes(Role::kPageServer).front()->get_rpc_address());
    SIDEDB_CO_TRY(co_await channel.call(GetServerReport{}, 1s));
    co_return Ok{};
  });
}

class ClusterIdentityTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ClusterIdentityTest, PageServersRefuseANewLogAndReturnToTheOldOne) {
  SimulatedCluster cluster(GetParam(), use_two_replicas);
  Simulation& simulation = cluster.get_simulation();
  ASSERT_TRUE(cluster.wait_for_event(ProtocolEvent::kPublish, kEventTimeout));
  simulation.run_for(3s);
  cluster.get_workload().is_running = false;
  std::map<std::string, SimulatedDisk::Image> images;
  for (const std::string& name : cluster.list_machines()) {
    const NodeConfig* node = cluster.get_config().find_node(name);
    // The nodes without durable state survive, with whatever they have cached.
    if (node != nullptr && node->role != Role::kLogNode && node->role != Role::kPageServer) continue;
    simulation.get_machine(name).cut_power();
    images[name] = simulation.get_machine(name).get_disk().copy_image();
  }
  const auto restart_log_nodes = [&](const auto& get_image) {
    for (const NodeConfig* node : cluster.get_config().list_nodes(Role::kLogNode)) {
      SimulatedMachine& machine = simulation.get_machine(node->name);
      machine.cut_power();
      machine.get_disk().restore_image(get_image(node->name));
      machine.start();
    }
  };
  restart_log_nodes([](const NodeName&) { return SimulatedDisk::Image(); });
  simulation.run_for(20s);

  for (const NodeConfig* server : cluster.get_config().list_nodes(Role::kPageServer)) {
    SimulatedMachine& machine = simulation.get_machine(server->name);
    machine.start();
    simulation.run_for(5s);
    EXPECT_THAT(get_wait_reason(cluster, server->name), testing::HasSubstr("belongs to cluster"));
    EXPECT_TRUE(machine.get_disk().copy_image().at("/data/checkpoint") == images[server->name].at("/data/checkpoint"));
  }
  EXPECT_FALSE(call_page_server_as_new_client(cluster));

  restart_log_nodes([&](const NodeName& name) { return images[name]; });
  simulation.run_for(15s);  // until the nodes have left the new cluster
  cluster.get_workload().is_running = true;
  for (const std::string& name : cluster.list_machines()) cluster.restore_machine(name);
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
}

TEST_P(ClusterIdentityTest, PageServerWithTheDirectoryOfAnotherClusterServesNothing) {
  const NodeName server = "page_server-1";
  SimulatedDisk::Image foreign_image;
  {
    SimulatedCluster other(GetParam() + 1000, use_two_replicas);
    ASSERT_TRUE(other.wait_for_event(ProtocolEvent::kPublish, kEventTimeout));
    other.get_simulation().run_for(10s);
    foreign_image = other.get_simulation().get_machine(server).get_disk().copy_image();
  }
  SimulatedCluster cluster(GetParam(), use_two_replicas);
  ASSERT_TRUE(cluster.wait_for_event(ProtocolEvent::kPublish, kEventTimeout));
  SimulatedMachine& machine = cluster.get_simulation().get_machine(server);
  const auto restart_server = [&](const SimulatedDisk::Image& image) {
    machine.cut_power();
    machine.get_disk().restore_image(image);
    machine.start();
  };
  restart_server(foreign_image);
  cluster.get_simulation().get_machine("primary-1").kill();
  cluster.restore_machine("primary-1");
  cluster.get_simulation().run_for(5s);
  EXPECT_TRUE(cluster.wait_for_event(ProtocolEvent::kAcknowledgment, kEventTimeout));
  EXPECT_THAT(get_wait_reason(cluster, server), testing::HasSubstr("belongs to cluster"));
  restart_server({});
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, ClusterIdentityTest, testing::ValuesIn(list_simulation_seeds(3)),
                         testing::PrintToStringParamName());

struct MockLogNode : Node {
  RpcServer server;
};

TEST(AcceptedLossTest, NodeOfALaterTermThanTheSurvivingLogRestarts) {
  const ClusterConfig config = make_cluster_config({.node_counts = {{Role::kLogNode, 1}}});
  LogNodeState state;
  state.cluster_id = ClusterId(7);
  state.is_recovering = false;
  int start_count = 0;
  Simulation simulation(1);
  simulation.add_machine("log_node-1", [&]() -> Task<Result<std::unique_ptr<Node>>> {
    auto node = std::make_unique<MockLogNode>();
    node->server.add_handler<GetLogNodeState>([&](GetLogNodeState) -> Task<Result<LogNodeState>> { co_return state; });
    SIDEDB_CO_TRY(node->server.listen(config.nodes.front().get_rpc_address()));
    co_return std::move(node);
  });
  simulation.add_machine("reader", [&]() -> Task<Result<std::unique_ptr<Node>>> {
    get_environment().log_identity.adopt_cluster_id(state.cluster_id);
    LogNodeChannels channels = create_log_node_channels(config, &NodeConfig::get_rpc_address);
    for (++start_count;; co_await sleep_for(1s))
      co_await restart_if_cluster_was_replaced(channels, make_term(5, 0), 1s);
  });
  state.skipped_term = make_term(4, 0);
  state.committed.term = make_term(1000, 0);
  simulation.run_for(10s);
  EXPECT_EQ(start_count, 1);
  state.committed.term = state.skipped_term = make_term(1001, 0);
  simulation.run_for(10s);
  EXPECT_GT(start_count, 1);
}

}  // namespace
}  // namespace sidedb
