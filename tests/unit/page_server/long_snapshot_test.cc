// A lease on an exact position keeps that position, and the history after it is collected and refused.
#include "page_client/read_lease.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

class LongSnapshotTest : public testing::Test, public PageServerCluster {
 protected:
  void renew_lease_and_wait() {
    for (const NodeName& server : {kServerA, kServerB, kServerC}) {
      ASSERT_TRUE(call(server, make_lease_request(1, {pinned_lsn_})));
    }
    simulation.run_for(500ms);
  }

  // Returns the peak of kServerA's stored bytes.
  uint64_t overwrite_rows(int round_count) {
    uint64_t peak_bytes = 0;
    for (int round = 0; round < round_count; ++round) {
      write_rows(0, 90);
      renew_lease_and_wait();
      peak_bytes = std::max(peak_bytes, get_metric(kServerA, "stored_bytes"));
    }
    return peak_bytes;
  }

  void expect_only_leased_history(const NodeName& server) {
    expect_model_contents(server, pinned_lsn_);
    expect_model_contents(server);
    for (const uint64_t key_number : {0, 80}) {
      EXPECT_TRUE(read_row(server, key_number, unleased_lsn_).has_error(ErrorCode::kSnapshotTooOld));
    }
    renew_lease_and_wait();
  }

  const Lsn pinned_lsn_ = write_rows(0, 100);
  const Lsn unleased_lsn_ = write_rows(50, 50, VersionKind::kTombstone);
};

TEST_F(LongSnapshotTest, StoredBytesAreBounded) {
  const uint64_t early_peak_bytes = overwrite_rows(40);
  EXPECT_LT(overwrite_rows(200), 2 * early_peak_bytes);
  expect_only_leased_history(kServerA);
}

TEST_F(LongSnapshotTest, GapSurvivesARestartASplitAndACopy) {
  overwrite_rows(40);
  restart_server(kServerA);
  ASSERT_TRUE(wait_until_complete(kServerA));
  renew_lease_and_wait();
  expect_only_leased_history(kServerA);
  EXPECT_TRUE(call(kServerA, make_lease_request(2, {unleased_lsn_})).has_error(ErrorCode::kSnapshotTooOld));
  split_shard(kTable, 60);
  expect_only_leased_history(kServerA);
  for (const uint64_t key_number : {0, 80}) change_replicas(kTable, key_number, {kServerA, kServerB}, {kServerC});
  restart_server(kServerC);  // it then collects nothing itself for one lease length
  ASSERT_TRUE(wait_until_complete(kServerC));
  renew_lease_and_wait();
  expect_only_leased_history(kServerC);
}

TEST_F(LongSnapshotTest, TombstonesOverALoadAfterTheSnapshotAreNotMergedRepeatedly) {
  const TestLoad load = begin_load(1000, 500);
  stage_load(load);
  publish_load(load);
  for (int i = 0; i < 10; ++i) renew_lease_and_wait();
  write_rows(1000, 500, VersionKind::kTombstone);
  for (int i = 0; i < 30; ++i) renew_lease_and_wait();
  EXPECT_LT(get_metric(kServerA, "compactions"), 10);
  EXPECT_EQ(get_metric(kServerA, "pending_compactions"), 0);
}

TEST_F(LongSnapshotTest, ServerOnWhichTheLeaseExpiredCopiesItsHistoryFromAPeer) {
  ASSERT_TRUE(wait_until([&] {
    EXPECT_TRUE(call(kServerB, make_lease_request(1, {pinned_lsn_})));
    write_rows(0, 90);
    return read_row(kServerA, 0, pinned_lsn_).has_error(ErrorCode::kSnapshotTooOld);
  }));
  const auto renew_leases = [&] {
    std::ignore = call(kServerA, make_lease_request(1, {pinned_lsn_}));  // kSnapshotTooOld, but it takes effect
    EXPECT_TRUE(call(kServerB, make_lease_request(1, {pinned_lsn_})));
  };
  for (int round = 0; round < 100; ++round) {
    renew_leases();
    write_rows(0, 90);
    simulation.run_for(100ms);
  }
  renew_leases();
  get_machine(kServerB).kill();
  expect_model_contents(kServerA, pinned_lsn_);
  expect_model_contents(kServerA);
}

TEST_F(LongSnapshotTest, LeaseThatEveryServerRefusesCausesNoCopy) {
  ASSERT_TRUE(wait_until([&] {
    EXPECT_TRUE(call(kServerB, RenewReadLease{1, pinned_lsn_}));
    if (get_metric(kServerA, "memtable_bytes") == 0) write_rows(1000, 1);
    return read_row(kServerA, 0, pinned_lsn_).has_error(ErrorCode::kSnapshotTooOld);
  }));
  // kServerB can neither flush nor merge, so its replicas keep the position after its horizon has passed it.
  get_machine(kServerB).get_disk().set_capacity(0);
  simulation.run_for(10s);
  ASSERT_TRUE(read_row(kServerB, 0, pinned_lsn_));
  for (const NodeName& server : {kServerA, kServerB}) ASSERT_FALSE(call(server, make_lease_request(2, {pinned_lsn_})));
  const uint64_t written_bytes = get_metric(kServerA, "disk_written_bytes");
  simulation.run_for(3s);
  EXPECT_EQ(get_metric(kServerA, "disk_written_bytes"), written_bytes);
}

TEST_F(LongSnapshotTest, IdleServerCopiesTheCatalogAndFinishesItsMergesAfterAnExpiredLeaseIsRenewed) {
  append_change(ClaimController{"controller"});
  for (int round = 0; round < 10; ++round) write_rows(0, 20);
  // kServerA keeps all versions, because it flushes under the lease and cannot merge after its expiration.
  ASSERT_TRUE(wait_until([&] {
    for (const NodeName& server : {kServerA, kServerB}) EXPECT_TRUE(call(server, RenewReadLease{1, pinned_lsn_}));
    return get_metric(kServerA, "flushed_lsn") == log.get_end_lsn().value;
  }));
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() + make_test_settings().memory_bytes);
  const RenewReadLease lease = make_lease_request(1, {pinned_lsn_});
  ASSERT_TRUE(wait_until([&] { return call(kServerB, lease) && !call(kServerA, GetCatalogAt{pinned_lsn_}); }));
  const auto renew_leases = [&] { return call(kServerB, lease) && !call(kServerA, lease); };
  EXPECT_TRUE(wait_until([&] { return renew_leases() && call(kServerA, GetCatalogAt{pinned_lsn_}); }));
  disk.set_capacity(uint64_t{1} << 30);
  EXPECT_TRUE(wait_until([&] { return renew_leases() && get_metric(kServerA, "pending_compactions") == 0; }));
}

TEST_F(LongSnapshotTest, LoadsAfterTheSnapshotAreMerged) {
  uint64_t early_peak_bytes = 0;
  for (int round = 0; round < 40; ++round) {
    const TestLoad load =
        begin_load(0, 100, ConflictPolicy::kReplace, round % 2 == 0 ? LoadMode::kUpsert : LoadMode::kUpdate);
    stage_load(load);
    publish_load(load);
    for (int i = 0; i < 6; ++i) renew_lease_and_wait();
    const uint64_t stored_bytes = get_metric(kServerA, "stored_bytes");
    if (round < 4) early_peak_bytes = std::max(early_peak_bytes, stored_bytes);
    ASSERT_LT(stored_bytes, 2 * early_peak_bytes);
  }
  expect_only_leased_history(kServerA);
}

}  // namespace
}  // namespace sidedb
