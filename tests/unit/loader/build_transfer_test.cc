// The fetches and the upload window of build tasks.
#include "loader/worker/partition_fetch.h"
#include "loader/worker/shuffle_store.h"
#include "loader_fixture.h"
#include "runtime/node.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

constexpr uint32_t kSourceCount = 40;

struct SourceNode : Node {
  RpcServer server;
};

// Each source has one entry, whose key is its name.
class PartitionFetchTest : public testing::Test {
 protected:
  PartitionFetchTest() {
    for (uint32_t i = 0; i < kSourceCount; ++i) {
      const NodeName name = fmt::format("loader-{:02}", i);
      cluster.nodes.push_back({name, Role::kLoader, name, 5000});
      request.sources.push_back({name, {{i}}});
    }
    for (const NodeConfig& node : cluster.nodes) simulation.add_machine(node.name, [&] { return start_source(node); });
    simulation.run_for(1s);
  }

  Task<Result<std::unique_ptr<Node>>> start_source(const NodeConfig& config) {
    auto node = std::make_unique<SourceNode>();
    node->server.add_handler<GetNodeStatus>([](GetNodeStatus) -> Task<Result<NodeStatus>> { co_return NodeStatus{}; });
    node->server.add_handler<FetchShuffleBlocks>(
        [this, &config](FetchShuffleBlocks) { return send_block(config.name); });
    SIDEDB_CO_TRY(node->server.listen(config.get_rpc_address()));
    SIDEDB_CO_TRY(node->server.listen(config.get_bulk_address()));
    co_return std::unique_ptr<Node>(std::move(node));
  }

  Task<Result<ShuffleBlocks>> send_block(NodeName name) {
    SIDEDB_CO_TRY(co_await prepare_response(name));
    std::string entries;
    append_shuffle_entry(entries, {name});
    ShuffleBlocks blocks;
    append_shuffle_block(blocks.bytes, entries, ShuffleEncoding::kPlain);
    blocks.block_sizes = {blocks.bytes.size()};
    co_return blocks;
  }

  // Returns the failed sources.
  std::vector<FailedSource> run_fetch() {
    return simulation.run_task(simulation.add_machine("builder"), [&]() -> Task<std::vector<FailedSource>> {
      Executor& pool = get_environment().create_thread_pool("task", 1, Priority::kBulk);
      TaskResources resources{
          cluster, MemoryBudget(Settings()), pool, {get_environment().get_file_system(), "/spill"}, "builder"};
      ShuffleStore store(resources.spill_directory, pool, 0);
      PartitionSorter sorter(resources.spill_directory, 1 << 20);
      RpcChannelPool channels;
      const auto failed_sources =
          co_await fetch_partition(resources, channels, store, request, /*fits_in_memory=*/true, sorter);
      EXPECT_TRUE(sorter.finish());
      while (const ShuffleEntry* entry = *sorter.read_next()) keys.emplace_back(entry->key);
      co_return *failed_sources;
    });
  }

  ClusterConfig cluster;
  BuildPartition request;
  std::function<Task<Status>(NodeName)> prepare_response;
  std::vector<std::string> keys;
  Simulation simulation{1};
};

TEST_F(PartitionFetchTest, SlowSourceDelaysNoOtherRequest) {
  uint32_t request_count = 0;
  prepare_response = [&](NodeName) -> Task<Status> {
    if (++request_count > 1) co_return Ok{};
    co_await sleep_for(10s);
    EXPECT_EQ(request_count, kSourceCount);
    co_return Ok{};
  };
  EXPECT_THAT(run_fetch(), testing::IsEmpty());
  EXPECT_TRUE(std::ranges::equal(keys, cluster.nodes, {}, {}, &NodeConfig::name));
}

TEST_F(PartitionFetchTest, SourceSurvivesOneTimeout) {
  std::set<NodeName> asked_sources;
  prepare_response = [&](NodeName name) -> Task<Status> {
    co_return asked_sources.insert(name).second ? Status(Error{ErrorCode::kTimeout, "congestion"}) : Status(Ok{});
  };
  EXPECT_THAT(run_fetch(), testing::IsEmpty());
  EXPECT_TRUE(std::ranges::equal(keys, cluster.nodes, {}, {}, &NodeConfig::name));
}

TEST_F(PartitionFetchTest, PausedSourceFails) {
  prepare_response = [](NodeName) -> Task<Status> { co_return Ok{}; };
  simulation.get_machine("loader-07").pause();
  EXPECT_THAT(run_fetch(), testing::ElementsAre(FailedSource{7, /*is_unreachable=*/true}));
}

TEST(UploadWindowTest, ShrinksWhileResponsesAreLaterThanTheFastest) {
  UploadWindow window;
  window.record_response_time(80ms);
  EXPECT_EQ(window.units_per_part, 1);
  window.record_response_time(500ms);
  EXPECT_EQ(window.units_per_part, kUploadWindowParts);
  window.record_response_time(90ms);
  EXPECT_EQ(window.units_per_part, 1);
}

}  // namespace
}  // namespace sidedb
