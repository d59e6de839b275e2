#include "unit/page_server/page_server_cluster.h"

namespace sidedb {
namespace {

// The new disk gets the old entries from the log, and the peer has collected them together with the load's tombstones.
TEST(LoadModesTest, ACopyDoesNotRestoreWhatALoadHasDeleted) {
  PageServerCluster cluster;
  cluster.write_rows(0, 40);
  const TestLoad load = cluster.begin_load(10, 20, ConflictPolicy::kReplace, LoadMode::kReplaceTable);
  cluster.stage_load(load);
  cluster.publish_load(load);
  cluster.write_rows(100, 1);
  ASSERT_TRUE(cluster.wait_until_flushed(kServerB));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_metric(kServerB, "pending_compactions") == 0; }));

  cluster.replace_disk(kServerA, {});
  ASSERT_TRUE(cluster.wait_until_complete(kServerA));
  cluster.expect_model_contents(kServerA);
}

}  // namespace
}  // namespace sidedb
