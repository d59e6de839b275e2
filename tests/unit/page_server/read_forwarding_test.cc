// The primary's reads from many page servers, which a few of them forward at a high rate.
#include "page_client/page_client.h"
#include "page_client/read_coalescer.h"
#include "protocol/forwarded_read_messages.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

constexpr size_t kServerCount = 60;
constexpr size_t kGroupSize = kServerCount / ForwarderSelector::kGroupCount;
constexpr uint64_t kKeysPerShard = 4;
constexpr uint64_t kReadKeyCount = kServerCount * kKeysPerShard;
constexpr Duration kRoundTrip = 4ms;
constexpr uint64_t kHighRate = 30'000;

Settings make_forwarding_settings() {
  Settings settings = make_test_settings();
  settings.thread_count = 1;
  settings.minimum_history_ms = 60'000;
  settings.flush_interval_ms = 60'000;
  return settings;
}

class ReadForwardingTest : public testing::Test, public PageServerCluster {
 protected:
  struct ReaderNode : Node {
    explicit ReaderNode(const ClusterConfig& cluster) : coalescer(get_current_loop(), cluster, "reader") {}
    ReadCoalescer coalescer;
    std::unique_ptr<PageClient> client;
  };

  struct Period {
    uint64_t read_count = 0;
    uint64_t write_count = 0;  // of the reader's sockets
    uint64_t forwarded_message_count = 0;
    Duration maximum_latency{};
  };

  // Shard i is on the servers i and i + kServerCount / 2, which are in different groups.
  ReadForwardingTest() : PageServerCluster(1, make_forwarding_settings(), kServerCount) {
    for (size_t i = 1; i < kServerCount; ++i) split_shard(kTable, i * kKeysPerShard);
    for (size_t i = 0; i < kServerCount; ++i) {
      const std::vector<NodeName> replicas = {get_name(i), get_name((i + kServerCount / 2) % kServerCount)};
      std::vector<NodeName> joining = replicas;
      std::erase_if(joining, [](const NodeName& name) { return name == kServerA || name == kServerB; });
      change_replicas(kTable, i * kKeysPerShard, {kServerA, kServerB}, joining);
      for (const NodeName& server : joining) EXPECT_TRUE(wait_until_complete(server));
      joining.insert(joining.end(), {kServerA, kServerB});
      change_replicas(kTable, i * kKeysPerShard, joining, {});
      change_replicas(kTable, i * kKeysPerShard, replicas, {});
    }
    write_rows(0, kReadKeyCount);
    simulation.add_machine("reader", [this]() -> Task<Result<std::unique_ptr<Node>>> {
      auto node = std::make_unique<ReaderNode>(config);
      const CatalogPointer catalog = std::make_shared<Catalog>(log.get_catalog());
      node->client = PageClient::create(
          config, [catalog](MapId, bool) -> Task<CatalogPointer> { co_return catalog; }, &node->coalescer);
      reader_ = node.get();
      co_return node;
    });
    simulation.run_for(100ms);
    SimulatedNetwork& network = simulation.get_network();
    network.conditions = {
        .minimum_latency = kRoundTrip / 2, .maximum_latency = kRoundTrip / 2, .delays_each_write = true};
    network.observe_client_write = [this](const Address&, std::string_view) {
      period_.write_count += &get_current_loop() == &get_machine("reader").get_main_loop();
    };
  }

  ~ReadForwardingTest() override { simulation.get_network().observe_client_write = nullptr; }

  const NodeName& get_name(size_t server_index) const { return config.nodes[server_index].name; }

  // Starts reads of the newest position beside writes for duration. Each must return the model's rows.
  void start_reads(uint64_t steps_per_second, Duration duration) {
    ++pending_count_;
    spawn_on(get_machine("reader").get_main_loop(), [this, steps_per_second, duration]() -> Task<> {
      EventQueue& events = simulation.get_events();
      for (const Duration end_time = events.get_time() + duration; events.get_time() < end_time;) {
        for (size_t i = 0; i < reads_per_step; ++i) {
          const uint64_t key_number = events.draw_bits() % read_key_count;
          if (++period_.read_count % 100 == 0) write_rows(key_number, 1);
          spawn(check_read(make_key(key_number), /*is_range=*/period_.read_count % 10 == 0));
        }
        co_await sleep_for(Duration(1s) / steps_per_second);
      }
      --pending_count_;
    });
  }

  // Returns the figures since the previous call.
  Period finish_reads() {
    EXPECT_TRUE(simulation.run_until([&] { return pending_count_ == 0; }, 60s));
    const uint64_t total_count = reader_->coalescer.get_forwarded_message_count();
    period_.forwarded_message_count = total_count - std::exchange(forwarded_message_count_, total_count);
    return std::exchange(period_, {});
  }

  Period run_reads(uint64_t steps_per_second, Duration duration) {
    start_reads(steps_per_second, duration);
    return finish_reads();
  }

  uint64_t read_key_count = kReadKeyCount;  // reads choose among the first keys
  size_t reads_per_step = 1;

 private:
  Task<> check_read(std::string key, bool is_range) {
    ++pending_count_;
    const TimePoint start_time = get_monotonic_time();
    const Lsn lsn = log.get_end_lsn();
    std::string row = "failed";
    if (is_range) {
      const ReadRange read{kTable, {key, ""}, {lsn, lsn}, Direction::kForward, 1};
      const auto result = co_await reader_->client->read_range(read);
      if (result && result->rows.size() == 1) row = result->rows.front().version.row;
    } else {
      const RowRead read{kTable, key, {lsn, lsn}};
      const auto result = co_await reader_->client->read_row(read);
      if (result) row = result->version.row;
    }
    EXPECT_EQ(row, get_expected_version(kTable, key, lsn).row) << key;
    period_.maximum_latency = std::max(period_.maximum_latency, get_monotonic_time() - start_time);
    --pending_count_;
  }

  ReaderNode* reader_ = nullptr;
  Period period_;
  size_t pending_count_ = 0;
  uint64_t forwarded_message_count_ = 0;
};

TEST_F(ReadForwardingTest, OnlyAHighRateIsForwardedAndThenTakesFewPackets) {
  EXPECT_EQ(run_reads(5000, 500ms).forwarded_message_count, 0);
  run_reads(kHighRate, 700ms);
  const Period busy = run_reads(kHighRate, 200ms);
  EXPECT_GT(busy.forwarded_message_count, busy.read_count / 2);
  EXPECT_LT(busy.write_count, busy.read_count / 4);
  run_reads(1000, 200ms);
  EXPECT_EQ(run_reads(1000, 100ms).forwarded_message_count, 0);
}

TEST_F(ReadForwardingTest, ManyMessagesToFewServersAreNotForwarded) {
  read_key_count = 2 * kKeysPerShard;
  reads_per_step = 1200;
  EXPECT_EQ(run_reads(500, 200ms).forwarded_message_count, 0);
}

TEST_F(ReadForwardingTest, ReadsAreExactWhileForwardersFailAndServersLag) {
  run_reads(kHighRate, 700ms);
  start_reads(kHighRate, 1200ms);
  simulation.run_for(50ms);
  // The first member of a group is its forwarder. Each shard keeps one healthy replica.
  get_machine(get_name(0)).kill();
  get_machine(get_name(kGroupSize)).pause();
  simulation.get_network().block_link(get_name(2 * kGroupSize), get_name(2 * kGroupSize + 1));
  log.set_stalled(get_name(3 * kGroupSize), true);
  log.set_stalled(get_name(4 * kGroupSize + 1), true);
  const Period period = finish_reads();
  EXPECT_GT(period.forwarded_message_count, period.read_count / 3);
  EXPECT_LT(period.maximum_latency, 1200ms);
}

TEST(ForwardedReadTest, ServerRefusesAPrimaryOfAnotherHistory) {
  PageServerCluster cluster;
  const Lsn lsn = cluster.write_rows(0, 1);
  ForwardRead<ReadRows> request{.server = kServerA, .read = {{{kTable, make_key(0), {lsn, lsn}}}}};
  const auto response = cluster.call(kServerC, request);
  ASSERT_TRUE(response && *response);
  EXPECT_EQ((*response)->at(0).version.row, cluster.get_expected_version(kTable, make_key(0), lsn).row);
  // The server has applied lsn in an earlier term.
  request.primary = {.term = Term(cluster.log.get_catalog().term.value + 1), .lsn = lsn};
  const auto refusal = cluster.call(kServerC, request);
  ASSERT_TRUE(refusal);
  EXPECT_FALSE(*refusal);
}

}  // namespace
}  // namespace sidedb
