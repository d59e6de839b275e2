#include "log_node/log_store.h"

#include <gtest/gtest.h>

#include "entry_builder.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

struct StoreNode : Node {
  const NodeConfig config{.name = "log-1", .data_directory = "/data", .settings = {.log_file_bytes = 1 << 20}};
  LogDirectory directory{config};
  LogStore store{directory, config.settings};
};

Task<Result<std::unique_ptr<Node>>> boot_store_node() {
  SIDEDB_CO_TRY(get_environment().get_file_system().create_directories("/data"));
  auto node = std::make_unique<StoreNode>();
  SIDEDB_CO_TRY(co_await node->store.recover_log());
  spawn(node->store.run_maintenance([] { return true; }));
  co_return std::unique_ptr<Node>(std::move(node));
}

// After an accepted loss, a peer that still has the old log can report its commit position at any moment.
TEST(LogStoreTest, AppendsAfterACheckpointThatDiscardsCommittedEntries) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine("log-1", boot_store_node);
  const auto get_store = [&]() -> LogStore& { return static_cast<StoreNode*>(machine.get_node())->store; };
  const auto append_entry = [&](LogPosition start, LogPosition end) {
    return simulation.run_task(machine, [&]() -> Task<bool> {
      if (!get_store().append_entries({make_entry(start, end)})) co_return false;
      co_return co_await get_store().wait_for_flush(10s);
    });
  };
  simulation.run_for(10s);
  ASSERT_TRUE(append_entry({}, make_position(1, 200)));

  spawn_on(machine.get_main_loop(), [&]() -> Task<> {
    const Future<Status> installation = start_task(get_store().install_checkpoint({make_position(2, 100)}));
    get_store().advance_commit(make_position(1, 200));
    std::ignore = co_await installation;
  });
  simulation.run_for(10s);

  EXPECT_EQ(get_store().get_positions().committed, make_position(2, 100));
  EXPECT_TRUE(append_entry(make_position(2, 100), make_position(3, 150)));
}

}  // namespace
}  // namespace sidedb
