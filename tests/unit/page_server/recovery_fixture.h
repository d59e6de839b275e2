#pragma once

#include "unit/page_server/page_server_cluster.h"

namespace sidedb {

class PageServerRecoveryTest : public testing::Test, public PageServerCluster {
 protected:
  explicit PageServerRecoveryTest(const Settings& settings = make_test_settings()) : PageServerCluster(1, settings) {}

  // Fills keys 0 to 1999 from the log and from a load, and drops the log.
  void fill_table_and_truncate_log() {
    write_rows(0, 1200);
    const TestLoad load = begin_load(1200, 800);
    stage_load(load);
    publish_load(load);
    ASSERT_TRUE(wait_until_flushed(kServerA) && wait_until_flushed(kServerB));
    simulation.run_for(5s);
    truncate_log({kServerA, kServerB});
  }
};

}  // namespace sidedb
