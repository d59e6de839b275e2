// Stalled and slow nodes, partial partitions and switchovers, overlapping with each other and with the random faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster_admin/switchover.h"
#include "simulation/cluster/fault_injector.h"

namespace sidedb {
namespace {

constexpr Duration kDegradationDuration = 20s;
constexpr uint64_t kDegradationSeedCount = 24;

// Schedules degradations until it is destroyed.
class DegradationInjector {
 public:
  explicit DegradationInjector(SimulatedCluster& cluster)
      : cluster_(cluster), simulation_(cluster.get_simulation()), events_(simulation_.get_events()) {
    schedule_degradation();
  }
  DegradationInjector(const DegradationInjector&) = delete;

  ~DegradationInjector() {
    events_.cancel_events(this);
    simulation_.get_network().heal();
    for (const std::string& name : cluster_.list_machines()) cluster_.restore_machine(name);
  }

 private:
  void schedule_degradation() {
    events_.schedule(events_.draw_duration(500ms, 3s), [this] { inject_degradation(); }, this);
  }

  void inject_degradation() {
    schedule_degradation();
    const NodeName primary = cluster_.get_workload().catalog->primary;
    if (primary.empty()) return;
    const std::string& machine = cluster_.list_machines()[events_.draw_integer(cluster_.list_machines().size())];
    const uint64_t kind = events_.draw_integer(6);
    if (kind < 2) return start_switchover();
    if (kind < 4) return stall_machine(kind == 2 ? primary : machine);
    if (kind == 4) simulation_.get_network().delay_host(machine, events_.draw_duration(10ms, 200ms));
    for (const NodeConfig* server : cluster_.get_config().list_nodes(Role::kPageServer)) {
      if (kind == 5 && events_.draw_chance(0.7)) simulation_.get_network().block_link(primary, server->name);
    }
    events_.schedule(events_.draw_duration(2s, 6s), [this] { simulation_.get_network().heal(); }, this);
  }

  void start_switchover() {
    spawn_on(simulation_.get_machine("observer").get_main_loop(),
             [&config = cluster_.get_config()]() -> Task<> { std::ignore = co_await switch_primary(config, "", 1s); });
  }

  void stall_machine(const std::string& name) {
    SimulatedMachine& machine = simulation_.get_machine(name);
    const Duration period = events_.draw_duration(150ms, 700ms);
    for (Duration delay{}; delay < 4s; delay += period) {
      events_.schedule(delay + 10ms, [&machine] { machine.pause(); }, this);
      events_.schedule(delay + period, [&machine] { machine.resume(); }, this);
    }
  }

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  EventQueue& events_;
};

void inject_degradations_and_check(SimulatedCluster& cluster) {
  {
    const DegradationInjector injector(cluster);
    cluster.get_simulation().run_for(kDegradationDuration / 2);
    inject_faults(cluster, kDegradationDuration / 2);
  }
  EXPECT_THAT(cluster.finish_and_check(), testing::IsEmpty());
}

class DegradationSimulationTest : public testing::TestWithParam<uint64_t> {};

TEST_P(DegradationSimulationTest, KeepsItsPromisesWithDegradedNodesAndSwitchovers) {
  SimulatedCluster cluster(GetParam(), [](ClusterShape& shape) {
    shape.node_counts[Role::kStandby] = 1 + GetParam() % 2;
    shape.replacement_count = GetParam() % 4 == 0 ? 2 : 0;
  });
  inject_degradations_and_check(cluster);
}

TEST_P(DegradationSimulationTest, KeepsItsPromisesWhileLogNodesAndStandbysAreReplaced) {
  SimulatedCluster cluster(GetParam(), [](ClusterShape& shape) {
    shape.node_counts[Role::kStandby] = 1;
    shape.replacement_count = 4;
    shape.replaced_roles = {Role::kLogNode, Role::kPrimary, Role::kStandby};
  });
  inject_degradations_and_check(cluster);
}

INSTANTIATE_TEST_SUITE_P(Seed, DegradationSimulationTest,
                         testing::ValuesIn(list_simulation_seeds(kDegradationSeedCount)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace sidedb
