// Detection and repair of corrupt pages.
#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include "page_server/persistence/data_directory.h"
#include "unit/page_server/recovery_fixture.h"

namespace sidedb {
namespace {

class PageServerCorruptionTest : public PageServerRecoveryTest {
 protected:
  using PageServerRecoveryTest::PageServerRecoveryTest;

  // Corrupts a byte, by default of the first page, in server's file whose name ends with suffix.
  void corrupt_file(const NodeName& server, std::string_view suffix, uint64_t offset = 1000) {
    const std::vector<std::string> paths = list_files(server, suffix);
    ASSERT_EQ(paths.size(), 1);
    get_machine(server).get_disk().corrupt_byte(paths[0], offset);
  }

  LoadedSegment open_segment(const NodeName& server, const std::string& path) {
    const auto file_system = get_machine(server).get_disk().create_file_system([] { return false; });
    return *(*SegmentFile::open_file(*file_system, path, cache_))->load_segment();
  }

  void corrupt_page(const NodeName& server, const std::string& path, size_t block) {
    get_machine(server).get_disk().corrupt_byte(path, open_segment(server, path)->locate_block(block).begin_offset);
  }

  void remove_file(const NodeName& server, const std::string& path) {
    const auto file_system = get_machine(server).get_disk().create_file_system([] { return true; });
    ASSERT_TRUE(file_system->remove_path(path) && file_system->sync_directory(path.substr(0, path.rfind('/'))));
  }

  void block_peer_links() {
    simulation.get_network().block_link(kServerA, kServerB);
    simulation.get_network().block_link(kServerB, kServerA);
  }

  bool wait_until_verified(const NodeName& server) {
    const GetServerReport request{.shards_to_verify = {get_shard(kTable, 0).id, get_shard(kIndex, 0).id}};
    return wait_until([&] {
      const Result<ServerReport> report = call(server, request);  // fails while the server restarts
      return report && std::ranges::all_of(report->replicas, &ReplicaReport::is_verified);
    });
  }

 private:
  PageCache cache_{0};
};

TEST_F(PageServerCorruptionTest, ReadOfACorruptPageStartsARepair) {
  fill_table_and_truncate_log();
  corrupt_file(kServerA, "-0-0-0.segment");
  EXPECT_TRUE(read_row(kServerA, 1200, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  expect_model_contents(kServerA);
}

TEST_F(PageServerCorruptionTest, ReplicasWithDifferentCorruptPagesServeEveryRowAndRepairEachOther) {
  fill_table_and_truncate_log();
  block_peer_links();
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

TEST_F(PageServerCorruptionTest, AdjacentCorruptPagesOfOneLoadedFileAreRepaired) {
  fill_table_and_truncate_log();
  corrupt_file(kServerA, "-0-0-0.segment");
  corrupt_page(kServerB, list_files(kServerB, "-0-0-0.segment").at(0), 1);
  EXPECT_TRUE(read_row(kServerA, 1200, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  ASSERT_TRUE(
      wait_until([&] { return get_metric(kServerA, "range_repairs") + get_metric(kServerB, "range_repairs") > 0; }));
  expect_model_contents(kServerA);
  expect_model_contents(kServerB);
}

TEST_F(PageServerCorruptionTest, ColumnCopiesThatAreCorruptOnBothReplicasAreRebuiltFromRowBlocks) {
  fill_table_and_truncate_log();
  for (const NodeName& server : {kServerA, kServerB}) {
    const std::string path = list_files(server, "-0-0-0.segment").at(0);
    const LoadedSegment segment = open_segment(server, path);
    for (const ColumnCopy& copy : segment->get_metadata().stripes.at(0).copies) {
      get_machine(server).get_disk().corrupt_byte(path, copy.file_offset + copy.size_bytes / 2);
    }
    restart_server(server);  // empties the cache
  }
  block_peer_links();
  const ScanRange scan{kTable, {{make_key(1200), ""}, log.get_end_lsn(), {ColumnId(1)}}};
  for (const NodeName& server : {kServerA, kServerB}) {
    ASSERT_TRUE(wait_until([&] { return call_bulk(server, scan) && list_files(server, "-0-0-0.segment").empty(); }));
    expect_model_contents(server);
  }
}

TEST_F(PageServerCorruptionTest, RepairOfACorruptTombstoneThatThePeerHasCollectedRevivesNoKey) {
  fill_table_and_truncate_log();
  const auto read_index_key = [&](const NodeName& server, uint64_t key_number) {
    const Lsn lsn = log.get_end_lsn();
    return call(server, ReadRows{{{kIndex, make_key(key_number), {lsn, lsn}}}})->at(0);
  };
  // A damaged replica does not compact, so only kServerB collects the index entries of the load's third object.
  block_peer_links();
  corrupt_page(kServerA, list_files(kServerA, "-3-0-0.segment").at(0), 0);
  ASSERT_TRUE(read_index_key(kServerA, 1600).error);
  const std::vector<std::string> old_paths = list_files(kServerA, ".segment");
  write_rows(1200, 700, VersionKind::kTombstone);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  ASSERT_TRUE(wait_until([&] { return !read_index_key(kServerB, 1200).version.stamp.precedence; }));

  for (const std::string& path : list_files(kServerA, ".segment")) {
    const bool is_tombstone_run = open_segment(kServerA, path)->get_summary().range.begin == make_key(1200);
    if (is_tombstone_run && std::ranges::count(old_paths, path) == 0) corrupt_page(kServerA, path, 0);
  }
  for (const std::string& path : list_files(kServerB, ".segment")) {
    if (open_segment(kServerB, path)->get_summary().range.contains(make_key(0))) corrupt_page(kServerB, path, 0);
  }
  simulation.get_network().heal();
  restart_server(kServerA);
  ASSERT_TRUE(wait_until_verified(kServerA) && wait_until_verified(kServerB));
  EXPECT_GT(get_metric(kServerA, "range_repairs"), 0);
  expect_model_contents(kServerA);
  expect_model_contents(kServerB);
}

TEST_F(PageServerCorruptionTest, PageThatIsCorruptOnBothReplicasFailsOnlyTheReadsOfItsKeys) {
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

TEST_F(PageServerCorruptionTest, CorruptRowBlockFailsNoScanOfOtherKeysInItsStripe) {
  value_bytes = 200;  // too wide for a column copy
  fill_table_and_truncate_log();
  for (const NodeName& server : {kServerA, kServerB}) corrupt_file(server, "-0-0-0.segment");
  EXPECT_TRUE(check_range(kServerA, kTable, {make_key(1300), make_key(1400)}, log.get_end_lsn()));
  const auto refused = call_bulk(kServerA, ScanRange{kTable, {{make_key(1200), ""}, log.get_end_lsn(), {ColumnId(2)}}});
  ASSERT_FALSE(refused);
  EXPECT_TRUE(has_reason(refused.get_error(), kReplicaDamaged));
}

TEST_F(PageServerCorruptionTest, CorruptFooterOfAnOpenFileIsRepairedWithoutAPeer) {
  fill_table_and_truncate_log();
  get_machine(kServerB).kill();
  const std::string path = list_files(kServerA, "-0-0-0.segment").at(0);
  corrupt_file(kServerA, "-0-0-0.segment", get_machine(kServerA).get_disk().get_used_bytes(path) - 1);
  ASSERT_TRUE(wait_until_verified(kServerA));
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  restart_server(kServerA);
  expect_model_contents(kServerA);
}

TEST_F(PageServerCorruptionTest, UnreadableSectorOfAnyFileAtTheStartIsRepaired) {
  fill_table_and_truncate_log();
  const TestLoad load = begin_load(2000, 100);
  stage_load(load);
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  for (const auto& [path, contents] : disk.copy_image()) {
    SCOPED_TRACE(path);
    disk.make_unreadable(path, contents.size() - 1);
    restart_server(kServerA);
    ASSERT_TRUE(wait_until_complete(kServerA));
    expect_model_contents(kServerA);
  }
  publish_load(load);
  ASSERT_TRUE(wait_until_complete(kServerA));
  expect_model_contents(kServerA);
}

TEST_F(PageServerCorruptionTest, ReadOfAnUnreadableSectorStartsARepair) {
  fill_table_and_truncate_log();
  get_machine(kServerA).get_disk().make_unreadable(list_files(kServerA, "-0-0-0.segment").at(0), 0);
  EXPECT_TRUE(read_row(kServerA, 1200, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  expect_model_contents(kServerA);
}

TEST_F(PageServerCorruptionTest, UnreadableSectorThatACopyFindsOnItsSourceIsRepairedToo) {
  fill_table_and_truncate_log();
  get_machine(kServerA).get_disk().make_unreadable(list_files(kServerA, "-0-0-0.segment").at(0), 0);
  get_machine(kServerB).get_disk().make_unreadable(list_files(kServerB, "-1-0-0.segment").at(0), 0);
  EXPECT_TRUE(read_row(kServerA, 1200, log.get_end_lsn()).has_error(ErrorCode::kWrongServer));
  ASSERT_TRUE(wait_until_verified(kServerA) && wait_until_verified(kServerB));
  expect_model_contents(kServerA);
  expect_model_contents(kServerB);
}

TEST_F(PageServerCorruptionTest, PinnedReplicaOfADroppedTableIsRepairedAndCopied) {
  fill_table_and_truncate_log();
  const Lsn pinned_lsn = write_rows(0, 10);
  const auto wait_while_pinned = [&](const std::function<bool()>& is_done) {
    return wait_until([&] {
      for (const NodeName& server : {kServerA, kServerB, kServerC}) {
        std::ignore = call(server, RenewReadLease{1, pinned_lsn});
      }
      return is_done();
    });
  };
  const Lsn drop_lsn = append_change(DropTable{kTable});
  get_machine(kServerA).get_disk().make_unreadable(list_files(kServerA, "-0-0-0.segment").at(0), 0);
  EXPECT_TRUE(read_row(kServerA, 1200, pinned_lsn).has_error(ErrorCode::kWrongServer));
  ASSERT_TRUE(wait_while_pinned([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  EXPECT_TRUE(check_range(kServerA, kTable, {}, pinned_lsn));

  ASSERT_TRUE(call(kServerC, CopyDroppedReplicas{*call(kServerB, ListDroppedReplicas{drop_lsn})}));
  ASSERT_TRUE(wait_while_pinned([&] {
    return std::ranges::count_if(*call(kServerC, ListDroppedReplicas{}), &DroppedReplica::is_complete) == 2;
  }));
  restart_server(kServerC);
  ASSERT_TRUE(wait_while_pinned([&] { return read_row(kServerC, 0, pinned_lsn).is_ok(); }));
  for (const MapId map : {kTable, kIndex}) EXPECT_TRUE(check_range(kServerC, map, {}, pinned_lsn));
  EXPECT_TRUE(wait_until([&] { return list_files(kServerC, "").empty(); }));
}

TEST_F(PageServerCorruptionTest, LeasedCatalogIsCopiedAfterTheLogWasTruncated) {
  const Lsn pinned_lsn = write_rows(0, 10);
  const Lsn drop_lsn = append_change(DropTable{kTable});
  simulation.run_for(100ms);
  ASSERT_TRUE(wait_until([&] {
    return call(kServerA, RenewReadLease{1, pinned_lsn}) &&
           call(kServerB, RenewReadLease{1, pinned_lsn})->flushed_lsn >= drop_lsn &&
           get_metric(kServerA, "flushed_lsn") >= drop_lsn.value;
  }));
  truncate_log({kServerA, kServerB});
  replace_disk(kServerA, {});
  ASSERT_TRUE(wait_until([&] {
    for (const NodeName& server : {kServerA, kServerB}) std::ignore = call(server, RenewReadLease{1, pinned_lsn});
    return call(kServerA, GetCatalogAt{pinned_lsn}).is_ok();
  }));
  EXPECT_TRUE(call(kServerA, GetCatalogAt{pinned_lsn})->catalog.value()->find_table(kTable));
  EXPECT_FALSE(call(kServerA, GetCatalogAt{drop_lsn})->catalog.value()->find_table(kTable));
}

TEST_F(PageServerCorruptionTest, DroppedReplicaCountsAsPinnedWhileLeasesAreUnknown) {
  fill_table_and_truncate_log();
  const Lsn pinned_lsn = log.get_end_lsn();
  const Lsn drop_lsn = append_change(DropTable{kTable});
  ASSERT_TRUE(wait_until([&] {
    return call(kServerA, RenewReadLease{1, pinned_lsn}) && get_metric(kServerA, "flushed_lsn") >= drop_lsn.value;
  }));
  restart_server(kServerA);
  ASSERT_TRUE(wait_until([&] { return call(kServerA, ListDroppedReplicas{drop_lsn}).is_ok(); }));
  EXPECT_TRUE(call(kServerA, ListDroppedReplicas{drop_lsn})->at(0).is_pinned);
}

class PageServerScrubTest : public PageServerCorruptionTest {
 protected:
  PageServerScrubTest() : PageServerCorruptionTest(make_settings()) {}

  static Settings make_settings() {
    Settings settings = make_test_settings();
    settings.scrub_interval_ms = 1000;
    return settings;
  }
};

TEST_F(PageServerScrubTest, RestoresEachFileThatIsDeletedWhileItIsOpen) {
  fill_table_and_truncate_log();
  for (const std::string& path : {list_files(kServerA, "-0-0-0.segment").at(0), std::string("/data/checkpoint")}) {
    simulation.run_for(10s);
    get_machine(kServerB).kill();
    remove_file(kServerA, path);
    simulation.run_for(5s);
    ASSERT_TRUE(wait_until_complete(kServerA));
    restart_server(kServerA);
    expect_model_contents(kServerA);
  }
}

TEST_F(PageServerCorruptionTest, FooterThatTheStartHasSkippedIsFoundDamagedAndRepaired) {
  value_bytes = 4096;
  const TestLoad load = begin_load(0, 8000);
  stage_load(load);
  publish_load(load);
  const auto has_outline_file = [&] {
    const auto file_system = get_machine(kServerA).get_disk().create_file_system([] { return false; });
    return file_system->get_file_stamp("/data/outlines").is_ok();
  };
  ASSERT_TRUE(wait_until_flushed(kServerA) && wait_until(has_outline_file));
  const std::string path = list_files(kServerA, "-0-0-0.segment").at(0);
  const LoadedSegment segment = open_segment(kServerA, path);
  const uint64_t footer_offset = segment->get_metadata().pages.back().end_offset;
  ASSERT_GE(segment->get_summary().size_bytes - footer_offset, 2 * kBlockSize) << "it has no stored outline";
  corrupt_file(kServerA, "-0-0-0.segment", footer_offset + 5);
  restart_server(kServerA);
  simulation.run_for(1s);
  std::ignore = read_row(kServerA, 0, log.get_end_lsn());  // the cache may be too small to load the footer in advance
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  get_machine(kServerB).kill();
  EXPECT_TRUE(check_range(kServerA, kTable, {make_key(0), make_key(100)}, log.get_end_lsn()));
}

TEST_F(PageServerCorruptionTest, DeletedFileThatACopyRequestsIsRestored) {
  fill_table_and_truncate_log();
  const std::string path = list_files(kServerA, "-0-0-0.segment").at(0);
  remove_file(kServerA, path);
  replace_disk(kServerB, {});
  expect_model_contents(kServerB);
}

TEST_F(PageServerCorruptionTest, FileWithTheContentsOfAnotherSegmentIsReplacedAtTheStart) {
  std::vector<std::string> paths;
  for (int i = 0; i < 2; ++i) {
    const TestLoad load = begin_load(i * 10, 10);
    stage_load(load);
    publish_load(load);
    paths.push_back(list_files(kServerA, fmt::format("-{}-0-0-0.segment", load.manifest.load)).at(0));
  }
  ASSERT_TRUE(wait_until_flushed(kServerA));
  SimulatedDisk::Image image = get_machine(kServerA).get_disk().copy_image();
  ASSERT_EQ(image.at(paths[0]).size(), image.at(paths[1]).size());
  image.at(paths[0]) = image.at(paths[1]);
  replace_disk(kServerA, image);
  expect_model_contents(kServerA);
}

TEST_F(PageServerScrubTest, ReplicaWithADamagedFileOfASealedLoadIsNoCompleteCopy) {
  const TestLoad load = begin_load(0, 800);
  stage_load(load);
  append_change(SealLoad{load.manifest.load, compute_manifest_hash(load.manifest), log.get_catalog().lsn});
  ASSERT_TRUE(wait_until_complete(kServerA));
  corrupt_file(kServerA, "-0-0-0.segment");
  ASSERT_TRUE(wait_until([&] { return !is_complete(kServerA); }));
  ASSERT_TRUE(prepare_load(kServerA, load));
  EXPECT_TRUE(is_complete(kServerA));

  corrupt_file(kServerA, "-0-0-0.segment");
  ASSERT_TRUE(wait_until([&] { return !is_complete(kServerA); }));
  publish_load(load);
  ASSERT_TRUE(wait_until_complete(kServerA));
  get_machine(kServerB).kill();
  expect_model_contents(kServerA);
}

TEST_F(PageServerCorruptionTest, DamageToAllCopiesOfAWaitingLoadIsFoundWithinSeconds) {
  const TestLoad load = begin_load(0, 800);
  stage_load(load);
  append_change(SealLoad{load.manifest.load, compute_manifest_hash(load.manifest), log.get_catalog().lsn});
  simulation.run_for(5s);
  ASSERT_TRUE(prepare_load(kServerA, load));
  for (const NodeName& server : {kServerA, kServerB}) corrupt_file(server, "-0-0-0.segment");
  simulation.run_for(3s);
  // The driver builds the object again after this error.
  for (const NodeName& server : {kServerA, kServerB})
    EXPECT_TRUE(prepare_load(server, load).has_error(ErrorCode::kUndefinedFile));
}

TEST_F(PageServerCorruptionTest, ExpectedFailureDamageJustBeforeThePublishIsFound) {
  const TestLoad load = begin_load(0, 800);
  stage_load(load);
  for (const NodeName& server : {kServerA, kServerB}) corrupt_file(server, "-0-0-0.segment");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(prepare_load(kServerA, load).is_ok()), "prepare_load");
}

TEST_F(PageServerScrubTest, ReachesTheLastFileAlthoughNoPassOutlastsAProcess) {
  value_bytes = 4096;
  std::string last_suffix;
  for (int i = 0; i < 6; ++i) {
    const TestLoad load = begin_load(i * 4000, 4000);
    stage_load(load);
    last_suffix = std::max(last_suffix, fmt::format("load-{}-0-0-0.segment", load.manifest.load));
  }
  // The scrubber starts after 1 s and verifies 8 MiB/s.
  ASSERT_GT(get_metric(kServerA, "staged_bytes"), 16 << 20);
  const auto has_finished_pass = [&, was_in_pass = false]() mutable {
    restart_server(kServerA);
    simulation.run_for(1500ms);
    const auto file_system = get_machine(kServerA).get_disk().create_file_system([] { return false; });
    const Result<std::string> position =
        read_metadata_file(*file_system, "/data/scrub-position", kPageServerFormatVersion);
    was_in_pass |= position && *position >= last_suffix;
    return was_in_pass && position && position->empty();
  };
  EXPECT_TRUE(wait_until(has_finished_pass));
}

TEST_F(PageServerScrubTest, RepairsAPageThatNobodyReads) {
  fill_table_and_truncate_log();
  corrupt_file(kServerA, "-0-0-0.segment");
  ASSERT_TRUE(wait_until([&] { return list_files(kServerA, "-0-0-0.segment").empty(); }));
  get_machine(kServerB).kill();
  expect_model_contents(kServerA);
}

}  // namespace
}  // namespace sidedb
