// The disk space that a log node keeps for its next checkpoint.
#include "simulation/log_test_fixture.h"

namespace sidedb {
namespace {

TEST(LogSpaceTest, TheReserveCoversTheRecordTimesOfTwoDays) {
  LogCluster cluster(1, {.log_node_count = 1, .has_standby = false});
  cluster.run_for(2s);
  cluster.get_primary().kill();
  cluster.workload.is_pinning = false;
  SimulatedMachine& log_node = cluster.get_log_node(0);
  log_node.kill();
  const auto files = log_node.get_disk().create_file_system([] { return true; });
  const Result<std::string> payload = read_metadata_file(*files, "/data/checkpoint", 2);
  ASSERT_TRUE(payload);
  LogCheckpoint checkpoint = *deserialize<LogCheckpoint>(*payload);
  const auto measure_available_bytes = [&](const LogCheckpoint& stored) {
    EXPECT_TRUE(write_metadata_file(*files, "/data/checkpoint", 2, serialize(stored)));
    log_node.get_disk().set_capacity(log_node.get_disk().get_used_bytes() + (64 << 20));
    log_node.start();
    EXPECT_TRUE(cluster.wait_until_active(0));
    cluster.run_for(1s);
    const uint64_t available_bytes = cluster.get_state(0)->available_bytes;
    log_node.kill();
    return available_bytes;
  };
  const uint64_t initial_bytes = measure_available_bytes(checkpoint);

  constexpr int64_t kTime = 1'800'000'000'000'000;
  const Lsn lsn = checkpoint.position.lsn;
  checkpoint.record_times =
      std::make_shared<RecordIntervals>(170'000, RecordInterval{lsn, kTime, kTime, lsn, kTime, lsn});
  EXPECT_LT(measure_available_bytes(checkpoint) + serialize(checkpoint).size(), initial_bytes);
}

}  // namespace
}  // namespace sidedb
