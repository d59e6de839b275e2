// A sweep races with transactions that make stale entries current again.
#include "sql/rows/row_builder.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

constexpr int64_t kRowCount = 8000;
constexpr int64_t kStaleValue = 0;
constexpr int64_t kInitialValue = 1;

class IndexSweepTest : public testing::Test, public PageServerCluster {
 protected:
  struct EncodedRow {
    std::string key;
    std::string row;
    std::string entry;
  };

  explicit IndexSweepTest(const Settings& settings = make_test_settings()) : PageServerCluster(1, settings) {
    append_change(PutTable{table_});
  }

  // Gives each row a stale entry, and returns a staged load whose publish starts the sweeps.
  TestLoad prepare_sweep() {
    for (int64_t key = 0; key < kRowCount; ++key) write_row(key, kInitialValue, kStaleValue, VersionKind::kRow);
    EXPECT_TRUE(wait_until([&] { return is_complete(kServerA) && get_metric(kServerA, "memtable_bytes") == 0; }));
    simulation.run_for(10s);  // for compaction
    TestLoad load = begin_load(0, 0);
    stage_load(load);
    return load;
  }

  EncodedRow encode_row(int64_t key, int64_t value) const {
    const Cell cells[] = {Cell::make_integer(key), Cell::make_integer(value)};
    EncodedRow encoded;
    codec_.append_row(encoded.row, cells);
    EXPECT_TRUE(codec_.append_primary_key(encoded.key, cells));
    EXPECT_TRUE(codec_.append_index_key(encoded.entry, 0, cells, encoded.key));
    return encoded;
  }

  // One record with the row, its entry, and a version of other_kind for the entry of other_value.
  void write_row(int64_t key, int64_t value, int64_t other_value, VersionKind other_kind) {
    const EncodedRow row = encode_row(key, value);
    const EncodedRow other = encode_row(key, other_value);
    ASSERT_TRUE(log.append_record({}, {{kTable, VersionKind::kRow, row.key, row.row},
                                       {kIndex, VersionKind::kRow, row.entry, ""},
                                       {kIndex, other_kind, other.entry, ""}}));
  }

  std::set<std::string> read_entries(const NodeName& server) {
    std::set<std::string> entries;
    for (std::optional<KeyRange> range = KeyRange{}; range;) {
      const auto result = call(server, ReadRange{kIndex, *range, {log.get_end_lsn(), log.get_end_lsn()}});
      for (const KeyedVersion& entry : result->rows) entries.insert(entry.key);
      range = result->remaining;
    }
    return entries;
  }

 private:
  const Table table_{
      .id = kTable,
      .name = "table",
      .columns = {{ColumnId(1), "key", {TypeId::kBigint}, true}, {ColumnId(2), "value", {TypeId::kBigint}, true}},
      .primary_key = {{ColumnId(1)}},
      .indexes = {{kIndex, "index", {{ColumnId(2)}}}}};
  const RowBuilder codec_{table_};
};

TEST_F(IndexSweepTest, EntryThatIsWrittenAgainDuringOrAfterASweepIsKept) {
  const TestLoad load = prepare_sweep();
  // A scan then lasts longer than a server takes to apply a write.
  simulation.get_network().conditions.minimum_latency = 10ms;
  simulation.get_network().conditions.maximum_latency = 20ms;
  publish_load(load);

  // The sweeps start within 500 ms, and these writes last 1 s.
  constexpr int64_t kUpdatedCount = kRowCount / 4;
  for (int64_t key = 0; key < kUpdatedCount; ++key) {
    write_row(key, kStaleValue, kInitialValue, VersionKind::kTombstone);
    simulation.run_for(500us);
  }
  for (const NodeName& server : {kServerA, kServerB}) {
    EXPECT_EQ(get_metric(server, "index_sweeps"), 1);
    ASSERT_TRUE(wait_until([&] { return is_complete(server) && get_metric(server, "pending_compactions") == 0; }));
    const std::set<std::string> entries = read_entries(server);
    for (int64_t key = 0; key < kRowCount; ++key) {
      ASSERT_TRUE(entries.contains(encode_row(key, key < kUpdatedCount ? kStaleValue : kInitialValue).entry)) << key;
    }
    EXPECT_LT(entries.size(), kRowCount * 102 / 100);
  }
}

TEST_F(IndexSweepTest, OneReplicaScansTheTableForBoth) {
  publish_load(prepare_sweep());
  for (const NodeName& server : {kServerA, kServerB})
    ASSERT_TRUE(wait_until([&] { return get_metric(server, "index_sweeps") == 1; }));
  EXPECT_EQ(std::min(get_metric(kServerA, "scan_sent_bytes"), get_metric(kServerB, "scan_sent_bytes")), 0);
}

class InterruptedIndexSweepTest : public IndexSweepTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedIndexSweepTest, RestartOfAServerLosesNoEntry) {
  const TestLoad load = prepare_sweep();
  simulation.get_network().conditions.minimum_latency = 40ms;
  simulation.get_network().conditions.maximum_latency = 60ms;
  publish_load(load);
  simulation.run_for(GetParam() * 150ms);
  restart_server(GetParam() % 2 == 0 ? kServerA : kServerB);
  for (const NodeName& server : {kServerA, kServerB}) {
    // index_sweeps stays 0 on a server whose tombstones were durable before its restart.
    ASSERT_TRUE(wait_until([&] { return is_complete(server) && read_entries(server).size() < kRowCount * 102 / 100; }));
  }
  simulation.run_for(10s);  // for a sweep that the restarted server repeats
  for (const NodeName& server : {kServerA, kServerB}) {
    const std::set<std::string> entries = read_entries(server);
    for (int64_t key = 0; key < kRowCount; ++key) ASSERT_TRUE(entries.contains(encode_row(key, kInitialValue).entry));
  }
}

INSTANTIATE_TEST_SUITE_P(Times, InterruptedIndexSweepTest, testing::Range(2, 16));

class SharedIndexSweepTest : public IndexSweepTest {
 protected:
  SharedIndexSweepTest() : IndexSweepTest(make_settings()) {}

  static Settings make_settings() {
    Settings settings = make_test_settings();
    settings.large_merge_bytes = 1;
    return settings;
  }

  void expect_only_current_entries(const NodeName& server) {
    ASSERT_TRUE(wait_until([&] { return get_metric(server, "index_versions") < kRowCount * 102 / 100; }));
    const std::set<std::string> entries = read_entries(server);
    for (int64_t key = 0; key < kRowCount; ++key) ASSERT_TRUE(entries.contains(encode_row(key, kInitialValue).entry));
  }
};

TEST_F(SharedIndexSweepTest, OneReplicaSweepsForBoth) {
  publish_load(prepare_sweep());
  for (const NodeName& server : {kServerA, kServerB}) expect_only_current_entries(server);
  simulation.run_for(60s);
  EXPECT_EQ(get_metric(kServerA, "index_sweeps"), 1);
  EXPECT_EQ(get_metric(kServerB, "index_sweeps"), 0);
}

TEST_F(SharedIndexSweepTest, ReplicaSweepsByItselfWhileItsPeerIsDown) {
  const TestLoad load = prepare_sweep();
  get_machine(kServerA).kill();
  publish_load(load);
  expect_only_current_entries(kServerB);
}

}  // namespace
}  // namespace sidedb
