// Upload, prepare, publish and collection of loads.
#include <gtest/gtest-spi.h>

#include "page_server/transfer/peer_messages.h"
#include "runtime/synchronization.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

class PageServerLoadTest : public testing::Test, public PageServerCluster {
 protected:
  bool wait_until_unstaged(const NodeName& server) {
    return wait_until(
        [&] { return get_metric(server, "staged_bytes") == 0 && list_files(server, ".manifest").empty(); });
  }

  static UploadPart make_part(const TestLoad& load, uint32_t part_index) {
    return {load.manifest.load, load.manifest.objects[0].name, part_index,
            load.object_bytes[0].substr(part_index * kUploadPartBytes, kUploadPartBytes)};
  }
};

TEST_F(PageServerLoadTest, RowsBecomeVisibleAtThePublishLsn) {
  write_rows(0, 100);
  const TestLoad load = begin_load(50, 100);
  stage_load(load);
  EXPECT_GT(get_metric(kServerB, "staged_bytes"), 0);
  split_shard(kTable, 70);
  expect_model_contents(kServerB);
  const Lsn publish_lsn = publish_load(load);
  write_rows(90, 20);
  for (const Lsn lsn : {Lsn(publish_lsn.value - 1), publish_lsn, Lsn()}) expect_model_contents(kServerB, lsn);
  EXPECT_TRUE(wait_until_unstaged(kServerB));
}

TEST_F(PageServerLoadTest, FullUploadQueueRefusesItsLoadButNotAnother) {
  const TestLoad first = begin_load(0, 100);
  const TestLoad second = begin_load(100, 100);
  const std::vector<Status> statuses =
      simulation.run_task(simulation.add_machine("loader"), [&]() -> Task<std::vector<Status>> {
        RpcChannel channel(config.find_node(kServerA)->get_bulk_address());
        std::vector<Task<Status>> calls;
        for (int i = 0; i <= 2000; ++i) calls.push_back(channel.call(make_part(i < 2000 ? first : second, 0), 30s));
        co_return co_await wait_for_all(std::move(calls));
      });
  EXPECT_TRUE(statuses.front());
  EXPECT_TRUE(std::ranges::any_of(
      statuses, [](const Status& status) { return status.has_error(ErrorCode::kInsufficientResources); }));
  EXPECT_TRUE(statuses.back());
  EXPECT_TRUE(upload_objects(kServerA, first));
}

TEST_F(PageServerLoadTest, KeepNewerLoadLosesToLaterWritesAndDeletes) {
  write_rows(0, 100);
  const TestLoad load = begin_load(0, 100, ConflictPolicy::kKeepNewer);
  write_rows(10, 10);
  write_rows(30, 10, VersionKind::kTombstone);
  stage_load(load);
  simulation.run_for(10s);
  const Lsn publish_lsn = publish_load(load);
  EXPECT_EQ(read_row(kServerA, 30, publish_lsn)->version.kind, VersionKind::kTombstone);
  expect_model_contents(kServerA);
}

TEST_F(PageServerLoadTest, OverlayIsMergedOnceHistoryAllows) {
  write_rows(0, 2000);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  const TestLoad load = begin_load(0, 2000);
  stage_load(load);
  publish_load(load);
  ASSERT_TRUE(wait_until_complete(kServerA));
  EXPECT_EQ(get_metric(kServerA, "pending_load_compactions"), 2);
  const uint64_t unmerged_bytes = get_metric(kServerA, "stored_bytes");
  ASSERT_TRUE(wait_until([&] { return get_metric(kServerA, "pending_compactions") == 0; }));
  EXPECT_LT(get_metric(kServerA, "stored_bytes"), unmerged_bytes * 2 / 3);
  EXPECT_TRUE(wait_until([&] { return list_files(kServerA, "").size() == 2; }));
  expect_model_contents(kServerA);
}

TEST_F(PageServerLoadTest, ConsecutiveLoadsShareOneMerge) {
  const auto load_rows = [&](const TestLoad& load) {
    stage_load(load);
    publish_load(load);
  };
  load_rows(begin_load(0, 2000));
  load_rows(begin_load(0, 400));
  const TestLoad open_load = begin_load(0, 400);
  simulation.run_for(30s);
  EXPECT_EQ(get_metric(kServerA, "compactions"), 1) << "only the index is merged while a load is open";
  EXPECT_EQ(get_metric(kServerA, "pending_load_compactions"), 1);
  load_rows(open_load);
  simulation.run_for(400ms);
  EXPECT_EQ(get_metric(kServerA, "compactions"), 1) << "the history horizon has not passed the last load";
  ASSERT_TRUE(wait_until([&] { return get_metric(kServerA, "pending_compactions") == 0; }));
  EXPECT_EQ(get_metric(kServerA, "compactions"), 3);
  expect_model_contents(kServerA);
}

TEST_F(PageServerLoadTest, UploadedPagesAreNotReadBack) {
  ASSERT_TRUE(upload_objects(kServerA, begin_load(0, 100'000)));
  EXPECT_LT(get_metric(kServerA, "disk_read_bytes"), get_metric(kServerA, "staged_bytes") / 2);
}

TEST_F(PageServerLoadTest, RunCountIsBoundedWhileALeaseDefersMerges) {
  const Lsn pinned_lsn = write_rows(0, 10);
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(call(kServerA, RenewReadLease{1, pinned_lsn}));
    const TestLoad load = begin_load(0, 1);
    stage_load(load);
    publish_load(load);
    simulation.run_for(500ms);
  }
  EXPECT_LE(list_files(kServerA, ".segment").size(), 2 * 14);
  expect_model_contents(kServerA, pinned_lsn);
  expect_model_contents(kServerA);
}

TEST_F(PageServerLoadTest, PowerLossAtAnyDiskOperationAfterThePublishLosesNothing) {
  get_machine(kServerB).kill();  // kServerA must recover from its own disk
  for (uint64_t operation_count = 1; operation_count <= 30; ++operation_count) {
    write_rows(0, 20);
    const TestLoad load = begin_load(10, 20);
    ASSERT_TRUE(upload_objects(kServerA, load));
    ASSERT_TRUE(prepare_load(kServerA, load));
    get_machine(kServerA).cut_power_after_disk_operations(operation_count);
    publish_load(load);
    ASSERT_TRUE(wait_until([&] {
      write_rows(100, 1);
      return !get_machine(kServerA).is_running();
    }));
    get_machine(kServerA).start();
    expect_model_contents(kServerA);
  }
}

TEST_F(PageServerLoadTest, LaggingServerKeepsTheObjectsUntilItAppliesThePublish) {
  const TestLoad load = begin_load(0, 100);
  stage_load(load);
  log.set_stalled(kServerB, true);
  publish_load(load);
  ASSERT_TRUE(wait_until_unstaged(kServerA));
  get_machine(kServerA).kill();
  restart_server(kServerB);
  simulation.run_for(60s);
  log.set_stalled(kServerB, false);
  expect_model_contents(kServerB);
}

TEST_F(PageServerLoadTest, AbortRemovesAllFilesAndRefusesLateUploads) {
  const TestLoad load = begin_load(0, 100);
  stage_load(load);
  ASSERT_TRUE(call_bulk(kServerA, UploadPart{load.manifest.load, {.task = 99}, 0, std::string(kBlockSize, 'x')}));
  append_change(AbortLoad{load.manifest.load});
  ASSERT_TRUE(wait_until_unstaged(kServerA));
  EXPECT_TRUE(upload_objects(kServerA, load).has_error(ErrorCode::kLoadAborted));
  EXPECT_TRUE(prepare_load(kServerA, load).has_error(ErrorCode::kLoadAborted));
  EXPECT_TRUE(list_files(kServerA, "").empty());
}

TEST_F(PageServerLoadTest, AbortFreesAFullDiskThatBlocksTheLog) {
  const TestLoad aborted = begin_load(0, 200'000);
  const TestLoad published = begin_load(10'000, 100);
  for (const TestLoad* load : {&aborted, &published}) stage_load(*load);
  get_machine(kServerB).kill();
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes());
  for (uint64_t round = 0; round < 50; ++round) write_rows(round * 100, 100);
  const Lsn publish_lsn = publish_load(published);
  simulation.run_for(10s);
  ASSERT_LT(get_metric(kServerA, "applied_lsn"), publish_lsn.value);
  append_change(AbortLoad{aborted.manifest.load});
  ASSERT_TRUE(wait_until_complete(kServerA));
  expect_model_contents(kServerA);
}

TEST_F(PageServerLoadTest, EvictedServerFreesItsFullDiskOfALoadAfterTheLogWasTruncated) {
  const TestLoad load = begin_load(0, 2000);
  stage_load(load);
  publish_load(load);
  ASSERT_TRUE(wait_until_unstaged(kServerA));
  get_machine(kServerA).kill();
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes());
  for (const MapId map : {kTable, kIndex}) change_replicas(map, 0, {kServerB}, {});
  ASSERT_TRUE(wait_until_flushed(kServerB));
  truncate_log({kServerB});
  restart_server(kServerA);
  EXPECT_TRUE(wait_until([&] { return list_files(kServerA, ".segment").empty(); }));
}

TEST_F(PageServerLoadTest, RepeatedPreparationNeedsNoDiskSpace) {
  const TestLoad load = begin_load(0, 100);
  stage_load(load);
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_TRUE(prepare_load(kServerA, load));
}

TEST_F(PageServerLoadTest, DiskWithoutRoomForAShardRefusesOnlyLoadsThatRewriteMuchOfIt) {
  value_bytes = 2000;
  const TestLoad base = begin_load(0, 8000);
  stage_load(base);
  publish_load(base);
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() * 3 / 2);
  const auto run_loads = [&](LoadMode mode) -> Status {
    for (uint64_t round = 0; round < 14; ++round) {
      const TestLoad load = begin_load(round * 2, 2, ConflictPolicy::kReplace, mode);
      EXPECT_TRUE(upload_objects(kServerA, load));
      for (const NodeName& server : {kServerA, kServerB}) SIDEDB_TRY(prepare_load(server, load));
      publish_load(load);
      simulation.run_for(1s);
    }
    return Ok{};
  };
  EXPECT_TRUE(run_loads(LoadMode::kDelete));
  EXPECT_TRUE(run_loads(LoadMode::kUpdate));
  value_bytes = 1;
  const TestLoad large = begin_load(0, 8000, ConflictPolicy::kReplace, LoadMode::kUpdate);
  ASSERT_TRUE(upload_objects(kServerA, large));
  EXPECT_TRUE(prepare_load(kServerA, large).has_error(ErrorCode::kDiskFull));
  append_change(AbortLoad{large.manifest.load});
  EXPECT_TRUE(run_loads(LoadMode::kReplaceTable));
}

TEST_F(PageServerLoadTest, DiskWithoutRoomForASecondCopyOfAnUpdateLoadRefusesIt) {
  write_rows(0, 2000);
  value_bytes = 2000;
  const TestLoad load = begin_load(0, 2000, ConflictPolicy::kReplace, LoadMode::kUpdate);
  ASSERT_TRUE(upload_objects(kServerA, load));
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() * 3 / 2);
  EXPECT_TRUE(prepare_load(kServerA, load).has_error(ErrorCode::kDiskFull));
}

TEST_F(PageServerLoadTest, DiskWithoutRoomForTheRewritesOfAllShardsRefusesALoad) {
  constexpr uint64_t kRowCount = 8000;
  for (uint64_t key_number = 1000; key_number < kRowCount; key_number += 1000) split_shard(kTable, key_number);
  value_bytes = 2000;
  const TestLoad base = begin_load(0, kRowCount);
  stage_load(base);
  publish_load(base);
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() * 7 / 4);
  value_bytes = 1;
  const auto prepare_update = [&](uint64_t row_count) {
    const TestLoad load = begin_load(0, row_count, ConflictPolicy::kReplace, LoadMode::kUpdate);
    EXPECT_TRUE(upload_objects(kServerA, load));
    return prepare_load(kServerA, load);
  };
  EXPECT_TRUE(prepare_update(kRowCount).has_error(ErrorCode::kDiskFull));
  EXPECT_TRUE(prepare_update(kRowCount / 2));
  EXPECT_TRUE(prepare_update(kRowCount / 2).has_error(ErrorCode::kDiskFull));
}

TEST_F(PageServerLoadTest, DiskWithRoomForOneRewriteAcceptsOnlyOneOfConcurrentLoads) {
  value_bytes = 2000;
  const TestLoad base = begin_load(0, 4000);
  stage_load(base);
  publish_load(base);
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() * 5 / 2);
  value_bytes = 1;
  std::vector<PrepareLoad> requests;
  for (int i = 0; i < 8; ++i) {
    const TestLoad load = begin_load(0, 4000, ConflictPolicy::kReplace, LoadMode::kUpdate);
    ASSERT_TRUE(upload_objects(kServerA, load));
    requests.push_back({load.manifest, log.get_end_lsn()});
  }
  const auto statuses = simulation.run_task(simulation.get_machine("client"), [&]() -> Task<std::vector<Status>> {
    RpcChannel channel(config.find_node(kServerA)->get_bulk_address());
    std::vector<Task<Status>> calls;
    calls.reserve(requests.size());
    for (const PrepareLoad& request : requests) calls.push_back(channel.call(request, 30s));
    co_return co_await wait_for_all(std::move(calls));
  });
  EXPECT_EQ(std::ranges::count_if(statuses, &Status::is_ok), 1);
  for (const Status& status : statuses) EXPECT_TRUE(status || status.has_error(ErrorCode::kDiskFull));
}

// The space for the rewrite of an update load is checked, but not reserved.
TEST_F(PageServerLoadTest, ExpectedFailureUploadsLeaveRoomForTheRewriteOfAPreparedUpdateLoad) {
  value_bytes = 2000;
  const TestLoad base = begin_load(0, 4000);
  stage_load(base);
  publish_load(base);
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  disk.set_capacity(disk.get_used_bytes() * 5);
  const TestLoad other = begin_load(4000, 14000);
  value_bytes = 1;
  const TestLoad update = begin_load(0, 4000, ConflictPolicy::kReplace, LoadMode::kUpdate);
  stage_load(update);
  std::ignore = upload_objects(kServerA, other);  // a reservation would refuse it
  publish_load(update);
  simulation.run_for(60s);
  ASSERT_EQ(get_metric(kServerB, "pending_load_compactions"), 0);
  const uint64_t pending_count = get_metric(kServerA, "pending_load_compactions");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pending_count, 0), "pending_count");
  append_change(AbortLoad{other.manifest.load});
  EXPECT_TRUE(wait_until([&] { return get_metric(kServerA, "pending_load_compactions") == 0; }));
}

TEST_F(PageServerLoadTest, DiskWithoutRoomForAShardCollectsTheVersionsOfSmallerRuns) {
  value_bytes = 2000;
  const TestLoad base = begin_load(0, 2000);
  stage_load(base);
  publish_load(base);
  get_machine(kServerB).kill();
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  const uint64_t base_bytes = disk.get_used_bytes();
  disk.set_capacity(base_bytes * 2);
  value_bytes = 20'000;
  for (uint64_t round = 0; round < 40; ++round) {
    write_rows(0, 20);
    simulation.run_for(3s);
    ASSERT_EQ(get_metric(kServerA, "applied_lsn"), log.get_end_lsn().value) << round;
  }
  const Lsn lsn = log.get_end_lsn();
  EXPECT_EQ(read_row(kServerA, 0, lsn)->version.row, get_expected_version(kTable, make_key(0), lsn).row);
}

void expect_collection_below_flush_reserve(Settings settings) {
  settings.memory_bytes = 8 << 20;
  PageServerCluster cluster(1, settings);
  cluster.get_machine(kServerB).kill();
  SimulatedDisk& disk = cluster.get_machine(kServerA).get_disk();
  disk.set_capacity(4 << 20);
  cluster.value_bytes = 10'000;
  for (int round = 0; round < 100; ++round) cluster.write_rows(0, 2);
  ASSERT_TRUE(cluster.wait_until_flushed(kServerA));
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_used_bytes() < 500'000; }));
}

TEST(PageServerSpaceTest, DiskBelowTheFlushReserveCollectsReplacedRows) {
  expect_collection_below_flush_reserve(make_test_settings());
}

TEST(PageServerSpaceTest, DiskBelowTheFlushReserveCollectsTheReplacedRowsOfALargeRun) {
  Settings settings = make_test_settings();
  settings.large_merge_bytes = 100'000;
  expect_collection_below_flush_reserve(settings);
}

TEST_F(PageServerLoadTest, FullDiskThatBlocksTheLogRefusesALoad) {
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  write_rows(0, 1);
  ASSERT_TRUE(wait_until_complete(kServerA));
  disk.set_capacity(disk.get_used_bytes());
  for (uint64_t round = 0; round < 50; ++round) write_rows(round * 100, 100);
  simulation.run_for(5s);
  EXPECT_TRUE(prepare_load(kServerA, begin_load(0, 10)).has_error(ErrorCode::kDiskFull));
}

TEST_F(PageServerLoadTest, UploadWaitsForTheBeginRecord) {
  log.set_stalled(kServerA, true);
  const TestLoad load = begin_load(0, 10);
  EXPECT_TRUE(upload_objects(kServerA, load).has_error(ErrorCode::kReplicaBehind));
  simulation.get_events().schedule(100ms, [&] { log.set_stalled(kServerA, false); });
  EXPECT_TRUE(upload_objects(kServerA, load));
}

TEST_F(PageServerLoadTest, PartsMayBeReorderedAndRepeated) {
  const TestLoad load = begin_load(0, 10'000);
  const FinishUpload finish{load.manifest.load, load.manifest.objects[0]};
  ASSERT_EQ(finish.object.size_bytes / kUploadPartBytes, 1);
  ASSERT_TRUE(call_bulk(kServerA, make_part(load, 1)));
  EXPECT_TRUE(call_bulk(kServerA, finish).has_error(ErrorCode::kUnavailable));
  for (const uint32_t part_index : {0, 1, 0}) ASSERT_TRUE(call_bulk(kServerA, make_part(load, part_index)));
  EXPECT_TRUE(call_bulk(kServerA, finish));
  EXPECT_TRUE(upload_object(kServerA, load, 0));
  EXPECT_EQ(get_metric(kServerA, "staged_bytes"), finish.object.size_bytes);
}

TEST_F(PageServerLoadTest, ConcurrentUploadsLeaveTheReservedDiskSpace) {
  constexpr uint32_t kUploadCount = 200;
  constexpr uint64_t kAdmittedCount = 20;
  const TestLoad load = begin_load(0, 100);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  SimulatedDisk& disk = get_machine(kServerA).get_disk();
  const uint64_t upload_limit_bytes = disk.get_used_bytes() + kAdmittedCount * kBlockSize + kBlockSize / 2;
  disk.set_capacity(upload_limit_bytes + make_test_settings().reserved_disk_bytes);
  const std::vector<Status> statuses = simulation.run_task(get_machine("client"), [&]() -> Task<std::vector<Status>> {
    RpcChannel channel(config.find_node(kServerA)->get_bulk_address());
    std::vector<Task<Status>> uploads;
    uploads.reserve(kUploadCount);
    for (uint32_t task = 0; task < kUploadCount; ++task) {
      uploads.push_back(channel.call(UploadPart{load.manifest.load, {task}, 0, std::string(kBlockSize, 'x')}, 30s));
    }
    co_return co_await wait_for_all(std::move(uploads));
  });
  const auto is_refused = [](const Status& status) { return status.has_error(ErrorCode::kDiskFull); };
  EXPECT_EQ(std::ranges::count_if(statuses, is_refused), kUploadCount - kAdmittedCount);
  EXPECT_LE(disk.get_used_bytes(), upload_limit_bytes);
}

TEST_F(PageServerLoadTest, ScansAreSlowerOnlyWhileUploadsAreBacklogged) {
  const TestLoad load = begin_load(100, 100);
  const Lsn lsn = write_rows(0, 10);  // the last position, which needs no lease
  ASSERT_TRUE(wait_until_flushed(kServerA));
  const auto upload_parts = [&](uint32_t segment_count) {
    for (uint32_t task = 0; task < segment_count; ++task)
      ASSERT_TRUE(call_bulk(kServerA, UploadPart{load.manifest.load, {task}, 0, std::string(kBlockSize, 'x')}));
  };
  const auto measure_scans = [&] {
    return simulation.run_task(get_machine("client"), [&]() -> Task<double> {
      RpcChannel channel(config.find_node(kServerA)->get_bulk_address());
      const TimePoint start_time = get_monotonic_time();
      std::vector<Task<Result<ScanResponse>>> scans;
      scans.reserve(200);
      for (int i = 0; i < 200; ++i) scans.push_back(channel.call(ScanRange{kTable, {{}, lsn, {ColumnId(1)}}}, 30s));
      for (const auto& response : co_await wait_for_all(std::move(scans))) EXPECT_TRUE(response);
      co_return (get_monotonic_time() - start_time) / 1.0s;
    });
  };
  measure_scans();
  const double idle_seconds = measure_scans();
  upload_parts(10);
  EXPECT_LT(measure_scans(), 1.4 * idle_seconds);
  simulation.run_for(3s);
  upload_parts(1);
  EXPECT_GT(measure_scans(), 1.8 * idle_seconds);
  simulation.run_for(1s);
  EXPECT_LT(measure_scans(), 1.4 * idle_seconds);
}

TEST_F(PageServerLoadTest, RefusesCorruptObjectsAndInvalidRequests) {
  const TestLoad load = begin_load(0, 100);
  TestLoad corrupt = load;
  corrupt.object_bytes[0][100] ^= 1;
  EXPECT_TRUE(upload_object(kServerA, corrupt, 0).has_error(ErrorCode::kDataCorrupted));
  corrupt.manifest.objects[0].checksum = extend_object_checksum(0, corrupt.object_bytes[0]);
  EXPECT_TRUE(upload_object(kServerA, corrupt, 0).has_error(ErrorCode::kDataCorrupted));
  TestLoad misdescribed = load;
  ++misdescribed.manifest.objects[0].row_count;
  EXPECT_TRUE(upload_object(kServerA, misdescribed, 0).has_error(ErrorCode::kDataCorrupted));
  EXPECT_TRUE(list_files(kServerA, "").empty());

  EXPECT_TRUE(call_bulk(kServerA, UploadPart{load.manifest.load, {}, 0, "unaligned"})
                  .has_error(ErrorCode::kInvalidParameterValue));
  EXPECT_TRUE(call_address(config.find_node(kServerA)->get_repair_address(), ReadFilePart{"../checkpoint"})
                  .has_error(ErrorCode::kInvalidParameterValue));
  TestLoad unsorted = load;
  std::ranges::reverse(unsorted.manifest.objects);
  EXPECT_TRUE(prepare_load(kServerA, unsorted).has_error(ErrorCode::kInvalidParameterValue));
  EXPECT_TRUE(upload_objects(kServerA, load));
}

TEST_F(PageServerLoadTest, PrepareNamesTheTaskOfAnObjectThatNoServerHas) {
  const TestLoad load = begin_load(0, 100);
  for (const size_t object_index : {0, 1, 3}) ASSERT_TRUE(upload_object(kServerC, load, object_index));
  const Status status = prepare_load(kServerA, load);
  ASSERT_TRUE(status.has_error(ErrorCode::kUndefinedFile));
  EXPECT_EQ(status.get_error().detail, "2");
}

TEST_F(PageServerLoadTest, PublishAdoptsTheSealedManifestAndRemovesOtherAttempts) {
  TestLoad load = begin_load(0, 100);
  stage_load(load);
  TestLoad other_attempt = load;
  other_attempt.manifest.objects.resize(1);
  other_attempt.object_bytes.resize(1);
  other_attempt.manifest.objects[0].name.attempt = 1;
  stage_load(other_attempt);
  get_machine(kServerB).kill();
  restart_server(kServerA);
  publish_load(load);
  expect_model_contents(kServerA);
  ASSERT_TRUE(wait_until_unstaged(kServerA));
  EXPECT_EQ(list_files(kServerA, "").size(), load.manifest.objects.size());
}

TEST_F(PageServerLoadTest, StagedRowsAreReadableUntilShortlyAfterThePublish) {
  const Lsn lsn = write_rows(0, 10);
  const TestLoad load = begin_load(5, 10);
  const LoadId id = load.manifest.load;
  EXPECT_TRUE(read_row(kServerA, 5, lsn, id).has_error(ErrorCode::kLoadNotSealed));
  stage_load(load);
  const RowVersion staged_version{VersionKind::kRow, {}, std::get<2>(load.rows[0])};
  EXPECT_EQ(read_row(kServerA, 4, lsn, id)->staged_version, std::nullopt);
  EXPECT_EQ(read_row(kServerA, 5, lsn, id)->staged_version, staged_version);
  EXPECT_EQ(read_row(kServerA, 5, lsn, id)->version.stamp.visibility, lsn);
  const Lsn publish_lsn = publish_load(load);
  ASSERT_TRUE(wait_until_unstaged(kServerA));
  EXPECT_EQ(read_row(kServerA, 5, publish_lsn, id)->staged_version, staged_version);
  EXPECT_TRUE(wait_until([&] { return read_row(kServerA, 5, publish_lsn, id).has_error(ErrorCode::kLoadNotSealed); }));
}

TEST_F(PageServerLoadTest, FindsAConflictAtTheRequestedLsnAcrossASplit) {
  const TestLoad load = begin_load(0, 100);
  stage_load(load);
  split_shard(kTable, 30);
  const Lsn inserted_lsn = write_rows(70, 1);
  const Lsn deleted_lsn = write_rows(70, 1, VersionKind::kTombstone);
  EXPECT_EQ(call_bulk(kServerA, FindLoadConflict{load.manifest.load, kTable, {}, inserted_lsn})->value().key,
            make_key(70));
  EXPECT_EQ(*call_bulk(kServerA, FindLoadConflict{load.manifest.load, kTable, {}, deleted_lsn}), std::nullopt);
}

}  // namespace
}  // namespace sidedb
