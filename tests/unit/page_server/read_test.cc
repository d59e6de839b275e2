// Log apply, reads at an LSN, flushes, compaction and history.
#include <random>

#include "common/row.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

class PageServerReadTest : public testing::Test, public PageServerCluster {
 protected:
  // Renews a lease at lsn on kServerA, and overwrites the first 100 rows, round_count times.
  void overwrite_rows(int round_count, Lsn lsn = {}) {
    for (int round = 0; round < round_count; ++round) {
      ASSERT_TRUE(call(kServerA, RenewReadLease{1, lsn}));
      write_rows(0, 100);
      simulation.run_for(500ms);
    }
  }
};

TEST_F(PageServerReadTest, ReadsTheStateAtEachLsn) {
  const Lsn inserted_lsn = write_rows(0, 50);
  const Lsn updated_lsn = write_rows(20, 50);
  const Lsn deleted_lsn = write_rows(10, 30, VersionKind::kTombstone);
  for (const Lsn lsn : {Lsn(inserted_lsn.value - 1), inserted_lsn, updated_lsn, deleted_lsn}) {
    expect_model_contents(kServerA, lsn);
  }
  EXPECT_TRUE(read_row(kServerC, 0, deleted_lsn).has_error(ErrorCode::kWrongServer));
}

TEST_F(PageServerReadTest, LargeRowsAreRefusedInABatchAndServedAlone) {
  std::string row;
  std::string value(600 << 10, '\0');
  std::ranges::generate(value, [generator = std::mt19937(1)]() mutable { return static_cast<char>(generator()); });
  RowWriter(row).append_cell(ColumnId(1), Cell::make_bytes(value));
  const std::vector<std::string> keys = {"a", "b", "c", "d"};
  std::vector<Mutation> mutations;
  mutations.reserve(keys.size());
  for (const std::string& key : keys) mutations.push_back({kTable, VersionKind::kRow, key, row});
  const Lsn lsn = *log.append_record({}, mutations);
  ReadRows batch;
  for (const std::string& key : keys) batch.reads.push_back({kTable, key, {lsn, lsn}});

  const auto count_served_rows = [&](const ReadRows& request) {
    const auto results = call(kServerA, request);
    return std::ranges::count_if(*results, [&](const RowReadResult& result) {
      EXPECT_TRUE(result.error ? result.error->code == ErrorCode::kInsufficientResources : result.version.row == row);
      return !result.error;
    });
  };
  ASSERT_TRUE(wait_until_complete(kServerA));
  EXPECT_LE(count_served_rows(batch), 2);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  EXPECT_EQ(count_served_rows(batch), 0);
  for (const RowRead& read : batch.reads) EXPECT_EQ(count_served_rows({{read}}), 1);
}

TEST_F(PageServerReadTest, InvertedRangeHasNoRows) {
  const Lsn lsn = write_rows(0, 50);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  EXPECT_TRUE(check_range(kServerA, kTable, {make_key(30), make_key(20)}, lsn));
}

TEST_F(PageServerReadTest, ServerThatIsBehindRefusesUnlessTheKeyIsUnmodified) {
  const Lsn first_lsn = write_rows(0, 2);
  ASSERT_TRUE(wait_until_complete(kServerA));
  log.set_stalled(kServerA, true);
  const Lsn second_lsn = write_rows(1, 1);
  const auto results =
      call(kServerA,
           ReadRows{{{kTable, make_key(0), {second_lsn, first_lsn}}, {kTable, make_key(1), {second_lsn, second_lsn}}}});
  EXPECT_EQ(results->at(0).version, get_expected_version(kTable, make_key(0), second_lsn));
  EXPECT_EQ(results->at(1).error.value().code, ErrorCode::kReplicaBehind);
  EXPECT_TRUE(call(kServerA, ReadRange{kTable, {}, {second_lsn, second_lsn}}).has_error(ErrorCode::kReplicaBehind));
  EXPECT_TRUE(call_bulk(kServerA, ScanRange{kTable, {{}, second_lsn}}).has_error(ErrorCode::kReplicaBehind));
  EXPECT_TRUE(call(kServerA, GetCatalogAt{second_lsn}).has_error(ErrorCode::kReplicaBehind));
}

TEST_F(PageServerReadTest, RecordThatCreatesATableAlsoWritesToIt) {
  const MapId map(3);
  const Lsn lsn =
      *log.append_record({PutTable{{.id = map, .name = "new"}, {kServerC}, 1}}, {{map, VersionKind::kRow, "key", ""}});
  simulation.run_for(1500ms);  // a checkpoint has the table, but not its row
  restart_server(kServerC);
  ASSERT_TRUE(wait_until_complete(kServerC));
  EXPECT_EQ(call(kServerC, ReadRows{{{map, "key", {lsn, lsn}}}})->at(0).version.stamp.visibility, lsn);
}

TEST_F(PageServerReadTest, HoldsMoreDataThanMemoryAndCompactsIt) {
  for (uint64_t round = 0; round < 100; ++round) write_rows(round % 50 * 100, 100);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  ASSERT_TRUE(wait_until([&] { return get_metric(kServerA, "pending_compactions") == 0; }));
  EXPECT_GT(get_metric(kServerA, "stored_bytes"), 2 * make_test_settings().memory_bytes);
  EXPECT_TRUE(wait_until([&] { return list_files(kServerA, ".segment").size() <= 12; }));
  expect_model_contents(kServerA);
}

TEST_F(PageServerReadTest, IdleServerAdvancesItsFlushedLsn) {
  write_rows(0, 10);
  EXPECT_TRUE(wait_until_flushed(kServerC));
}

TEST_F(PageServerReadTest, LeaseKeepsHistoryUntilItExpires) {
  const Lsn pinned_lsn = write_rows(0, 100);
  overwrite_rows(40, pinned_lsn);
  expect_model_contents(kServerA, pinned_lsn);
  overwrite_rows(20);
  EXPECT_TRUE(read_row(kServerA, 0, pinned_lsn).has_error(ErrorCode::kSnapshotTooOld));
  EXPECT_TRUE(call(kServerA, RenewReadLease{2, pinned_lsn}).has_error(ErrorCode::kSnapshotTooOld));
}

TEST_F(PageServerReadTest, RestartKeepsHistoryUntilLeasesCanBeRenewed) {
  const Lsn pinned_lsn = write_rows(0, 100);
  overwrite_rows(10, pinned_lsn);
  restart_server(kServerA);
  simulation.run_for(1500ms);
  overwrite_rows(10, pinned_lsn);
  expect_model_contents(kServerA, pinned_lsn);
}

TEST_F(PageServerReadTest, SplitWritesNoSegment) {
  write_rows(0, 300);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  const std::vector<std::string> files = list_files(kServerA, "");
  split_shard(kTable, 100);
  split_shard(kTable, 200);
  ASSERT_TRUE(wait_until_flushed(kServerA));
  EXPECT_EQ(list_files(kServerA, ""), files);
  EXPECT_EQ(get_metric(kServerA, "replica_count"), 4);
  expect_model_contents(kServerA);
}

TEST_F(PageServerReadTest, DroppedTableIsReadableUntilTheHorizonPassesTheDrop) {
  const Lsn pinned_lsn = write_rows(0, 100);
  const Lsn drop_lsn = append_change(DropTable{kTable});
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(call(kServerA, RenewReadLease{1, pinned_lsn}));
    if (round == 5) restart_server(kServerA);
    simulation.run_for(1s);
  }
  EXPECT_TRUE(check_range(kServerA, kTable, {}, pinned_lsn));
  EXPECT_TRUE(call(kServerA, GetCatalogAt{pinned_lsn})->catalog.value()->find_table(kTable));
  EXPECT_FALSE(call(kServerA, GetCatalogAt{drop_lsn})->catalog.value()->find_table(kTable));
  EXPECT_FALSE(call(kServerA, GetCatalogAt{drop_lsn, drop_lsn})->catalog);
  const CatalogPointer pinned_catalog = call(kServerA, GetCatalogAt{pinned_lsn})->catalog.value();
  const CatalogUpdate update = *call(kServerA, GetCatalogAt{drop_lsn, pinned_catalog->lsn});
  EXPECT_FALSE(update.catalog);
  EXPECT_FALSE((*update.apply_to(pinned_catalog))->find_table(kTable));
  EXPECT_TRUE(read_row(kServerA, 0, drop_lsn).has_error(ErrorCode::kUndefinedTable));

  EXPECT_TRUE(wait_until([&] { return list_files(kServerA, "").empty(); }));
  EXPECT_TRUE(read_row(kServerA, 0, pinned_lsn).has_error(ErrorCode::kSnapshotTooOld));
  EXPECT_TRUE(call(kServerA, GetCatalogAt{pinned_lsn}).has_error(ErrorCode::kSnapshotTooOld));
}

}  // namespace
}  // namespace sidedb
