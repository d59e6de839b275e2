// Large table replicas are merged only as far as the server's space budget requires.
#include "page_client/read_lease.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

constexpr uint64_t kPolicyShardCount = 8;
constexpr uint64_t kPolicyShardRows = 1000;

Settings make_policy_settings() {
  Settings settings = make_test_settings();
  settings.memory_bytes = 16 << 20;
  settings.obsolete_version_percent = 30;
  settings.large_merge_bytes = 16 << 10;
  return settings;
}

class MergePolicyTest : public testing::Test, public PageServerCluster {
 protected:
  MergePolicyTest() : PageServerCluster(1, make_policy_settings()) {
    for (uint64_t i = 1; i < kPolicyShardCount; ++i) split_shard(kTable, i * kPolicyShardRows);
    for (uint64_t i = 0; i < kPolicyShardCount; ++i) load_rows(i * kPolicyShardRows, kPolicyShardRows);
    wait_until_merged();
  }

  void load_rows(uint64_t first_key_number, uint64_t key_count, LoadMode mode = LoadMode::kUpsert) {
    const TestLoad load = begin_load(first_key_number, key_count, ConflictPolicy::kReplace, mode);
    stage_load(load);
    publish_load(load);
  }

  // Replaces another fifth of each shard.
  void refresh_shards(uint64_t refresh) {
    for (uint64_t i = 0; i < kPolicyShardCount; ++i) {
      load_rows(i * kPolicyShardRows + refresh % 5 * kPolicyShardRows / 5, kPolicyShardRows / 5);
      renew_pin();
    }
  }

  void renew_pin() {
    if (!pinned_lsn_) return;
    for (const NodeName& server : {kServerA, kServerB}) ASSERT_TRUE(call(server, make_lease_request(1, {pinned_lsn_})));
  }

  void wait_until_merged() {
    ASSERT_TRUE(wait_until([&] {
      renew_pin();
      return std::ranges::all_of(std::array{kServerA, kServerB}, [&](const NodeName& server) {
        return is_complete(server) && get_metric(server, "pending_compactions") == 0;
      });
    }));
  }

  uint64_t count_table_versions() {
    uint64_t version_count = 0;
    const Result<ServerReport> report = call(kServerA, GetServerReport{});
    for (const ReplicaReport& replica : report->replicas) {
      if (replica.map == kTable) version_count += replica.maximum_existing_rows;
    }
    return version_count;
  }

  Lsn pinned_lsn_;
};

TEST_F(MergePolicyTest, SeriesOfRefreshesStaysWithinTheBudgetAndSharesMerges) {
  constexpr uint64_t kRowCount = kPolicyShardCount * kPolicyShardRows;
  for (uint64_t refresh = 0; refresh < 10; ++refresh) {
    refresh_shards(refresh);
    wait_until_merged();
    const uint64_t merged_count = count_table_versions();
    EXPECT_LE(merged_count, kRowCount * 130 / 100) << "refresh " << refresh;
    EXPECT_GE(merged_count, kRowCount * 115 / 100) << "refresh " << refresh << " merged more shards than necessary";
  }
  EXPECT_GE(get_metric(kServerA, "received_compactions") + get_metric(kServerB, "received_compactions"),
            2 * kPolicyShardCount);
  expect_model_contents(kServerA);
  expect_model_contents(kServerB);
}

TEST_F(MergePolicyTest, FewLargeRowsThatAreReplacedAreReclaimed) {
  const uint64_t live_bytes = get_metric(kServerA, "stored_bytes");
  for (const bool is_flushed_before_replacement : {true, false}) {
    value_bytes = 100'000;
    pinned_lsn_ = write_rows(100, 20);
    const auto is_flushed = [&] {
      renew_pin();
      return std::min(get_metric(kServerA, "flushed_lsn"), get_metric(kServerB, "flushed_lsn")) ==
             log.get_end_lsn().value;
    };
    ASSERT_TRUE(!is_flushed_before_replacement || wait_until(is_flushed));
    value_bytes = 64;
    write_rows(100, 20);
    ASSERT_TRUE(wait_until(is_flushed));
    ASSERT_GT(get_metric(kServerA, "stored_bytes"), 2 * live_bytes);
    pinned_lsn_ = Lsn();
    simulation.run_for(3s);
    wait_until_merged();
    EXPECT_LT(get_metric(kServerA, "stored_bytes"), live_bytes * 130 / 100);
  }
}

TEST(MergePolicySplitTest, RowsOfAShardThatHasMovedAreRemovedFromASharedFile) {
  PageServerCluster cluster(1, make_policy_settings());
  cluster.write_rows(0, 8000);
  ASSERT_TRUE(cluster.wait_until_flushed(kServerA));
  const uint64_t initial_bytes = cluster.get_metric(kServerA, "stored_bytes");
  cluster.split_shard(kTable, 2000);
  cluster.change_replicas(kTable, 2000, {kServerB}, {});
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_metric(kServerA, "stored_bytes") < initial_bytes / 3; }));
  cluster.expect_model_contents(kServerA);
}

TEST_F(MergePolicyTest, NothingIsPendingUnderALongSnapshot) {
  pinned_lsn_ = log.get_end_lsn();
  renew_pin();
  for (uint64_t refresh = 0; refresh < 3; ++refresh) refresh_shards(refresh);
  EXPECT_GT(get_metric(kServerA, "pending_load_compactions"), 0) << "the snapshot is not long yet";
  wait_until_merged();
  EXPECT_TRUE(check_range(kServerA, kTable, get_shard(kTable, 0).range, pinned_lsn_));
  EXPECT_EQ(count_table_versions(), kPolicyShardCount * kPolicyShardRows * 160 / 100);

  pinned_lsn_ = Lsn();
  simulation.run_for(3s);
  wait_until_merged();
  EXPECT_LE(count_table_versions(), kPolicyShardCount * kPolicyShardRows * 130 / 100);
}

TEST_F(MergePolicyTest, RefreshesAfterALongSnapshotAreMergedWithEachOther) {
  pinned_lsn_ = log.get_end_lsn();
  for (uint64_t refresh = 0; refresh < 20; ++refresh) {
    refresh_shards(refresh);
    wait_until_merged();
    // The snapshot's rows, the current ones, and the loads that wait for the next merge.
    ASSERT_LE(count_table_versions(), kPolicyShardCount * kPolicyShardRows * 280 / 100) << "refresh " << refresh;
  }
  EXPECT_TRUE(check_range(kServerA, kTable, get_shard(kTable, 0).range, pinned_lsn_));
  expect_model_contents(kServerA);
}

}  // namespace
}  // namespace sidedb
