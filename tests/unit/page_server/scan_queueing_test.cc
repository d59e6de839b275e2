// The order in which scan batches get a page server's disk, and how their clients wait for it.
#include "page_client/page_client.h"
#include "page_server/reads/disk_slot_queue.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

// A batch of wide_bytes arrives first, and then two narrow ones each second. Each holds the slot for a second.
// Returns the number of narrow batches that get the slot before the wide one.
Task<size_t> count_overtaking_batches(uint64_t wide_bytes) {
  DiskSlotQueue queue(1);
  std::vector<uint64_t> served_sizes;
  const auto read_batch = [&](Duration arrival_delay, uint64_t read_bytes) -> Task<Ok> {
    co_await sleep_for(arrival_delay);
    const DiskSlotQueue::Slot slot = co_await queue.acquire_slot(read_bytes);
    served_sizes.push_back(read_bytes);
    co_await sleep_for(1s);
    co_return Ok{};
  };
  std::vector<Task<Ok>> batches;
  batches.push_back(read_batch(100ms, wide_bytes));
  for (int index = 0; index < 40; ++index) batches.push_back(read_batch(index * 500ms, 1));
  co_await wait_for_all(std::move(batches));
  co_return std::ranges::find(served_sizes, wide_bytes) - served_sizes.begin();
}

TEST(DiskSlotQueueTest, NarrowBatchesOvertakeAWideOneOnlyForATimeInProportionToItsBytes) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine("server");
  constexpr auto kBytesPerSecond = static_cast<uint64_t>(DiskSlotQueue::kAgeingBytesPerSecond);
  EXPECT_EQ(simulation.run_task(machine, [] { return count_overtaking_batches(2); }), 1);
  EXPECT_EQ(simulation.run_task(machine, [] { return count_overtaking_batches(4 * kBytesPerSecond); }), 9);
}

// Answers probes at once, and a scan after as many seconds as it has columns.
struct QueueingServer : Node {
  explicit QueueingServer(size_t& scan_count) {
    probe_server.add_handler<RenewReadLease>(
        [](RenewReadLease) -> Task<Result<ServerProgress>> { co_return ServerProgress{}; });
    scan_server.add_handler<ScanRange>([&scan_count](ScanRange scan) -> Task<Result<ScanResponse>> {
      ++scan_count;
      co_await sleep_for(scan.request.columns.size() * 1s);
      co_return ScanResponse{};
    });
  }

  RpcServer probe_server;
  RpcServer scan_server;
};

struct ScanningNode : Node {
  std::unique_ptr<PageClient> client;
};

// The scans that reach the second replica while one waits for queue_seconds on the first.
size_t count_hedged_scans(size_t queue_seconds, bool sends_other_scans) {
  ClusterConfig config;
  for (const NodeName& name : {kServerA, kServerB}) config.nodes.push_back({name, Role::kPageServer, name, 7000});
  const std::vector<CatalogChange> changes{PutTable{{.id = kTable, .name = "rates"}, {kServerA, kServerB}, 2}};
  const CatalogPointer catalog = *std::make_shared<Catalog>()->apply(changes, Lsn(1));
  std::map<NodeName, size_t> scan_counts;
  Simulation simulation(1);
  for (const NodeConfig& node : config.nodes) {
    simulation.add_machine(node.name, [&]() -> Task<Result<std::unique_ptr<Node>>> {
      auto server = std::make_unique<QueueingServer>(scan_counts[node.name]);
      SIDEDB_CO_TRY(server->probe_server.listen(node.get_rpc_address()));
      SIDEDB_CO_TRY(server->scan_server.listen(node.get_bulk_address()));
      co_return server;
    });
  }
  PageClient* client = nullptr;
  SimulatedMachine& reader = simulation.add_machine("reader", [&]() -> Task<Result<std::unique_ptr<Node>>> {
    auto node = std::make_unique<ScanningNode>();
    node->client = PageClient::create(config, [&](MapId, bool) -> Task<CatalogPointer> { co_return catalog; });
    client = node->client.get();
    co_return node;
  });
  simulation.run_for(1s);
  simulation.run_task(reader, [&]() -> Task<Ok> {
    const ScanRange cached_scan{kTable};
    const ScanRange queued_scan{kTable, {.columns = std::vector<ColumnId>(queue_seconds)}};
    const auto response = start_task(client->scan_range(queued_scan));
    while (!response.is_ready()) {
      co_await sleep_for(1s);
      if (!sends_other_scans) continue;
      const Result<ScanResponse> other_response = co_await client->scan_range(cached_scan);
      EXPECT_TRUE(other_response);
    }
    co_return Ok{};
  });
  return scan_counts[kServerB];
}

TEST(ScanHedgingTest, AQueuedScanStaysWithAServerThatAnswersOthersUntilTheQueueTimeout) {
  EXPECT_EQ(count_hedged_scans(15, /*sends_other_scans=*/true), 0);
  EXPECT_EQ(count_hedged_scans(25, /*sends_other_scans=*/true), 1);
  EXPECT_EQ(count_hedged_scans(7, /*sends_other_scans=*/false), 1);
}

}  // namespace
}  // namespace sidedb
