#include "primary/publish/publish_queue.h"

#include "simulator/simulation.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

TEST(PublishQueueTest, OnlyANewSealRenewsTheReservationOfATable) {
  const auto run_scenario = []() -> Task<Ok> {
    const CatalogChange creation = PutTable{make_table(kFirstTable), {"page-1"}, 1};
    Catalog catalog = **Catalog().apply(std::span(&creation, 1), Lsn(1));
    const BeginLoad begin{.tables = {kFirstTable}, .policy = ConflictPolicy::kFail};
    OpenLoad& killed_load = catalog.open_loads[LoadId(10)] = {LoadId(10), begin, Lsn(11)};
    const OpenLoad other_load{LoadId(20), begin, Lsn(21)};
    PublishQueue queue;
    const auto is_reserved_after_publish = [&] {
      queue.reserve_for_outdated_loads(catalog, other_load);
      return queue.check_reservations(catalog, other_load).has_error(ErrorCode::kLockNotAvailable);
    };
    EXPECT_TRUE(is_reserved_after_publish());
    co_await sleep_for(10min);
    EXPECT_FALSE(is_reserved_after_publish());
    killed_load.seal_lsn = Lsn(30);
    EXPECT_TRUE(is_reserved_after_publish());
    co_return Ok{};
  };
  Simulation simulation(1);
  simulation.run_task(simulation.add_machine("primary"), run_scenario, 1h);
}

}  // namespace
}  // namespace sidedb
