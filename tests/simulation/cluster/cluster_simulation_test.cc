// Random faults on a whole simulated cluster. Replay a failure with SIDEDB_SEEDS=SEED SIDEDB_LOG_LEVEL=info.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/fault_injector.h"

namespace sidedb {
namespace {

constexpr Duration kFaultDuration = 20s;

class ClusterSimulationTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ClusterSimulationTest, KeepsItsPromisesUnderFaults) {
  SimulatedCluster cluster(GetParam());
  const size_t fault_count = inject_faults(cluster, kFaultDuration);
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
  RecordProperty("faults", fault_count);
  RecordProperty("logged_writes", cluster.get_workload().history.log.size());
  RecordProperty("reads", cluster.get_workload().history.reads.size());
}

INSTANTIATE_TEST_SUITE_P(Seed, ClusterSimulationTest, testing::ValuesIn(list_simulation_seeds(200)),
                         testing::PrintToStringParamName());

TEST(ClusterReplayTest, ASeedGivesTheSameRunTwice) {
  const auto run_seed = [] {
    SimulatedCluster cluster(1);
    inject_faults(cluster, kFaultDuration);
    return std::pair(cluster.get_workload().history.observed_lsn.value, cluster.get_workload().events.draw_bits());
  };
  EXPECT_EQ(run_seed(), run_seed());
}

}  // namespace
}  // namespace sidedb
