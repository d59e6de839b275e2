#include "controller/placement_planner.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

constexpr MapId kTable(1);

// Applies the planner's changes to a catalog, with page servers that complete every copy at once.
class PlacementPlannerTest : public testing::Test {
 protected:
  void create_cluster(size_t server_count, uint32_t replica_count = 2) {
    for (size_t i = 0; i < server_count; ++i) servers_[fmt::format("page-{:02}", i)].liveness = Liveness::kResponsive;
    std::vector<NodeName> replicas{"page-00", "page-01"};
    replicas.resize(replica_count);
    apply_changes({PutTable{{.id = kTable, .name = "rates"}, replicas, replica_count}});
  }

  void apply_changes(const std::vector<CatalogChange>& changes) {
    catalog_ = *catalog_->apply(changes, Lsn(catalog_->lsn.value + 10));
    for (auto& [name, view] : servers_) {
      view.applied_lsn = catalog_->lsn;
      view.replicas.clear();
      for (const Shard& shard : get_shards()) {
        if (shard.has_replica(name) || shard.has_joining_replica(name))
          view.replicas[shard.id] = {kTable, shard.id, true};
      }
    }
  }

  void split_table(uint64_t added_bytes) {
    PrepareShards request{kTable, {}, added_bytes};
    for (int i = 0; i < 1000; ++i) request.sample_keys.push_back(fmt::format("{:04}", i));
    apply_changes(plan_load_splits(get_input(), request));
  }

  void run_until_stable() {
    for (int round = 0; round < 50; ++round) {
      const std::vector<CatalogChange> changes = plan_placement_changes(get_input());
      if (changes.empty()) return;
      apply_changes(changes);
    }
    FAIL() << "the placement does not converge";
  }

  PlacementInput get_input() const { return {*catalog_, servers_, settings_, preparing_maps_}; }
  const std::vector<Shard>& get_shards() const { return catalog_->find_map(kTable)->shards; }
  size_t count_replicas(const NodeName& server) const { return servers_.at(server).replicas.size(); }

  Settings settings_;
  PageServerViews servers_;
  std::set<MapId> preparing_maps_;
  CatalogPointer catalog_ = std::make_shared<Catalog>();
};

TEST_F(PlacementPlannerTest, SpreadsALargeLoadOverAllServers) {
  create_cluster(12);
  split_table(uint64_t{2} << 30);
  run_until_stable();
  EXPECT_EQ(get_shards().size(), 24);
  for (const auto& [name, view] : servers_) EXPECT_EQ(count_replicas(name), 4) << name;
}

TEST_F(PlacementPlannerTest, SpreadsSingleCopies) {
  create_cluster(3, 1);
  split_table(uint64_t{1} << 30);
  run_until_stable();
  for (const auto& [name, view] : servers_) EXPECT_EQ(count_replicas(name), 2) << name;
}

TEST_F(PlacementPlannerTest, DoesNotSplitForASmallLoad) {
  create_cluster(12);
  split_table(1 << 20);
  EXPECT_EQ(get_shards().size(), 1);
}

TEST_F(PlacementPlannerTest, MovesShardsOfAnOpenLoadOnlyWhileItPrepares) {
  create_cluster(4);
  apply_changes({BeginLoad{"night", {kTable}}});
  split_table(uint64_t{1} << 30);
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());
  preparing_maps_ = {kTable};
  EXPECT_FALSE(plan_placement_changes(get_input()).empty());
}

TEST_F(PlacementPlannerTest, ReplacesADeadServerButNotASilentOne) {
  create_cluster(3);
  servers_["page-00"].liveness = Liveness::kSilent;
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());
  servers_["page-00"].liveness = Liveness::kDead;
  run_until_stable();
  EXPECT_EQ(get_shards().front().replicas, (std::vector<NodeName>{"page-01", "page-02"}));
}

TEST_F(PlacementPlannerTest, KeepsDeadReplicasWhenNoCompleteCopyIsReachable) {
  create_cluster(4);
  servers_["page-00"].liveness = Liveness::kDead;
  servers_["page-01"].replicas.begin()->second.is_complete = false;
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());
}

TEST_F(PlacementPlannerTest, SplitsAnOversizedShardAtItsMiddleKey) {
  create_cluster(2);
  ReplicaReport& report = servers_["page-00"].replicas.begin()->second;
  report.size_bytes = settings_.maximum_shard_bytes + 1;
  report.middle_key = "m";
  run_until_stable();
  EXPECT_EQ(get_shards().front().range.end, "m");
}

}  // namespace
}  // namespace sidedb
