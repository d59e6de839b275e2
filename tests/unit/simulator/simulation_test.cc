#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include "runtime/rpc.h"

namespace sidedb {
namespace {

struct Increment {
  static constexpr std::string_view kMethod = "test.increment";
  using Response = uint64_t;
};

class CounterNode final : public Node {
 public:
  static Task<Result<std::unique_ptr<Node>>> start() {
    auto node = std::make_unique<CounterNode>();
    node->server_.add_handler<Increment>(
        [self = node.get()](Increment) -> Task<Result<uint64_t>> { co_return ++self->count_; });
    SIDEDB_CO_TRY(node->server_.listen({"server", 1}));
    co_return node;
  }

 private:
  RpcServer server_;
  uint64_t count_ = 0;
};

struct CounterSimulation : Simulation {
  using Simulation::Simulation;

  Result<uint64_t> call_increment() {
    return run_task(client, []() -> Task<Result<uint64_t>> {
      RpcChannel channel({"server", 1});
      co_return co_await channel.call(Increment{}, 1s);
    });
  }

  SimulatedMachine& server = add_machine("server", CounterNode::start);
  SimulatedMachine& client = add_machine("client");
};

TEST(SimulationTest, ASeedDecidesTheTiming) {
  const auto measure_calls = [](uint64_t seed) {
    CounterSimulation simulation(seed);
    for (uint64_t count = 1; count <= 10; ++count) EXPECT_EQ(*simulation.call_increment(), count);
    return simulation.get_events().get_time();
  };
  EXPECT_EQ(measure_calls(1), measure_calls(1));
  EXPECT_NE(measure_calls(1), measure_calls(2));
}

TEST(SimulationTest, APausedNodeExecutesRequestsWhenItResumes) {
  CounterSimulation simulation(1);
  EXPECT_EQ(*simulation.call_increment(), 1);
  simulation.server.pause();
  EXPECT_TRUE(simulation.call_increment().has_error(ErrorCode::kTimeout));
  simulation.server.resume();
  EXPECT_EQ(*simulation.call_increment(), 3);
}

TEST(SimulationTest, AKilledNodeLosesItsMemory) {
  CounterSimulation simulation(1);
  EXPECT_EQ(*simulation.call_increment(), 1);
  simulation.server.kill();
  EXPECT_TRUE(simulation.call_increment().has_error(ErrorCode::kUnavailable));
  simulation.server.start();
  EXPECT_EQ(*simulation.call_increment(), 1);
}

TEST(SimulationTest, AnIsolatedNodeIsUnreachableUntilTheNetworkHeals) {
  CounterSimulation simulation(1);
  simulation.isolate_machine("server");
  EXPECT_FALSE(simulation.call_increment());
  simulation.get_network().heal();
  EXPECT_TRUE(simulation.call_increment());
}

TEST(SimulationTest, APowerLossAtAnyOperationLeavesTheOldOrTheNewMetadataFile) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Simulation simulation(seed);
    SimulatedMachine& machine = simulation.add_machine("machine");
    const auto run_with_files = [&](const std::function<void(FileSystem&)>& action) {
      machine.get_main_loop().post([&] { action(get_environment().get_file_system()); });
      simulation.run_for(1s);
    };
    run_with_files([](FileSystem& files) {
      ASSERT_TRUE(files.create_directories("/data"));
      ASSERT_TRUE(write_metadata_file(files, "/data/file", 1, "old"));
    });
    machine.cut_power_after_disk_operations(1 + seed % 6);
    run_with_files([](FileSystem& files) { EXPECT_FALSE(write_metadata_file(files, "/data/file", 1, "new")); });
    machine.start();
    run_with_files([&](FileSystem& files) { outcomes.insert(*read_metadata_file(files, "/data/file", 1)); });
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"new", "old"}));
}

TEST(SimulationTest, APowerLossMayDropUnsyncedWrites) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EventQueue events(seed);
    SimulatedDisk disk(events);
    disk.restore_image({{"/data/file", "old"}});
    const auto files = disk.create_file_system([] { return true; });
    ASSERT_TRUE((*files->open_file("/data/file", OpenMode::kReadWrite, Caching::kBuffered))->write(0, "new"));
    disk.lose_unsynced_writes();
    outcomes.insert(disk.copy_image().at("/data/file"));
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"new", "old"}));
}

TEST(SimulationTest, AnUnreadableBlockFailsReadsUntilItIsRewritten) {
  EventQueue events(1);
  SimulatedDisk disk(events);
  disk.restore_image({{"/data/file", std::string(3 * kBlockSize, 'a')}});
  disk.make_unreadable("/data/file", kBlockSize + 10);
  disk.lose_unsynced_writes();
  const auto files = disk.create_file_system([] { return true; });
  const auto file = *files->open_file("/data/file", OpenMode::kReadWrite, Caching::kBuffered);
  std::string block(kBlockSize, 'b');
  EXPECT_TRUE(file->read(0, block));
  EXPECT_TRUE(file->read(2 * kBlockSize, block));
  EXPECT_EQ(file->read(1, block).get_error().detail, "/data/file");
  ASSERT_TRUE(file->write(kBlockSize, block.substr(1)));
  EXPECT_TRUE(file->read(kBlockSize, block).has_error(ErrorCode::kDataCorrupted));
  ASSERT_TRUE(file->write(kBlockSize, block));
  EXPECT_TRUE(file->read(kBlockSize, block));
}

}  // namespace
}  // namespace sidedb
