// Shard copies, and lost, old, corrupt and full disks.
#include <gmock/gmock.h>

#include "page_server/data_directory.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

class PageServerRecoveryTest : public testing::Test, public PageServerCluster {
 protected:
  explicit PageServerRecoveryTest(const Settings& settings = make_test_settings()) : PageServerCluster(1, settings) {}

  // Fills keys 0 to 1999 from the log and from a load, and drops the log.
  void fill_table_and_truncate_log() {
    write_rows(0, 1200);
    const TestLoad load = begin_load(1200, 800);
    stage_load(load);
    publish_load(load);
    ASSERT_TRUE(wait_until_flushed(kServerA) && wait_until_flushed(kServerB));
    simulation.run_for(5s);
    truncate_log({kServerA, kServerB});
  }

  // Corrupts a byte, by default of the first page, in server's file whose name ends with suffix.
  void corrupt_file(const NodeName& server, std::string_view suffix, uint64_t offset = 1000) {
    const std::vector<std::string> paths = list_files(server, suffix);
    ASSERT_EQ(paths.size(), 1);
    get_machine(server).get_disk().corrupt_byte(paths[0], offset);
  }

  SegmentPointer open_segment(const NodeName& server, const std::string& path) {
    const auto file_system = get_machine(server).get_disk().create_file_system([] { return false; });
    return *Segment::open_file(*file_system, path, cache_);
  }

  void corrupt_page(const NodeName& server, const std::string& path, size_t page) {
    get_machine(server).get_disk().corrupt_byte(path, open_segment(server, path)->get_page_offset(page));
  }

  bool wait_until_verified(const NodeName& server) {
    const GetServerReport request{.shards_to_verify = {get_shard(kTable, 0).id, get_shard(kIndex, 0).id}};
    return wait_until(
        [&] { return std::ranges::all_of(call(server, request)->replicas, &ReplicaReport::is_verified); });
  }

 private:
  PageCache cache_{0};
};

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

TEST_F(PageServerRecoveryTest, ReadOfACorruptPageStartsARepair) {
  fill_table_and_truncate_log();
  corrupt_file(kServerA, "-0-0-0.segment");
  EXPECT_TRUE(read_row(kServerA, 1200, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  expect_model_contents(kServerA);
}

TEST_F(PageServerRecoveryTest, ReplicasWithDifferentCorruptPagesServeEveryRowAndRepairEachOther) {
  fill_table_and_truncate_log();
  simulation.get_network().block_link(kServerA, kServerB);
  simulation.get_network().block_link(kServerB, kServerA);
  corrupt_file(kServerA, "-0-0-0.segment");
  corrupt_file(kServerB, "-1-0-0.segment");
  const Lsn lsn = log.get_end_lsn();
  EXPECT_TRUE(read_row(kServerA, 1200, lsn).has_error(ErrorCode::kWrongServer));
  EXPECT_TRUE(read_row(kServerB, 1600, lsn).has_error(ErrorCode::kWrongServer));
  simulation.run_for(30s);
  EXPECT_EQ(read_row(kServerA, 1600, lsn)->version, get_expected_version(kTable, make_key(1600), lsn));
  EXPECT_EQ(read_row(kServerB, 1200, lsn)->version, get_expected_version(kTable, make_key(1200), lsn));

  write_rows(1190, 20, VersionKind::kTombstone);
  write_rows(1590, 20);
  simulation.get_network().heal();
  ASSERT_TRUE(wait_until_complete(kServerA) && wait_until_complete(kServerB));
  EXPECT_GT(get_metric(kServerA, "range_repairs") + get_metric(kServerB, "range_repairs"), 0);
  for (const NodeName& server : {kServerA, kServerB}) {
    restart_server(server);
    expect_model_contents(server);
  }
}

TEST_F(PageServerRecoveryTest, AdjacentCorruptPagesOfOneLoadedFileAreRepaired) {
  fill_table_and_truncate_log();
  corrupt_file(kServerA, "-0-0-0.segment");
  corrupt_page(kServerB, list_files(kServerB, "-0-0-0.segment").at(0), 1);
  EXPECT_TRUE(read_row(kServerA, 1200, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  ASSERT_TRUE(
      wait_until([&] { return get_metric(kServerA, "range_repairs") + get_metric(kServerB, "range_repairs") > 0; }));
  expect_model_contents(kServerA);
  expect_model_contents(kServerB);
}

TEST_F(PageServerRecoveryTest, RepairOfACorruptTombstoneThatThePeerHasCollectedRevivesNoKey) {
  fill_table_and_truncate_log();
  const auto read_index_key = [&](const NodeName& server, uint64_t key_number) {
    const Lsn lsn = log.get_end_lsn();
    return call(server, ReadRows{{{kIndex, make_key(key_number), {lsn, lsn}}}})->at(0);
  };
  // The lease stops only kServerA from collecting the deleted index entries.
  const RenewReadLease lease{1, log.get_end_lsn()};
  ASSERT_TRUE(call(kServerA, lease));
  const std::vector<std::string> old_paths = list_files(kServerA, ".segment");
  const Lsn deletion_lsn = write_rows(1200, 700, VersionKind::kTombstone);
  ASSERT_TRUE(wait_until([&] {
    return call(kServerA, lease) && get_metric(kServerA, "flushed_lsn") >= deletion_lsn.value &&
           !read_index_key(kServerB, 1200).version.stamp.precedence;
  }));

  for (const std::string& path : list_files(kServerA, ".segment")) {
    if (std::ranges::count(old_paths, path) == 0) corrupt_page(kServerA, path, 0);
  }
  for (const std::string& path : list_files(kServerB, ".segment")) {
    if (open_segment(kServerB, path)->get_summary().range.contains(make_key(0))) corrupt_page(kServerB, path, 0);
  }
  ASSERT_TRUE(wait_until_verified(kServerA) && wait_until_verified(kServerB));
  EXPECT_GT(get_metric(kServerA, "range_repairs"), 0);
  expect_model_contents(kServerA);
  expect_model_contents(kServerB);
}

TEST_F(PageServerRecoveryTest, PageThatIsCorruptOnBothReplicasFailsOnlyTheReadsOfItsKeys) {
  fill_table_and_truncate_log();
  const Lsn lsn = log.get_end_lsn();
  for (const NodeName& server : {kServerA, kServerB}) corrupt_file(server, "-0-0-0.segment");
  for (int round = 0; round < 2; ++round, simulation.run_for(60s)) {
    for (const NodeName& server : {kServerA, kServerB}) {
      EXPECT_THAT(read_row(server, 1200, lsn).get_error().message, testing::HasSubstr("-0-0-0.segment is corrupt"));
      EXPECT_EQ(read_row(server, 1599, lsn)->version, get_expected_version(kTable, make_key(1599), lsn));
    }
  }
  EXPECT_FALSE(is_complete(kServerA));
}

TEST_F(PageServerRecoveryTest, CorruptFooterOfAnOpenFileIsRepairedWithoutAPeer) {
  fill_table_and_truncate_log();
  get_machine(kServerB).kill();
  const std::string path = list_files(kServerA, "-0-0-0.segment").at(0);
  corrupt_file(kServerA, "-0-0-0.segment", get_machine(kServerA).get_disk().get_used_bytes(path) - 1);
  ASSERT_TRUE(wait_until_verified(kServerA));
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  restart_server(kServerA);
  expect_model_contents(kServerA);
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

class PageServerScrubTest : public PageServerRecoveryTest {
 protected:
  PageServerScrubTest() : PageServerRecoveryTest(make_settings()) {}

  static Settings make_settings() {
    Settings settings = make_test_settings();
    settings.scrub_interval_ms = 1000;
    return settings;
  }
};

TEST_F(PageServerScrubTest, RepairsAPageThatNobodyReads) {
  fill_table_and_truncate_log();
  corrupt_file(kServerA, "-0-0-0.segment");
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  get_machine(kServerB).kill();
  expect_model_contents(kServerA);
}

}  // namespace
}  // namespace sidedb
