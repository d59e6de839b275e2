// How a PageClient fails when no replica can serve a read.
#include "page_client/page_client.h"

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
        co_return std::make_shared<Catalog>(log.get_catalog());
      });
      client_ = node->client.get();
      co_return node;
    });
    value_bytes = 200;  // too wide for a column copy
    fill_table_and_truncate_log();
  }

  Result<ScanResponse> scan_loaded_rows() {
    const ScanRange scan{kTable, {{make_key(1200), ""}, log.get_end_lsn(), {ColumnId(2)}}};
    return simulation.run_task(get_machine("reader"), [&] { return client_->scan_range(scan); });
  }

 private:
  PageClient* client_ = nullptr;
};

TEST_F(PageClientTest, ScanOfPausedReplicasFailsWithinAMinute) {
  for (const NodeName& server : {kServerA, kServerB}) get_machine(server).pause();
  const Duration start_time = simulation.get_events().get_time();
  EXPECT_FALSE(scan_loaded_rows());
  EXPECT_GT(simulation.get_events().get_time() - start_time, 30s);
  EXPECT_LT(simulation.get_events().get_time() - start_time, 60s);
}

TEST_F(PageClientTest, PageThatIsCorruptOnAllReplicasIsReportedAsCorrupt) {
  for (const NodeName& server : {kServerA, kServerB}) {
    get_machine(server).get_disk().corrupt_byte(list_files(server, "-0-0-0.segment").at(0), 1000);
  }
  EXPECT_TRUE(scan_loaded_rows().has_error(ErrorCode::kDataCorrupted));
}

}  // namespace
}  // namespace sidedb
