// How a PageClient fails when no replica can serve a read.
#include "page_client/page_client.h"

#include "page_client/replica_selector.h"
#include "unit/page_server/recovery_fixture.h"

namespace sidedb {
namespace {

class PageClientTest : public PageServerRecoveryTest {
 protected:
  struct ClientNode : Node {
    std::unique_ptr<PageClient> client;
  };

  PageClientTest() {
    simulation.add_machine("reader", [this]() -> Task<Result<std::unique_ptr<Node>>> {
      auto node = std::make_unique<ClientNode>();
      node->client = PageClient::create(config, [this](MapId, bool) -> Task<CatalogPointer> {
        co_return pinned_catalog ? pinned_catalog : std::make_shared<Catalog>(log.get_catalog());
      });
      client_ = node->client.get();
      co_return node;
    });
    value_bytes = 200;  // too wide for a column copy
    fill_table_and_truncate_log();
  }

  Result<ScanResponse> scan_loaded_rows(Lsn lsn = {}) {
    const ScanRange scan{kTable, {{make_key(1200), ""}, lsn ? lsn : log.get_end_lsn(), {ColumnId(2)}}};
    return simulation.run_task(get_machine("reader"), [&] { return client_->scan_range(scan); });
  }

  Result<RangeReadResult> export_rows(Lsn lsn) {
    return simulation.run_task(get_machine("reader"), [&] { return client_->export_rows({kTable, {}, lsn, 1}); });
  }

  TimePoint get_client_time() {
    return simulation.run_task(get_machine("reader"), []() -> Task<TimePoint> { co_return get_monotonic_time(); });
  }

  CatalogPointer pinned_catalog;  // if set, it routes all reads

 private:
  PageClient* client_ = nullptr;
};

TEST_F(PageClientTest, ScanOfPausedReplicasFailsAfterThirtySeconds) {
  const auto expect_timely_failure = [&] {
    const TimePoint start_time = get_client_time();
    EXPECT_TRUE(is_server_failure(scan_loaded_rows().get_error()));
    EXPECT_GE(get_client_time() - start_time, 30s);
    EXPECT_LT(get_client_time() - start_time, 31s);
  };
  for (const NodeName& server : {kServerA, kServerB}) get_machine(server).pause();
  expect_timely_failure();
  get_machine(kServerC).pause();
  expect_timely_failure();
  get_machine(kServerB).kill();
  expect_timely_failure();
}

TEST_F(PageClientTest, ScanOfDeadReplicasReportsThemInsteadOfAServerWithoutTheShard) {
  for (const NodeName& server : {kServerA, kServerB}) get_machine(server).kill();
  EXPECT_TRUE(scan_loaded_rows().has_error(ErrorCode::kUnavailable));
}

TEST_F(PageClientTest, FormerHolderThatMissedALeaseDoesNotFailTheScanOfADroppedTable) {
  pinned_catalog = std::make_shared<Catalog>(log.get_catalog());
  const Lsn pinned_lsn = write_rows(0, 1);
  const auto renew_lease = [&] { return call(kServerC, RenewReadLease{1, pinned_lsn}).is_ok(); };
  change_replicas(kTable, 0, {kServerA, kServerB}, {kServerC});
  ASSERT_TRUE(wait_until([&] { return renew_lease() && is_complete(kServerC); }));
  change_replicas(kTable, 0, {kServerB, kServerC}, {});
  append_change(DropTable{kTable});
  get_machine(kServerB).kill();
  ASSERT_TRUE(
      wait_until([&] { return renew_lease() && get_metric(kServerA, "history_horizon_lsn") > pinned_lsn.value; }));
  EXPECT_TRUE(scan_loaded_rows(pinned_lsn));
  get_machine(kServerA).kill();
  EXPECT_TRUE(export_rows(pinned_lsn));
}

TEST_F(PageClientTest, PageThatIsCorruptOnAllReplicasIsReportedAsCorrupt) {
  for (const NodeName& server : {kServerA, kServerB}) {
    get_machine(server).get_disk().corrupt_byte(list_files(server, "-0-0-0.segment").at(0), 1000);
  }
  EXPECT_TRUE(scan_loaded_rows().has_error(ErrorCode::kDataCorrupted));
}

}  // namespace
}  // namespace sidedb
