// A server that has lost its disk counts as recovered only once it has the catalogs of the held positions.
#include "runtime/node.h"
#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

// kServerC has no replica, so only the catalogs can keep it recovering.
class CatalogRepairTest : public testing::Test, public PageServerCluster {
 protected:
  void SetUp() override {
    append_change(RaiseClusterVersion{kClusterVersion1});
    held_lsn_ = append_change(CreateHold{.name = "hold"});
    append_change(ClaimController{"controller"});
    write_rows(0, 10);
    for (const NodeName& server : {kServerA, kServerB, kServerC}) ASSERT_TRUE(wait_until_flushed(server));
    truncate_log({kServerA, kServerB, kServerC});
  }

  bool is_up(const NodeName& server) {
    const Result<NodeStatus> status = call(server, GetNodeStatus{});
    return status && !status->is_recovering;
  }

  void replace_disk_without_peers() {
    for (const NodeName& server : {kServerA, kServerB}) get_machine(server).kill();
    replace_disk(kServerC, {});
    simulation.run_for(30s);
  }

  Lsn held_lsn_;
};

TEST_F(CatalogRepairTest, ServerIsRecoveringUntilTheHeldCatalogsAreDurable) {
  replace_disk_without_peers();
  EXPECT_FALSE(is_up(kServerC));
  get_machine(kServerA).start();
  ASSERT_TRUE(wait_until([&] { return is_up(kServerC); }));
  get_machine(kServerA).kill();
  restart_server(kServerC);
  ASSERT_TRUE(wait_until([&] { return is_up(kServerC); }));
  EXPECT_TRUE(call(kServerC, GetCatalogAt{held_lsn_}));
}

TEST_F(CatalogRepairTest, CatalogsWithoutAReaderDoNotDelayRecovery) {
  append_change(ReleaseHold{"hold", held_lsn_});
  replace_disk_without_peers();
  EXPECT_TRUE(is_up(kServerC));
}

TEST_F(CatalogRepairTest, CatalogsThatNoServerHasDoNotDelayRecovery) {
  replace_disk_without_peers();
  for (const NodeName& server : {kServerA, kServerB}) replace_disk(server, {});
  ASSERT_TRUE(wait_until([&] { return is_up(kServerC); }));
  EXPECT_FALSE(call(kServerC, GetCatalogAt{held_lsn_}));
}

}  // namespace
}  // namespace sidedb
