// Shard copies, and lost, old and full disks.
#include "page_server/persistence/data_directory.h"
#include "protocol/recovery_messages.h"
#include "unit/page_server/recovery_fixture.h"

namespace sidedb {
namespace {

TEST_F(PageServerRecoveryTest, JoiningReplicaCopiesPinnedHistoryAndTheOldOneIsRemoved) {
  fill_table_and_truncate_log();
  const Lsn pinned_lsn = log.get_end_lsn();
  for (const NodeName& server : {kServerA, kServerB}) ASSERT_TRUE(call(server, RenewReadLease{1, pinned_lsn}));
  write_rows(1100, 200, VersionKind::kTombstone);
  for (const MapId map : {kTable, kIndex}) change_replicas(map, 0, {kServerA, kServerB}, {kServerC});
  write_rows(1150, 10);
  expect_model_contents(kServerC, pinned_lsn);

  for (const MapId map : {kTable, kIndex}) change_replicas(map, 0, {kServerB, kServerC}, {});
  EXPECT_TRUE(wait_until([&] { return list_files(kServerA, "").empty(); }));
  EXPECT_TRUE(read_row(kServerA, 0, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  expect_model_contents(kServerC);
}

TEST_F(PageServerRecoveryTest, DiskIsNotReportedFullAfterTheMapOfTheFailedCopyIsDropped) {
  const auto is_disk_full = [&] { return call(kServerC, PollReplicaChanges{})->is_disk_full; };
  value_bytes = 2000;
  fill_table_and_truncate_log();
  SimulatedDisk& disk = get_machine(kServerC).get_disk();
  disk.set_capacity(disk.get_used_bytes() + get_metric(kServerA, "stored_bytes") / 2);
  change_replicas(kTable, 0, {kServerA, kServerB}, {kServerC});
  ASSERT_TRUE(wait_until(is_disk_full));
  change_replicas(kTable, 0, {kServerA, kServerB}, {});
  simulation.run_for(30s);
  EXPECT_TRUE(is_disk_full());
  append_change(DropTable{kTable});
  EXPECT_TRUE(wait_until([&] { return !is_disk_full(); }));
}

TEST_F(PageServerRecoveryTest, ReplicaIsDurableOnceItIsReportedComplete) {
  fill_table_and_truncate_log();
  write_rows(0, 10);
  change_replicas(kTable, 0, {kServerA, kServerB}, {kServerC});
  ASSERT_TRUE(wait_until_complete(kServerC));
  get_machine(kServerA).kill();
  get_machine(kServerB).kill();
  restart_server(kServerC);
  expect_model_contents(kServerC);
}

TEST_F(PageServerRecoveryTest, CompleteReplicaDoesNotNeedTheLogThatALostDiskHadReleased) {
  write_rows(0, 10);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  const Lsn released_lsn(get_metric(kServerA, "flushed_lsn"));
  get_machine(kServerB).kill();
  replace_disk(kServerA, {});
  ASSERT_TRUE(wait_until_complete(kServerA));
  log.truncate_before(released_lsn);
  restart_server(kServerA);
  ASSERT_TRUE(wait_until_complete(kServerA));
  expect_model_contents(kServerA);
}

TEST_F(PageServerRecoveryTest, LogGapThatOnlyADroppedReplicaNeedsLosesNoOtherReplica) {
  const MapId dropped_table(3);
  write_rows(0, 10);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  const Lsn pinned_lsn = append_change(PutTable{{.id = dropped_table, .name = "dropped"}, {kServerA}, 1});
  ASSERT_TRUE(call(kServerA, RenewReadLease{1, pinned_lsn}));
  const Lsn write_lsn = *log.append_record({}, {{dropped_table, VersionKind::kRow, "key", ""}});
  append_change(DropTable{dropped_table});
  const TestLoad load = begin_load(10, 10);
  stage_load(load);
  publish_load(load);
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, ".manifest").empty(); }));
  ASSERT_LT(get_metric(kServerA, "flushed_lsn"), write_lsn.value);

  get_machine(kServerB).kill();
  log.truncate_before(log.get_end_lsn());
  restart_server(kServerA);
  expect_model_contents(kServerA);
  EXPECT_TRUE(call(kServerA, ReadRows{{{dropped_table, "key", {write_lsn, write_lsn}}}})->at(0).error);
}

TEST_F(PageServerRecoveryTest, RewindIsRefusedAfterAMergeHasAppliedALostDeletion) {
  change_replicas(kTable, 0, {kServerB}, {});
  const Lsn short_end_lsn = write_rows(0, 100);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  write_rows(0, 60, VersionKind::kTombstone);
  ASSERT_TRUE(wait_until([&] { return get_metric(kServerA, "index_versions") == 40; }));
  simulation.run_for(2s);  // for a checkpoint
  log.set_unavailable(true);
  restart_server(kServerA);
  simulation.run_for(1s);
  EXPECT_TRUE(call(kServerA, SummarizeStoredData{})->replicas.at(0).collected_positions.contains(short_end_lsn));
}

TEST_F(PageServerRecoveryTest, CopyIsNotReportedCompleteBeforeACheckpoint) {
  SimulatedDisk& disk = get_machine(kServerC).get_disk();
  disk.set_capacity(0);
  change_replicas(kTable, 0, {kServerA, kServerB}, {kServerC});
  simulation.run_for(5s);
  EXPECT_TRUE(read_row(kServerC, 0, log.get_end_lsn()));
  EXPECT_FALSE(is_complete(kServerC));
  disk.set_capacity(uint64_t{1} << 30);
  EXPECT_TRUE(wait_until_complete(kServerC));
}

TEST_F(PageServerRecoveryTest, CopyRestartsAfterAPublishThatItLacks) {
  fill_table_and_truncate_log();
  for (int delay_us = 0; delay_us < 20'000; delay_us += 1000) {
    change_replicas(kTable, 0, {kServerA, kServerB}, {});
    const TestLoad load = begin_load(0, 10);
    stage_load(load);
    change_replicas(kTable, 0, {kServerA, kServerB}, {kServerC});
    simulation.run_for(std::chrono::microseconds(delay_us));
    const Lsn publish_lsn = publish_load(load);
    ASSERT_TRUE(wait_until_complete(kServerC));
    EXPECT_EQ(read_row(kServerC, 0, publish_lsn)->version.stamp.visibility, publish_lsn);
  }
}

TEST_F(PageServerRecoveryTest, EmptyDiskRefusesReadsUntilItHasCopied) {
  fill_table_and_truncate_log();
  get_machine(kServerB).pause();
  replace_disk(kServerA, {});
  simulation.run_for(5s);
  EXPECT_TRUE(read_row(kServerA, 0, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  EXPECT_TRUE(call(kServerA, GetNodeStatus{})->is_recovering);
  EXPECT_EQ(get_metric(kServerA, "incomplete_replicas"), 2);
  EXPECT_TRUE(prepare_load(kServerA, begin_load(0, 10)).has_error(ErrorCode::kReplicaBehind));
  get_machine(kServerB).resume();
  expect_model_contents(kServerA);
  EXPECT_FALSE(call(kServerA, GetNodeStatus{})->is_recovering);
}

TEST_F(PageServerRecoveryTest, CopiesOfTheChildrenOfASplitShareTheirFiles) {
  fill_table_and_truncate_log();
  for (uint64_t key_number = 200; key_number < 2000; key_number += 200) split_shard(kTable, key_number);
  ASSERT_TRUE(wait_until_flushed(kServerA) && wait_until_flushed(kServerB));
  truncate_log({kServerA, kServerB});
  replace_disk(kServerA, {});
  ASSERT_TRUE(wait_until_complete(kServerA));
  EXPECT_EQ(get_metric(kServerA, "stored_bytes"), get_metric(kServerB, "stored_bytes"));
  get_machine(kServerB).kill();
  restart_server(kServerA);
  expect_model_contents(kServerA);
}

TEST_F(PageServerRecoveryTest, OldFilesAreRemovedForACopyThatDoesNotFitOnceAPeerIsComplete) {
  fill_table_and_truncate_log();
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  const SimulatedDisk::Image old_image = disk.copy_image();
  const std::vector<std::string> old_files = list_files(kServerA, "");
  write_rows(0, 1);
  ASSERT_TRUE(wait_until_flushed(kServerA) && wait_until_flushed(kServerB));
  truncate_log({kServerA, kServerB});
  disk.set_capacity(disk.get_used_bytes() * 5 / 4 + make_test_settings().memory_bytes);
  for (const bool has_checkpoint : {false, true}) {
    SimulatedDisk::Image image = old_image;
    if (!has_checkpoint) image.erase("/data/checkpoint");
    get_machine(kServerB).kill();
    replace_disk(kServerA, image);
    simulation.run_for(10s);
    EXPECT_TRUE(std::ranges::includes(list_files(kServerA, ""), old_files));
    get_machine(kServerB).start();
    expect_model_contents(kServerA);
  }
}

TEST_F(PageServerRecoveryTest, OldDiskKeepsItsFilesUntilTheCopyIsComplete) {
  fill_table_and_truncate_log();
  const SimulatedDisk::Image old_image = get_machine(kServerA).get_disk().copy_image();
  const std::vector<std::string> old_files = list_files(kServerA, "");
  write_rows(0, 1000, VersionKind::kTombstone);
  ASSERT_TRUE(wait_until_flushed(kServerA) && wait_until_flushed(kServerB));
  truncate_log({kServerA, kServerB});
  get_machine(kServerB).kill();
  replace_disk(kServerA, old_image);
  simulation.run_for(10s);
  restart_server(kServerA);
  simulation.run_for(10s);
  EXPECT_TRUE(read_row(kServerA, 0, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  EXPECT_TRUE(std::ranges::includes(list_files(kServerA, ""), old_files));
  get_machine(kServerB).start();
  expect_model_contents(kServerA);
  EXPECT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0.segment").empty(); }));
}

TEST_F(PageServerRecoveryTest, ReplicaWithoutThePublishedObjectsCopiesThem) {
  write_rows(0, 100);
  const TestLoad load = begin_load(50, 100);
  const SimulatedDisk::Image old_image = get_machine(kServerB).get_disk().copy_image();
  stage_load(load);
  get_machine(kServerA).pause();
  replace_disk(kServerB, old_image);
  const Lsn publish_lsn = publish_load(load);
  simulation.run_for(1s);
  EXPECT_TRUE(read_row(kServerB, 60, publish_lsn).has_error(ErrorCode::kWrongServer));
  get_machine(kServerA).resume();
  expect_model_contents(kServerB);
}

TEST_F(PageServerRecoveryTest, RestartRepairsCorruptMetadataOrAMissingSegment) {
  fill_table_and_truncate_log();
  SimulatedDisk::Image image = get_machine(kServerA).get_disk().copy_image();
  image.erase(list_files(kServerA, "-0-0-0.segment").at(0));
  replace_disk(kServerA, image);
  expect_model_contents(kServerA);
  for (const char* path : {"/data/identity", "/data/checkpoint"}) {
    image.at(path).back() ^= 1;
    replace_disk(kServerA, image);
    expect_model_contents(kServerA);
  }
}

TEST_F(PageServerRecoveryTest, RefusesTheDirectoryOfAnotherNodeOrRelease) {
  const auto open_directory = [&](const NodeName& server) {
    return simulation.run_task(get_machine(kServerA), [&]() -> Task<Result<std::vector<std::string>>> {
      co_return DataDirectory(get_environment(), *config.find_node(server)).open_directory();
    });
  };
  EXPECT_EQ(open_directory(kServerB).get_error().message,
            "data_directory /data belongs to page server a, not to page server b");
  const auto file_system = get_machine(kServerA).get_disk().create_file_system([] { return true; });
  ASSERT_TRUE(write_metadata_file(*file_system, "/data/identity", kPageServerFormatVersion + 1, kServerA));
  EXPECT_TRUE(open_directory(kServerA).has_error(ErrorCode::kFeatureNotSupported));
  restart_server(kServerA);
  EXPECT_TRUE(wait_until([&] { return !get_machine(kServerA).is_running(); }));
}

TEST_F(PageServerRecoveryTest, FailedSyncTerminatesTheNode) {
  get_machine(kServerA).get_disk().fail_next_sync();
  write_rows(0, 1000);
  ASSERT_TRUE(wait_until([&] { return !get_machine(kServerA).is_running(); }));
  get_machine(kServerA).start();
  expect_model_contents(kServerA);
}

TEST_F(PageServerRecoveryTest, DropFreesAFullDiskThatBlocksTheLogOnceNoLeaseNeedsTheTable) {
  fill_table_and_truncate_log();
  const Lsn pinned_lsn = log.get_end_lsn();
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes());
  for (uint64_t round = 0; round < 50; ++round) write_rows(round * 100, 100);
  const Lsn drop_lsn = append_change(DropTable{kTable});
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(call(kServerA, RenewReadLease{1, pinned_lsn}));
    simulation.run_for(500ms);
  }
  ASSERT_LT(get_metric(kServerA, "applied_lsn"), drop_lsn.value);
  EXPECT_TRUE(check_range(kServerA, kTable, {}, pinned_lsn));

  EXPECT_TRUE(wait_until_flushed(kServerA));
  EXPECT_TRUE(list_files(kServerA, "").empty());
}

TEST_F(PageServerRecoveryTest, EvictionFreesAFullDiskThatBlocksTheLog) {
  fill_table_and_truncate_log();
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes());
  for (uint64_t round = 0; round < 50; ++round) write_rows(round * 100, 100);
  change_replicas(kTable, 0, {kServerB}, {});
  ASSERT_TRUE(wait_until_flushed(kServerA));
  get_machine(kServerB).kill();
  restart_server(kServerA);
  expect_model_contents(kServerA);
}

TEST_F(PageServerRecoveryTest, FullDiskRefusesUploadsFirstAndRecovers) {
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() + make_test_settings().reserved_disk_bytes);
  const TestLoad load = begin_load(0, 100);
  EXPECT_TRUE(upload_objects(kServerA, load).has_error(ErrorCode::kDiskFull));
  write_rows(0, 500);
  EXPECT_TRUE(wait_until_flushed(kServerA));

  disk.set_capacity(disk.get_used_bytes());
  const uint64_t flushed_lsn = get_metric(kServerA, "flushed_lsn");
  for (uint64_t round = 0; round < 50; ++round) write_rows(round * 100, 100);
  simulation.run_for(10s);
  EXPECT_EQ(get_metric(kServerA, "flushed_lsn"), flushed_lsn);
  EXPECT_TRUE(read_row(kServerA, 0, log.get_end_lsn()).has_error(ErrorCode::kReplicaBehind));
  disk.set_capacity(uint64_t{1} << 30);
  EXPECT_TRUE(wait_until_flushed(kServerA));
  EXPECT_TRUE(upload_objects(kServerA, load));
  expect_model_contents(kServerA);
}

}  // namespace
}  // namespace sidedb
