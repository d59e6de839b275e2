// One replica merges and the other stores its output. Any failure leaves each replica to merge by itself.
#include "page_client/read_lease.h"
#include "page_server/compaction/shared_merge_messages.h"
#include "storage/segment/segment_builder.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

// The table's merge then takes several steps.
constexpr uint64_t kMergedRowCount = 40'000;

Settings make_shared_merge_settings() {
  Settings settings = make_test_settings();
  settings.memory_bytes = 16 << 20;
  settings.large_merge_bytes = 2 << 20;  // excludes the index
  return settings;
}

class SharedMergeCluster : public PageServerCluster {
 public:
  explicit SharedMergeCluster(uint64_t seed = 1) : PageServerCluster(seed, make_shared_merge_settings()) {
    load_rows(0, kMergedRowCount);
  }

  Lsn load_rows(uint64_t first_key_number, uint64_t key_count, LoadMode mode = LoadMode::kUpsert) {
    const TestLoad load = begin_load(first_key_number, key_count, ConflictPolicy::kReplace, mode);
    stage_load(load);
    return publish_load(load);
  }

  uint64_t sum_metric(const std::string& name) { return get_metric(kServerA, name) + get_metric(kServerB, name); }

  void wait_until_merged(const NodeName& server) {
    ASSERT_TRUE(wait_until([&] { return is_complete(server) && get_metric(server, "pending_compactions") == 0; }));
  }

  // Returns the server that has a part of a peer's output.
  NodeName wait_for_receiver() {
    NodeName receiver;
    const auto has_receiver = [&] {
      for (const NodeName& server : {kServerA, kServerB}) {
        if (!list_files(server, ".tmp").empty()) receiver = server;
      }
      return !receiver.empty();
    };
    EXPECT_TRUE(simulation.run_until(has_receiver, 60s));
    return receiver;
  }

  static const NodeName& get_peer(const NodeName& server) { return server == kServerA ? kServerB : kServerA; }

  // The server has merged the table, matches the model around the changed rows, and has no unused file.
  void expect_merged_replica(const NodeName& server) {
    wait_until_merged(server);
    EXPECT_LT(get_metric(server, "stored_bytes"), kMergedRowCount * 100) << server;
    EXPECT_TRUE(check_range(server, kTable, {make_key(0), make_key(300)}, log.get_end_lsn())) << server;
    EXPECT_TRUE(wait_until([&] { return list_files(server, ".tmp").empty() && list_files(server, "").size() <= 6; }));
  }

  BeginSharedMerge make_offer() { return {1, get_shard(kTable, 0).id, {}, kMergedRowCount}; }
};

class SharedMergeTest : public testing::Test, public SharedMergeCluster {};

TEST_F(SharedMergeTest, OnlyOneReplicaReadsTheInputs) {
  write_rows(100, 100, VersionKind::kTombstone);
  load_rows(150, kMergedRowCount - 150);
  write_rows(120, 50);
  const NodeName receiver = wait_for_receiver();
  const uint64_t initial_received_count = get_metric(receiver, "received_compactions");
  const uint64_t initial_read_bytes = get_metric(receiver, "disk_read_bytes");
  write_rows(160, 50, VersionKind::kTombstone);
  for (const NodeName& server : {kServerA, kServerB}) wait_until_merged(server);
  EXPECT_GT(get_metric(receiver, "received_compactions"), initial_received_count);
  EXPECT_LT(get_metric(receiver, "disk_read_bytes") - initial_read_bytes, get_metric(receiver, "stored_bytes") / 4);
  for (const NodeName& server : {kServerA, kServerB}) expect_merged_replica(server);
  restart_server(receiver);
  ASSERT_TRUE(wait_until_complete(receiver));
  expect_merged_replica(receiver);
}

TEST_F(SharedMergeTest, ReceiverMergesByItselfAfterTheSenderStops) {
  load_rows(0, kMergedRowCount);
  const NodeName receiver = wait_for_receiver();
  get_machine(get_peer(receiver)).cut_power();
  expect_merged_replica(receiver);
  EXPECT_EQ(get_metric(receiver, "received_compactions"), 0);
  get_machine(get_peer(receiver)).start();
  expect_merged_replica(get_peer(receiver));
}

TEST_F(SharedMergeTest, SenderFinishesWithoutAPausedReceiver) {
  load_rows(0, kMergedRowCount);
  const NodeName receiver = wait_for_receiver();
  get_machine(receiver).pause();
  expect_merged_replica(get_peer(receiver));
  get_machine(receiver).resume();
  expect_merged_replica(receiver);
}

TEST_F(SharedMergeTest, SplitDuringTheMergeDiscardsTheOutput) {
  load_rows(0, kMergedRowCount);
  const NodeName receiver = wait_for_receiver();
  split_shard(kTable, kMergedRowCount / 2);
  for (const NodeName& server : {kServerA, kServerB}) expect_merged_replica(server);
  expect_merged_replica(receiver);
}

TEST_F(SharedMergeTest, ReceiverKeepsTheHistoryOfALeaseThatTheSenderLacks) {
  const Lsn pinned_lsn = log.get_end_lsn();
  ASSERT_TRUE(call(kServerB, make_lease_request(1, {pinned_lsn})));
  load_rows(0, kMergedRowCount);
  write_rows(0, 10);
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(call(kServerB, make_lease_request(1, {pinned_lsn})));
    simulation.run_for(500ms);
  }
  EXPECT_TRUE(check_range(kServerB, kTable, {make_key(0), make_key(300)}, pinned_lsn));
  EXPECT_LT(get_metric(kServerA, "compactions"), 5) << "the sender repeats a merge that frees nothing";
  simulation.run_for(3s);  // the lease expires
  expect_merged_replica(kServerA);
  expect_merged_replica(kServerB);
}

TEST_F(SharedMergeTest, ReceiverRefusesThePositionsThatTheOutputLacks) {
  const Lsn collected_lsn = log.get_end_lsn();
  load_rows(0, kMergedRowCount);
  const NodeName receiver = wait_for_receiver();
  expect_merged_replica(receiver);
  ASSERT_GT(get_metric(receiver, "received_compactions"), 0);
  EXPECT_TRUE(read_row(receiver, 0, collected_lsn).has_error(ErrorCode::kSnapshotTooOld));
  restart_server(receiver);
  ASSERT_TRUE(wait_until_complete(receiver));
  EXPECT_TRUE(read_row(receiver, 0, collected_lsn).has_error(ErrorCode::kSnapshotTooOld)) << "after a restart";
}

TEST_F(SharedMergeTest, IncompleteOrCorruptOutputIsRefused) {
  wait_until_merged(kServerB);
  ASSERT_TRUE(call_bulk(kServerB, make_offer()));
  EXPECT_TRUE(call_bulk(kServerB, make_offer()).has_error(ErrorCode::kLockNotAvailable));
  EXPECT_TRUE(call_bulk(kServerB, FinishSharedMerge{1, 1}).has_error(ErrorCode::kProtocolViolation));
  EXPECT_TRUE(call_bulk(kServerB, FinishSharedMerge{1, 0}).has_error(ErrorCode::kPreconditionFailed));

  ASSERT_TRUE(call_bulk(kServerB, make_offer()));
  TestLoad load = begin_load(0, 100);
  load.object_bytes[0][100] ^= 1;
  const WriteMergeOutput write{1, {{0, load.object_bytes[0], load.manifest.objects[0]}}};
  EXPECT_TRUE(call_bulk(kServerB, write).has_error(ErrorCode::kDataCorrupted));
  EXPECT_TRUE(call_bulk(kServerB, FinishSharedMerge{1, 0}).has_error(ErrorCode::kPreconditionFailed));
  expect_merged_replica(kServerB);
}

TEST_F(SharedMergeTest, IndexLookupsStayCachedAcrossALoadAndItsMerge) {
  const auto count_lookup_misses = [&](const NodeName& server) {
    const uint64_t initial_count = get_metric(server, "cache_misses");
    const Lsn lsn = log.get_end_lsn();
    EXPECT_EQ(call(server, ReadRange{kIndex, {make_key(2000), make_key(9000)}, {lsn, lsn}})->rows.size(), 7000);
    return get_metric(server, "cache_misses") - initial_count;
  };
  for (const NodeName& server : {kServerA, kServerB}) {
    wait_until_merged(server);
    EXPECT_GT(count_lookup_misses(server), 5);
  }
  load_rows(0, kMergedRowCount);
  simulation.run_for(200ms);
  // The last block of the range ends with a key outside it.
  for (const NodeName& server : {kServerA, kServerB}) EXPECT_LE(count_lookup_misses(server), 1) << "after the publish";
  for (const NodeName& server : {kServerA, kServerB}) wait_until_merged(server);
  for (const NodeName& server : {kServerA, kServerB}) EXPECT_LE(count_lookup_misses(server), 1) << "after the merge";
}

// Collects one small segment as a part of a merge's output.
struct OutputPartSink : SegmentSink {
  Status write_part(uint64_t /*offset*/, std::string_view bytes) override {
    part.bytes = bytes;
    return Ok{};
  }
  Status finish_segment(const SegmentSummary& summary) override {
    part.segment = {
        {}, {}, summary.range, summary.row_count, summary.size_bytes, extend_object_checksum(0, part.bytes)};
    return Ok{};
  }

  MergeOutputPart part;
};

// The test is the sender. Its output has an entry from after the cutoff, but not the tombstone that follows.
TEST(SharedMergeReceiverTest, TombstoneAfterTheCutoffOutlastsTheMerge) {
  PageServerCluster cluster;
  const Lsn base_lsn = cluster.write_rows(0, 1);
  ASSERT_TRUE(cluster.wait_until_flushed(kServerB));
  ASSERT_TRUE(cluster.call_bulk(kServerB, BeginSharedMerge{1, cluster.get_shard(kIndex, 0).id}));
  const Lsn entry_lsn = cluster.write_rows(500, 1);
  cluster.write_rows(500, 1, VersionKind::kTombstone);
  // Enough flushes for a merge of the runs after the cutoff.
  for (uint64_t key_number = 600; key_number < 620; ++key_number) {
    ASSERT_TRUE(cluster.wait_until_flushed(kServerB));
    ASSERT_TRUE(cluster.call_bulk(kServerB, WriteMergeOutput{1}));
    cluster.write_rows(key_number, 1);
  }

  OutputPartSink sink;
  SegmentBuilder builder(sink);
  ASSERT_TRUE(builder.append_row(make_key(0), VersionKind::kRow, {base_lsn, base_lsn}, {}));
  ASSERT_TRUE(builder.append_row(make_key(500), VersionKind::kRow, {entry_lsn, entry_lsn}, {}));
  ASSERT_TRUE(builder.finish());
  ASSERT_TRUE(cluster.call_bulk(kServerB, WriteMergeOutput{1, {sink.part}}));
  ASSERT_TRUE(cluster.call_bulk(kServerB, FinishSharedMerge{1, 1, entry_lsn}));
  cluster.expect_model_contents(kServerB);
}

TEST(SharedMergeFaultTest, PowerLossAtAnyStepLosesNothing) {
  for (uint64_t operation_count = 1; operation_count < 40 && !testing::Test::HasFailure(); operation_count += 6) {
    SCOPED_TRACE(fmt::format("operation_count {}", operation_count));
    SharedMergeCluster cluster(operation_count);
    cluster.load_rows(0, kMergedRowCount);
    cluster.write_rows(50, 100, VersionKind::kTombstone);
    cluster.wait_for_receiver();
    for (const NodeName& server : {kServerA, kServerB}) {
      cluster.get_machine(server).cut_power_after_disk_operations(operation_count);
    }
    cluster.simulation.run_for(3s);
    for (const NodeName& server : {kServerA, kServerB}) cluster.restart_server(server);
    for (const NodeName& server : {kServerA, kServerB}) cluster.expect_merged_replica(server);
  }
}

}  // namespace
}  // namespace sidedb
