// Batch fetching and lease renewal against a fake PageClient.
#include <gmock/gmock.h>

#include "page_client/read_lease.h"
#include "runtime/system_environment.h"
#include "scan/batch_fetcher.h"
#include "storage/shard_view.h"

namespace sidedb {
namespace {

constexpr size_t kBatchesPerRange = 10;

class FakePageClient : public PageClient {
 public:
  Task<Result<RowReadResult>> read_row(RowRead /*read*/) override { abort_process("unexpected call"); }
  Task<Result<RangeReadResult>> read_range(ReadRange /*read*/) override { abort_process("unexpected call"); }
  Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict /*request*/) override {
    abort_process("unexpected call");
  }
  Task<Result<RangeReadResult>> export_rows(ExportRows /*request*/) override { abort_process("unexpected call"); }
  Task<Result<MapSample>> sample_map(SampleMap /*request*/) override { abort_process("unexpected call"); }
  Task<Result<PreviewBatch>> preview_load(PreviewLoad /*request*/) override { abort_process("unexpected call"); }
  Task<Result<DuplicateSearch>> find_duplicate_entry(FindDuplicateEntry /*request*/) override {
    abort_process("unexpected call");
  }
  Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad /*request*/) override { abort_process("unexpected call"); }
  Task<std::map<NodeName, Result<ServerReport>>> read_server_reports(GetServerReport /*request*/,
                                                                     Duration /*timeout*/) override {
    abort_process("unexpected call");
  }
  Task<Result<CatalogPointer>> read_catalog_at(Lsn /*lsn*/) override { abort_process("unexpected call"); }

  // Each range takes kBatchesPerRange empty batches; the resume key grows by one byte.
  Task<Result<ScanResponse>> scan_range(ScanRange scan) override {
    const std::string begin = scan.request.range.begin;
    scanned_keys.push_back(begin);
    if (begin == failing_key) co_return Error{ErrorCode::kSnapshotTooOld, "too old"};
    SIDEDB_CO_ASSIGN(ScanResponse response, sidedb::scan_range(ShardView{}, scan.request));
    response.resume_key = begin.size() < kBatchesPerRange ? begin + "x" : "";
    co_return response;
  }

  Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease lease,
                                                                    Duration /*timeout*/) override {
    last_lease = std::move(lease);
    renewed.notify();
    co_return std::map<NodeName, Result<ServerProgress>>{};
  }

  std::vector<std::string> scanned_keys;
  std::string failing_key;
  RenewReadLease last_lease;
  Notifier renewed;
};

class FetchAndLeaseTest : public testing::Test {
 public:
  void TearDown() override { environment->stop(); }

  // Scans the shards ["a", "b"), ["b", "c") and ["c", "d"), two at a time.
  std::unique_ptr<BatchStream> start_scan() {
    const ShardMap shards{.shards = {{.range = {"", "b"}, .replicas = {"page-1"}},
                                     {.range = {"b", "c"}, .replicas = {"page-2"}},
                                     {.range = {"c", "e"}, .replicas = {"page-1"}},
                                     {.range = {"e", ""}, .replicas = {"page-2"}}}};
    return start_fetching({loop, page_client, metrics, chunk_cache, 2}, shards, {MapId(1), {.range = {"a", "d"}}});
  }

  // The fake never suspends, so the fetchers are blocked or finished once the loop is idle.
  std::vector<std::string> list_scanned_keys() {
    return run_synchronously(loop, [&]() -> Task<std::vector<std::string>> {
      for (int i = 0; i < 10; ++i) co_await yield_to_loop();
      co_return page_client.scanned_keys;
    });
  }

  // Returns the leased positions below 100.
  std::vector<Lsn> renew_leases() {
    return run_synchronously(loop, [&]() -> Task<std::vector<Lsn>> {
      lease.request_renewal();
      co_await page_client.renewed.wait_for(1h);
      std::vector<Lsn> positions;
      for (Lsn lsn = page_client.last_lease.lsn; lsn && lsn < Lsn(100); ++lsn.value) {
        if (!page_client.last_lease.gaps.contains(lsn)) positions.push_back(lsn);
      }
      co_return positions;
    });
  }

  static Result<size_t> count_batches(BatchStream& stream) {
    for (size_t count = 0;; ++count) {
      SIDEDB_ASSIGN(const ScanBatchPointer batch, stream.read_batch(1h).value());
      if (!batch) return count;
    }
  }

  std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  EventLoop& loop = environment->create_event_loop("test", Priority::kForeground);
  FakePageClient page_client;
  ScanMetrics metrics;
  ChunkCache chunk_cache{0};
  ReadLease lease;
};

TEST_F(FetchAndLeaseTest, ScanReadsEachOverlappingShardOnce) {
  EXPECT_EQ(*count_batches(*start_scan()), 3 * kBatchesPerRange);
  EXPECT_THAT(list_scanned_keys(), testing::IsSupersetOf({"a", "b", "c", "cxxxxxxxxx"}));
}

TEST_F(FetchAndLeaseTest, FetchingWaitsForTheReaderAndEndsWithIt) {
  std::unique_ptr<BatchStream> stream = start_scan();
  EXPECT_EQ(list_scanned_keys().size(), 4);
  ASSERT_TRUE(stream->read_batch(1h));
  EXPECT_EQ(list_scanned_keys().size(), 5);
  stream.reset();
  EXPECT_EQ(list_scanned_keys().size(), 5);
}

TEST_F(FetchAndLeaseTest, FailedRangeFailsTheScan) {
  page_client.failing_key = "bxx";
  EXPECT_TRUE(count_batches(*start_scan()).has_error(ErrorCode::kSnapshotTooOld));
}

TEST_F(FetchAndLeaseTest, LeaseCoversExactlyThePins) {
  static constexpr Settings kSettings{.read_lease_ms = 18'000'000, .minimum_history_ms = 18'000'000};
  spawn_on(loop, [&] { return lease.renew_periodically(page_client, kSettings); });
  ReadLease::Pin middle_pin = lease.add_pin(Lsn(30));
  ReadLease::Pin newest_pin = lease.add_pin(Lsn(40));
  EXPECT_THAT(renew_leases(), testing::ElementsAre(Lsn(30), Lsn(40)));
  ReadLease::Pin oldest_pin = lease.add_pin(Lsn(10));
  EXPECT_THAT(renew_leases(), testing::ElementsAre(Lsn(10), Lsn(30), Lsn(40)));
  oldest_pin.reset();
  middle_pin.reset();
  EXPECT_THAT(renew_leases(), testing::ElementsAre(Lsn(40)));
  newest_pin.reset();
  EXPECT_THAT(renew_leases(), testing::IsEmpty());
}

}  // namespace
}  // namespace sidedb
