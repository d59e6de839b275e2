// Random faults on a whole simulated cluster. Replay a failure with SIDEDB_SEEDS=SEED SIDEDB_LOG_LEVEL=info.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <boost/describe/enum_to_string.hpp>

#include "simulation/cluster/fault_injector.h"

namespace sidedb {
namespace {

constexpr Duration kFaultDuration = 20s;
constexpr uint64_t kDefaultSeedCount = 200;
constexpr uint64_t kMembershipSeedCount = 30;

const char* get_event_name(ProtocolEvent event) { return boost::describe::enum_to_string(event, ""); }

class ClusterSimulationTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ClusterSimulationTest, KeepsItsPromisesUnderFaults) {
  SimulatedCluster cluster(GetParam());
  const size_t fault_count = inject_faults(cluster, kFaultDuration);
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
  RecordProperty("faults", fault_count);
  RecordProperty("logged_writes", cluster.get_workload().history.log.size());
  RecordProperty("reads", cluster.get_workload().history.reads.size());
  for (size_t i = 0; i < ProtocolEventCounts::kEventCount; ++i) {
    const auto event = static_cast<ProtocolEvent>(i);
    RecordProperty(get_event_name(event), cluster.get_workload().event_counts.get_count(event));
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, ClusterSimulationTest, testing::ValuesIn(list_simulation_seeds(kDefaultSeedCount)),
                         testing::PrintToStringParamName());

class MembershipSimulationTest : public testing::TestWithParam<uint64_t> {};

// Every process starts from the original cluster file, whose page servers and loaders may all have been removed.
TEST_P(MembershipSimulationTest, KeepsItsPromisesWhileNodesAreReplacedUnderFaults) {
  SimulatedCluster cluster(GetParam(), [](ClusterShape& shape) {
    shape.zone_count = GetParam() % 4;
    shape.replacement_count = 6;
  });
  inject_faults(cluster, kFaultDuration);
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
}

TEST_P(MembershipSimulationTest, KeepsItsPromisesWhileLogNodesAndPrimariesAreReplacedUnderFaults) {
  SimulatedCluster cluster(GetParam(), [](ClusterShape& shape) {
    shape.replacement_count = 6;
    shape.replaced_roles = {Role::kLogNode, Role::kPrimary, Role::kStandby, Role::kController};
  });
  inject_faults(cluster, kFaultDuration);
  RecordProperty("members_changed_under_faults", cluster.get_config().members.get_configuration_number() > 0);
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, MembershipSimulationTest, testing::ValuesIn(list_simulation_seeds(kMembershipSeedCount)),
                         testing::PrintToStringParamName());

TEST(ClusterCoverageTest, TheFirstSeedsReachEveryProtocolEvent) {
  std::set<ProtocolEvent> missing_events;
  for (size_t i = 0; i < ProtocolEventCounts::kEventCount; ++i) missing_events.insert(static_cast<ProtocolEvent>(i));
  for (uint64_t seed = 1; seed <= kDefaultSeedCount && !missing_events.empty(); ++seed) {
    SimulatedCluster cluster(seed);
    inject_faults(cluster, kFaultDuration);
    cluster.finish_and_check();
    std::erase_if(missing_events, [&](auto event) { return cluster.get_workload().event_counts.get_count(event) > 0; });
  }
  for (const ProtocolEvent event : missing_events) ADD_FAILURE() << "no seed reaches " << get_event_name(event);
}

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
