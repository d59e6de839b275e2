#include "gateway/gateway.h"

#include <gtest/gtest.h>

#include "gateway/backend_connection.h"
#include "pgwire/message_io.h"
#include "protocol/failover_messages.h"
#include "runtime/rpc.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

// Answers the gateway's probes while term is not zero, and keeps its SQL connections without a reply.
struct FakePrimary final : Node {
  Term term;
  std::vector<std::unique_ptr<Stream>> connections;
  RpcServer rpc_server;
};

Task<Result<std::unique_ptr<Node>>> start_fake_primary(const NodeConfig& config) {
  auto node = std::make_unique<FakePrimary>();
  FakePrimary* const primary = node.get();
  primary->rpc_server.add_handler<GetServedTerm>([primary](GetServedTerm) -> Task<Result<Term>> {
    if (primary->term == Term()) co_return make_error(ErrorCode::kUnavailable, "this node is a standby");
    co_return primary->term;
  });
  SIDEDB_CO_TRY(primary->rpc_server.listen(config.get_rpc_address()));
  SIDEDB_CO_ASSIGN(auto listener, get_environment().get_network().listen(config.get_sql_address()));
  spawn(accept_connections(std::move(listener), {&get_current_loop()},
                           [primary](std::unique_ptr<Stream> stream) -> Task<> {
                             primary->connections.push_back(std::move(stream));
                             co_return;
                           }));
  co_return node;
}

Task<> start_login(Address gateway) {
  constexpr uint32_t kProtocolVersion = 3 << 16;
  constexpr std::string_view kParameters{"user\0sidedb\0\0", 13};
  std::string packet;
  append_big_endian<uint32_t>(packet, 2 * sizeof(uint32_t) + kParameters.size());
  append_big_endian(packet, kProtocolVersion);
  packet += kParameters;
  const Result<std::unique_ptr<Stream>> stream = co_await get_environment().get_network().connect(gateway, 1s);
  SIDEDB_CHECK(stream);
  const Status status = co_await (*stream)->write(packet);
  SIDEDB_CHECK(status);
  char byte = 0;
  std::ignore = co_await (*stream)->read_some({&byte, 1});
}

TEST(GatewayTest, LoginsLeaveTheHandshakeOfAReplacedPrimary) {
  constexpr size_t kLoginCount = 200;
  ClusterConfig cluster;
  cluster.nodes = {{.name = "primary", .role = Role::kPrimary, .host = "primary", .port = 1000},
                   {.name = "standby", .role = Role::kStandby, .host = "standby", .port = 1000},
                   {.name = "gateway", .role = Role::kGateway, .host = "gateway", .port = 1000}};
  Simulation simulation(1);
  const auto& primary = simulation.add_machine("primary", [&] { return start_fake_primary(cluster.nodes[0]); });
  const auto& standby = simulation.add_machine("standby", [&] { return start_fake_primary(cluster.nodes[1]); });
  simulation.add_machine("gateway", [&] { return start_gateway(cluster, cluster.nodes[2]); });
  const SimulatedMachine& client = simulation.add_machine("client");
  simulation.run_for(1s);
  auto& predecessor = static_cast<FakePrimary&>(*primary.get_node());
  predecessor.term = Term(1);
  simulation.run_for(1s);
  for (size_t index = 0; index < kLoginCount; ++index)
    spawn_on(client.get_main_loop(), [&] { return start_login(cluster.nodes[2].get_bulk_address()); });
  // One probe releases many logins. The others are still connecting when the first ones have arrived.
  ASSERT_TRUE(simulation.run_until([&] { return predecessor.connections.size() > 10; }, 1s));
  simulation.isolate_machine("primary");
  simulation.run_for(1100ms);
  auto& successor = static_cast<FakePrimary&>(*standby.get_node());
  successor.term = Term(2);
  simulation.run_for(300ms);
  EXPECT_EQ(successor.connections.size(), kLoginCount);
}

struct FakeGateway final : Node {
  size_t cancel_count = 0;
  RpcServer rpc_server;
};

Task<Result<std::unique_ptr<Node>>> start_fake_gateway(const NodeConfig& config) {
  auto node = std::make_unique<FakeGateway>();
  node->rpc_server.add_handler<RecordCancelRequest>([gateway = node.get()](RecordCancelRequest) -> Task<Status> {
    ++gateway->cancel_count;
    co_return Ok{};
  });
  SIDEDB_CO_TRY(node->rpc_server.listen(config.get_rpc_address()));
  co_return node;
}

// Increments closed_count when the gateway closes the connection.
Task<> send_cancel_request(Address gateway, size_t& closed_count) {
  constexpr uint32_t kCancelRequestCode = 80877102;
  std::string packet;
  for (const uint32_t field : {16U, kCancelRequestCode, 1U, 2U}) append_big_endian(packet, field);
  const Result<std::unique_ptr<Stream>> stream = co_await get_environment().get_network().connect(gateway, 1s);
  SIDEDB_CHECK(stream);
  const Status status = co_await (*stream)->write(packet);
  SIDEDB_CHECK(status);
  char byte = 0;
  std::ignore = co_await (*stream)->read_some({&byte, 1});
  ++closed_count;
}

TEST(GatewayTest, FewCancelConnectionsWaitForASilentGateway) {
  constexpr size_t kRequestCount = 1000;
  constexpr size_t kWaitingCount = 128;
  ClusterConfig cluster;
  for (const char* name : {"gateway", "silent", "healthy"})
    cluster.nodes.push_back({.name = name, .role = Role::kGateway, .host = name, .port = 1000});
  size_t closed_count = 0;
  Simulation simulation(1);
  simulation.add_machine("gateway", [&] { return start_gateway(cluster, cluster.nodes[0]); });
  simulation.add_machine("silent", [&] { return start_fake_gateway(cluster.nodes[1]); });
  const auto& healthy = simulation.add_machine("healthy", [&] { return start_fake_gateway(cluster.nodes[2]); });
  const SimulatedMachine& client = simulation.add_machine("client");
  simulation.run_for(1s);
  simulation.isolate_machine("silent");
  for (const size_t total_count : {kRequestCount, 2 * kRequestCount}) {
    for (size_t index = 0; index < kRequestCount; ++index)
      spawn_on(client.get_main_loop(),
               [&] { return send_cancel_request(cluster.nodes[0].get_bulk_address(), closed_count); });
    simulation.run_for(500ms);
    EXPECT_EQ(closed_count, total_count - kWaitingCount);
    EXPECT_EQ(static_cast<FakeGateway&>(*healthy.get_node()).cancel_count, total_count);
    simulation.run_for(5s);
    EXPECT_EQ(closed_count, total_count);
  }
}

TEST(GatewayTest, FewCancelRequestsWithUnknownKeysAreDeliveredConcurrently) {
  constexpr size_t kRequestCount = 1000;
  constexpr size_t kDeliveredCount = 256;
  ClusterConfig cluster;
  cluster.nodes = {{.name = "primary", .role = Role::kPrimary, .host = "primary", .port = 1000},
                   {.name = "gateway", .role = Role::kGateway, .host = "gateway", .port = 1000}};
  size_t closed_count = 0;
  Simulation simulation(1);
  const auto& machine = simulation.add_machine("primary", [&] { return start_fake_primary(cluster.nodes[0]); });
  simulation.add_machine("gateway", [&] { return start_gateway(cluster, cluster.nodes[1]); });
  const SimulatedMachine& client = simulation.add_machine("client");
  simulation.run_for(1s);
  auto& primary = static_cast<FakePrimary&>(*machine.get_node());
  primary.term = Term(1);
  for (const size_t round_count : {1, 2}) {
    simulation.run_for(5s);
    for (size_t index = 0; index < kRequestCount; ++index)
      spawn_on(client.get_main_loop(),
               [&] { return send_cancel_request(cluster.nodes[1].get_bulk_address(), closed_count); });
    simulation.run_for(500ms);
    EXPECT_EQ(primary.connections.size(), round_count * kDeliveredCount);
    EXPECT_EQ(closed_count, round_count * kRequestCount - kDeliveredCount);
  }
}

}  // namespace
}  // namespace sidedb
