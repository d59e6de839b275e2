// Concurrent scans of one worker, against two replicas that hold the same rows in different segments.
#include "scan/batch_fetcher.h"

#include <random>

#include "../storage/storage_fixture.h"
#include "fake_page_client.h"
#include "runtime/future.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr uint64_t kKeyCount = 160'000;
constexpr size_t kReadAhead = 4;
using Rows = std::multimap<int64_t, int64_t>;  // the LSN that wrote each key

class ReplicaClient : public FakePageClient {
 public:
  Task<Result<ScanResponse>> scan_range(ScanRange scan) override {
    ++request_count;
    for (uint64_t count = random() % 4; count > 0; --count) co_await yield_to_loop();
    if (scan.request.lsn == failing_lsn) co_return Error{ErrorCode::kSnapshotTooOld, "too old"};
    ShardView view = replicas[random() % 100 < failover_percent];
    (scan.request.range.begin < split_key ? view.range.end : view.range.begin) = split_key;
    co_return sidedb::scan_range(view, scan.request);
  }

  std::mt19937_64 random;
  std::array<ShardView, 2> replicas;
  std::string split_key = make_integer_key(0);
  uint64_t failover_percent = 0;
  Lsn failing_lsn;
  size_t request_count = 0;
};

struct RunningScan {
  std::unique_ptr<BatchStream> stream;
  Rows expected_rows;
  Rows rows;
};

class BatchFetcherTest : public StorageTest {
 public:
  BatchFetcherTest() { publish_load(1); }
  void TearDown() override { environment->stop(); }

  void create_fetcher(uint64_t cache_bytes, uint64_t buffer_bytes = 1 << 30) {
    run_synchronously(loop, [&]() -> Task<Ok> {
      fetcher = BatchFetcher::create(client, metrics, {cache_bytes, buffer_bytes, kReadAhead / 2}, std::identity());
      co_return Ok{};
    });
  }

  // The client never waits for a timer, so afterwards the loop does not use the replicas.
  void wait_until_idle() {
    run_synchronously(loop, [&]() -> Task<Ok> {
      for (size_t known_count = SIZE_MAX; std::exchange(known_count, client.request_count) != client.request_count;) {
        for (int i = 0; i < 20; ++i) co_await yield_to_loop();
      }
      co_return Ok{};
    });
  }

  void publish_load(uint64_t step) {
    ++lsn;
    for (ShardView& replica : client.replicas) replica.runs.push_back(build_load(0, kKeyCount, step, lsn));
    for (uint64_t key = 0; key < kKeyCount; key += step) model[key] = lsn;
  }

  void commit_changes() {
    ++lsn;
    const auto memtable = std::make_shared<Memtable>();
    for (int i = 0; i < 100; ++i) {
      const int64_t key = random() % kKeyCount;
      const bool is_deletion = random() % 4 == 0;
      const std::string row = is_deletion ? "" : make_row({Cell::make_integer(key), Cell::make_integer(lsn)});
      memtable->insert_version(make_integer_key(key), is_deletion ? VersionKind::kTombstone : VersionKind::kRow,
                               Lsn(lsn), row);
      model[key] = lsn;
      if (is_deletion) model.erase(key);
    }
    for (ShardView& replica : client.replicas) replica.memtables.push_back(memtable);
  }

  RunningScan start_scan(const std::vector<std::pair<uint64_t, uint64_t>>& ranges = {{0, kKeyCount}},
                         std::vector<ColumnId> columns = {ColumnId(1), ColumnId(2), ColumnId(3)}) {
    TableScan scan{MapId(1), {{}, Lsn(lsn), std::move(columns), {}, 64 << 10}, {}};
    RunningScan result;
    for (const auto& [begin, end] : ranges) {
      scan.ranges.push_back({make_integer_key(begin), make_integer_key(end)});
      result.expected_rows.insert(model.lower_bound(begin), model.lower_bound(end));
    }
    const std::string middle_key = make_integer_key(kKeyCount / 2);
    result.stream = fetcher->start_scan({.shards = {{.range = {"", middle_key}, .replicas = {"page-1", "page-2"}},
                                                    {.range = {middle_key, ""}, .replicas = {"page-2", "page-1"}}}},
                                        scan);
    wait_until_idle();
    return result;
  }

  // Returns false, and checks the rows, after the last batch.
  bool read_next_batch(RunningScan& scan) {
    const ScanBatchPointer batch = *scan.stream->read_batch(1min).value();
    wait_until_idle();
    if (!batch) {
      EXPECT_TRUE(scan.rows == scan.expected_rows) << scan.rows.size() << " rows of " << scan.expected_rows.size();
      return false;
    }
    DecodedColumn keys;
    DecodedColumn versions;
    for (size_t block = 0; block < batch->get_block_count(); ++block) {
      EXPECT_TRUE(batch->decode_column(block, 0, keys) && batch->decode_column(block, 1, versions));
      for (size_t row = 0; row < batch->get_row_count(block); ++row)
        scan.rows.emplace(keys.integers[row], versions.integers[row]);
    }
    return true;
  }

  // Returns the bytes that the worker has received since the previous call.
  uint64_t finish_scans(std::vector<RunningScan>& scans) {
    while (!scans.empty()) std::erase_if(scans, [&](RunningScan& scan) { return !read_next_batch(scan); });
    wait_until_idle();
    return metrics.received_bytes.exchange(0);
  }
  uint64_t run_scan() {
    std::vector<RunningScan> scans;
    scans.push_back(start_scan());
    return finish_scans(scans);
  }

  std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  EventLoop& loop = environment->create_event_loop("test", Priority::kForeground);
  ReplicaClient client;
  ScanMetrics metrics;
  std::unique_ptr<BatchFetcher> fetcher;
  std::mt19937_64 random;
  int64_t lsn = 0;
  std::map<int64_t, int64_t> model;
};

TEST_F(BatchFetcherTest, ScanOmitsExactlyTheRemovedRanges) {
  create_fetcher(0);
  publish_load(5);
  size_t omitted_row_count = 0;
  for (int round = 0; round < 5; ++round) {
    std::vector<RunningScan> scans;
    for (int i = 0; i < 3; ++i) {
      commit_changes();
      scans.push_back(start_scan());
    }
    while (!scans.empty()) {
      RunningScan& scan = scans[random() % scans.size()];
      const std::shared_ptr<UnreadKeys> unread_keys = scan.stream->find_unread_keys();
      // A removal makes room for new requests, which are in flight during the next one.
      run_synchronously(loop, [&]() -> Task<Ok> {
        for (uint64_t count = random() % 4; count > 0; --count) {
          const uint64_t begin = random() % kKeyCount;
          const KeyRange range{make_integer_key(begin), make_integer_key(begin + 1 + random() % 9000)};
          for (const KeyRange& removed : unread_keys->remove_ranges({&range, 1})) {
            omitted_row_count += std::erase_if(
                scan.expected_rows, [&](const auto& row) { return removed.contains(make_integer_key(row.first)); });
          }
          for (const KeyRange& unread : unread_keys->list_ranges()) EXPECT_FALSE(unread.overlaps(range));
          for (uint64_t yield_count = random() % 3; yield_count > 0; --yield_count) co_await yield_to_loop();
        }
        co_return Ok{};
      });
      if (!read_next_batch(scan)) scans.erase(scans.begin() + (&scan - scans.data()));
    }
  }
  EXPECT_GT(omitted_row_count, kKeyCount);
}

TEST_F(BatchFetcherTest, StaggeredScansAtDifferentPositionsShareOnePass) {
  create_fetcher(0);
  const uint64_t single_bytes = run_scan();
  std::vector<RunningScan> scans;
  for (int i = 0; i < 6; ++i) {
    commit_changes();
    scans.push_back(start_scan());
    for (RunningScan& scan : scans) ASSERT_TRUE(read_next_batch(scan));
  }
  EXPECT_LT(finish_scans(scans), single_bytes * 2);
  EXPECT_EQ(metrics.scan_buffer_bytes, 0);
}

TEST_F(BatchFetcherTest, LateScanJoinsTheRunningOneAndWrapsAround) {
  create_fetcher(0);
  const uint64_t single_bytes = run_scan();
  std::vector<RunningScan> scans;
  scans.push_back(start_scan());
  while (scans.front().rows.size() < kKeyCount / 3) ASSERT_TRUE(read_next_batch(scans.front()));
  commit_changes();
  scans.push_back(start_scan());
  EXPECT_LT(finish_scans(scans), single_bytes * 3 / 2);
}

TEST_F(BatchFetcherTest, CachedChunksServeALaterPosition) {
  create_fetcher(16 << 20);
  const uint64_t first_bytes = run_scan();
  commit_changes();
  EXPECT_LT(run_scan(), first_bytes / 20);
}

TEST_F(BatchFetcherTest, StalledReaderDelaysNoOtherAndBuffersLittle) {
  create_fetcher(0, /*buffer_bytes=*/0);
  std::vector<RunningScan> stalled_scans;
  stalled_scans.push_back(start_scan());
  EXPECT_EQ(client.request_count, kReadAhead);
  const uint64_t buffer_bytes = metrics.scan_buffer_bytes;
  run_scan();
  EXPECT_EQ(metrics.scan_buffer_bytes, buffer_bytes);
  finish_scans(stalled_scans);
}

TEST_F(BatchFetcherTest, FailedAndAbandonedScansEndAlone) {
  create_fetcher(0);
  std::vector<RunningScan> scans;
  const RunningScan failing = start_scan();
  client.failing_lsn = Lsn(lsn);
  commit_changes();
  scans.push_back(start_scan());
  start_scan();
  finish_scans(scans);
  EXPECT_TRUE(failing.stream->read_batch(1min)->has_error(ErrorCode::kSnapshotTooOld));
  EXPECT_EQ(metrics.scan_buffer_bytes, 0);
}

TEST_F(BatchFetcherTest, EachScanSeesItsPositionThroughCommitsLoadsMergesSplitsAndFailovers) {
  create_fetcher(1 << 20, /*buffer_bytes=*/1 << 20);
  client.failover_percent = 10;
  std::vector<RunningScan> scans;
  for (int round = 0; round < 520; ++round) {
    if (round % 10 == 0) commit_changes();
    if (round % 130 == 129) publish_load(3 + random() % 20);
    if (round % 50 == 49) client.split_key = make_integer_key(random() % kKeyCount);
    if (round % 170 == 169) {
      ShardView& replica = client.replicas[round / 170 % 2];
      replica = {{}, {}, {merge_view(replica, {}, {})}};
    }
    if (scans.size() < 6) {
      const uint64_t key = random() % kKeyCount;
      std::vector columns{ColumnId(1), ColumnId(2), ColumnId(3)};
      columns.resize(2 + random() % 2);
      scans.push_back(start_scan({{key / 8, key / 2}, {key, kKeyCount}}, columns));
    }
    const auto scan = scans.begin() + random() % (1 + random() % scans.size());
    if (!read_next_batch(*scan)) scans.erase(scan);
  }
  finish_scans(scans);
}

}  // namespace
}  // namespace sidedb
