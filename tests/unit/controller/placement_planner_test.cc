#include "placement/placement_planner.h"

#include <gtest/gtest.h>

#include <random>

#include "controller/load_splits.h"

namespace sidedb {
namespace {

constexpr MapId kTable(1);
constexpr uint64_t kMebibyte = 1 << 20;

// Applies the planner's changes to a catalog, with page servers that complete every copy at once.
class PlacementPlannerTest : public testing::Test {
 protected:
  void create_cluster(size_t server_count, uint32_t replica_count = 2) {
    for (size_t i = 0; i < server_count; ++i) servers_[fmt::format("page-{:02}", i)].liveness = Liveness::kResponsive;
    std::vector<NodeName> replicas{"page-00", "page-01"};
    replicas.resize(replica_count);
    apply_changes({PutTable{{.id = kTable, .name = "rates"}, replicas, replica_count}});
  }

  // Server i gets the value i % count.
  void assign_locations(std::string Location::* field, size_t count) {
    for (size_t i = 0; auto& [name, view] : servers_) view.location.*field = std::to_string(i++ % count);
  }

  void apply_changes(const std::vector<CatalogChange>& changes) {
    catalog_ = *catalog_->apply(changes, Lsn(catalog_->lsn.value + 10));
    for (auto& [name, view] : servers_) {
      view.applied_lsn = catalog_->lsn;
      view.replicas.clear();
    }
    for (const auto& [id, map] : catalog_->maps) {
      for (const Shard& shard : map->shards) {
        const ReplicaReport report{id, shard.id, true, shard_sizes_[shard.id]};
        for (const NodeName& name : shard.joining) servers_.at(name).replicas[shard.id] = report;
        for (const NodeName& name : shard.replicas) servers_.at(name).replicas[shard.id] = report;
        ASSERT_GE(shard.replicas.size(), map->replica_count);
        if (!separated_field_) continue;
        ASSERT_EQ(count_locations(shard, separated_field_), shard.replicas.size());
      }
    }
  }

  size_t count_locations(const Shard& shard, std::string Location::* field) const {
    std::set<std::string> values;
    for (const NodeName& name : shard.replicas) values.insert(servers_.at(name).location.*field);
    return values.size();
  }

  // Returns the number of changes, as does run_until_stable().
  size_t split_table(uint64_t added_bytes, SplitStage stage = SplitStage::kFinal) {
    PrepareShards request{kTable, {}, added_bytes};
    for (int i = 0; i < 60'000; ++i) request.sample_keys.push_back(fmt::format("{:05}", i));
    return apply_until_empty([&] { return plan_load_splits(get_input(), request, stage); });
  }

  size_t run_until_stable() {
    return apply_until_empty([&] { return plan_placement_changes(get_input()); });
  }

  size_t apply_until_empty(const std::function<std::vector<CatalogChange>()>& plan_changes) {
    size_t change_count = 0;
    for (int round = 0; round < 50; ++round) {
      const std::vector<CatalogChange> changes = plan_changes();
      if (changes.empty()) return change_count;
      for (const CatalogChange& change : changes) EXPECT_LT(serialize(change).size(), 512);
      change_count += changes.size();
      apply_changes(changes);
    }
    ADD_FAILURE() << "the placement does not converge";
    return change_count;
  }

  PlacementInput get_input() const { return {*catalog_, servers_, shard_rates_, settings_, preparing_maps_}; }
  const ShardList& get_shards() const { return catalog_->find_map(kTable)->shards; }
  size_t count_replicas(const NodeName& server) const { return servers_.at(server).replicas.size(); }

  Settings settings_;
  PageServerViews servers_;
  std::map<ShardId, uint64_t> shard_sizes_;
  ShardRates shard_rates_;
  std::string Location::* separated_field_ = nullptr;  // if set, no two replicas of a shard may ever share it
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

TEST_F(PlacementPlannerTest, MovesNoShardForObsoleteVersionsThatOtherServersHaveMergedAlready) {
  constexpr uint64_t kLiveRowCount = 1'000'000;
  constexpr uint64_t kRowBytes = 100;
  create_cluster(12);
  split_table(uint64_t{2} << 30);
  run_until_stable();
  const auto report_rows = [&](uint64_t version_count, uint64_t live_row_count) {
    for (const Shard& shard : get_shards()) {
      for (const NodeName& name : shard.replicas) {
        ReplicaReport& report = servers_.at(name).replicas.at(shard.id);
        report.row_count = shard.has_replica("page-00") ? version_count : kLiveRowCount;
        report.minimum_existing_rows = shard.has_replica("page-00") ? live_row_count : kLiveRowCount;
        report.size_bytes = report.row_count * kRowBytes;
      }
    }
  };
  report_rows(1'800'000, kLiveRowCount);
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());
  report_rows(1'800'000, 1'800'000);
  EXPECT_FALSE(plan_placement_changes(get_input()).empty());
}

TEST_F(PlacementPlannerTest, RepairLeavesAFullDestinationOnlyForOneWithSpace) {
  create_cluster(4);
  servers_.at("page-00").liveness = Liveness::kDead;
  apply_changes(plan_placement_changes(get_input()));
  ASSERT_TRUE(get_shards().front().has_joining_replica("page-02"));
  servers_.at("page-02").replicas.begin()->second.is_complete = false;
  servers_.at("page-02").is_disk_full = servers_.at("page-03").is_disk_full = true;
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());

  servers_.at("page-03").is_disk_full = false;
  run_until_stable();
  EXPECT_EQ(get_shards().front().replicas, (std::vector<NodeName>{"page-01", "page-03"}));
}

TEST_F(PlacementPlannerTest, DrainsAnEmptyShardToAServerOnWhichALargerOneDidNotFit) {
  create_cluster(3);
  servers_.at("page-00").is_draining = true;
  servers_.at("page-02").is_disk_full = true;
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());

  servers_.at("page-02").spare_bytes = 1 << 20;
  apply_changes(plan_placement_changes(get_input()));
  ASSERT_TRUE(get_shards().front().has_joining_replica("page-02"));
  servers_.at("page-02").replicas.begin()->second.is_complete = false;
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());  // the join is not canceled
  servers_.at("page-02").replicas.begin()->second.is_complete = true;
  run_until_stable();
  EXPECT_EQ(get_shards().front().replicas, (std::vector<NodeName>{"page-01", "page-02"}));
}

TEST_F(PlacementPlannerTest, LastReplicaIsCopiedFromAServerThatCannotWrite) {
  create_cluster(3);
  servers_.at("page-00").liveness = Liveness::kDead;
  servers_.at("page-01").is_disk_full = true;
  servers_.at("page-01").replicas.begin()->second.is_complete = false;
  apply_changes(plan_placement_changes(get_input()));
  EXPECT_TRUE(get_shards().front().has_joining_replica("page-02"));
}

TEST_F(PlacementPlannerTest, LaggingReplicaIsReplacedWithinItsZone) {
  create_cluster(4);
  assign_locations(&Location::zone, 2);
  separated_field_ = &Location::zone;
  servers_.at("page-01").is_lagging = true;
  EXPECT_EQ(run_until_stable(), 2);
  EXPECT_EQ(get_shards().front().replicas, (std::vector<NodeName>{"page-00", "page-03"}));
}

TEST_F(PlacementPlannerTest, LaggingReplicaMovesToADrainingServerButNotToALaggingOne) {
  create_cluster(3);
  servers_.at("page-00").is_lagging = servers_.at("page-02").is_lagging = true;
  EXPECT_EQ(run_until_stable(), 0);
  servers_.at("page-02").is_lagging = false;
  servers_.at("page-02").is_draining = true;
  EXPECT_EQ(run_until_stable(), 2);
  EXPECT_EQ(get_shards().front().replicas, (std::vector<NodeName>{"page-01", "page-02"}));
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

TEST_F(PlacementPlannerTest, CutsAFilledShardAtTheFirstSampleOnlyIfTheLoadExtendsIt) {
  create_cluster(2);
  shard_sizes_[get_shards().front().id] = uint64_t{200} << 20;
  apply_changes({BeginLoad{"night", {kTable}}});
  for (const char* name : {"page-00", "page-01"}) servers_.at(name).replicas.begin()->second.middle_key = "m";
  const auto plan_splits = [&](std::vector<std::string> sample_keys) {
    return plan_load_splits(get_input(), {kTable, std::move(sample_keys), uint64_t{64} << 20}, SplitStage::kFinal);
  };
  EXPECT_TRUE(plan_splits({"b", "x"}).empty());
  EXPECT_EQ(std::get<SplitShard>(plan_splits({"w", "x"}).at(0)).split_keys, std::vector<std::string>{"w"});
}

TEST_F(PlacementPlannerTest, ALoadWaitsOnlyForTheMoveOfAnEmptyShard) {
  create_cluster(3);
  const Shard shard = get_shards().front();
  const PrepareShards request{kTable, {"a"}, uint64_t{64} << 20};
  EXPECT_FALSE(is_spreading_shards(get_input(), request));
  apply_changes({ChangeReplicas{kTable, shard.id, shard.version, shard.replicas, {"page-02"}}});
  EXPECT_TRUE(is_spreading_shards(get_input(), request));
  shard_sizes_[shard.id] = settings_.minimum_shard_bytes;
  apply_changes({BeginLoad{"night", {kTable}}});
  EXPECT_FALSE(is_spreading_shards(get_input(), request));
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
  for (auto& [name, view] : servers_) {
    view.replicas.begin()->second.size_bytes = settings_.maximum_shard_bytes + 1;
    view.replicas.begin()->second.middle_key = "m";
  }
  run_until_stable();
  EXPECT_EQ(get_shards().front().range.end, "m");
}

TEST_F(PlacementPlannerTest, PostponesASplitWhileAReplicaIsBeingRepaired) {
  create_cluster(2);
  ReplicaReport& report = servers_.at("page-00").replicas.begin()->second;
  report.size_bytes = settings_.maximum_shard_bytes + 1;
  report.middle_key = "m";
  servers_.at("page-01").replicas.begin()->second.is_complete = false;
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());
  report.size_bytes = 3 * settings_.maximum_shard_bytes;
  EXPECT_EQ(plan_placement_changes(get_input()).size(), 1);
}

TEST_F(PlacementPlannerTest, SpreadsThreeTerabytesWithFewerRecordsThanShards) {
  create_cluster(100);
  apply_changes({BeginLoad{"night", {kTable}}});
  preparing_maps_ = {kTable};
  const uint64_t added_bytes = uint64_t{3} << 40;
  size_t change_count = split_table(added_bytes, SplitStage::kBeforeSpreading);
  change_count += run_until_stable();
  change_count += split_table(added_bytes);
  EXPECT_EQ(run_until_stable(), 0);
  EXPECT_NEAR(get_shards().size(), 12'288, 200);
  EXPECT_LT(change_count, 2500);
  for (const auto& [name, view] : servers_) EXPECT_NEAR(count_replicas(name), 246, 10) << name;
}

class SeparationTest : public PlacementPlannerTest, public testing::WithParamInterface<bool> {};

TEST_P(SeparationTest, HoldsThroughSplitsMovesRepairsAndDrains) {
  create_cluster(9);
  separated_field_ = GetParam() ? &Location::zone : &Location::host;
  assign_locations(separated_field_, 2);
  split_table(uint64_t{8} << 30);
  // A replica fails while others are being replaced.
  apply_changes(plan_placement_changes(get_input()));
  servers_["page-01"].liveness = Liveness::kSilent;
  run_until_stable();
  servers_["page-01"].liveness = Liveness::kDead;
  run_until_stable();
  servers_["page-02"].is_draining = true;
  run_until_stable();
  for (const auto& [name, view] : servers_) {
    EXPECT_EQ(count_replicas(name) == 0, name == "page-01" || name == "page-02") << name;
  }
}

INSTANTIATE_TEST_SUITE_P(ByZone, SeparationTest, testing::Bool());

TEST_F(PlacementPlannerTest, RepairsInsideOneZoneOnlyWhileTheOtherIsDead) {
  create_cluster(3);
  assign_locations(&Location::zone, 2);
  servers_["page-01"].liveness = Liveness::kDead;
  run_until_stable();
  EXPECT_EQ(count_replicas("page-02"), 1);
  servers_["page-01"].liveness = Liveness::kResponsive;
  run_until_stable();
  EXPECT_EQ(count_locations(get_shards().front(), &Location::zone), 2);
}

TEST_F(PlacementPlannerTest, DrainsDuringALoadUntilItIsSealed) {
  create_cluster(3);
  apply_changes({BeginLoad{"night", {kTable}}});
  servers_["page-00"].is_draining = true;
  EXPECT_FALSE(plan_placement_changes(get_input()).empty());
  apply_changes({SealLoad{LoadId(catalog_->lsn.value), 0, catalog_->lsn}});
  EXPECT_TRUE(plan_placement_changes(get_input()).empty());
}

TEST_F(PlacementPlannerTest, SpreadsTablesOfOneShardEach) {
  create_cluster(4);
  for (uint32_t id = 2; id <= 9; ++id) {
    shard_sizes_[ShardId(id)] = 10 * kMebibyte;
    apply_changes({PutTable{{.id = MapId(id), .name = std::to_string(id)}, {"page-00", "page-01"}, 2}});
  }
  run_until_stable();
  for (const auto& [name, view] : servers_) EXPECT_GE(count_replicas(name), 4) << name;
}

TEST_F(PlacementPlannerTest, ConvergesIfTheMovesOfSeveralTablesStartInDifferentRounds) {
  for (uint32_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    catalog_ = std::make_shared<Catalog>();
    create_cluster(3);
    for (uint32_t id = 2; id <= 5; ++id) {
      apply_changes({PutTable{{.id = MapId(id), .name = std::to_string(id)}, {"page-00", "page-01"}, 2}});
    }
    for (const auto& [id, map] : catalog_->maps) {
      shard_sizes_[map->shards.front().id] =
          settings_.minimum_shard_bytes + generator() % settings_.minimum_shard_bytes;
    }
    const Shard shard = catalog_->find_map(MapId(5))->shards.front();
    apply_changes({ChangeReplicas{MapId(5), shard.id, shard.version, shard.replicas, {"page-02"}}});
    EXPECT_LE(run_until_stable(), 2 * catalog_->maps.size());
  }
}

TEST_F(PlacementPlannerTest, SpreadsHotShardsThatShareAServer) {
  create_cluster(8);
  split_table(uint64_t{1} << 30);
  run_until_stable();
  for (const auto& [shard, report] : servers_["page-00"].replicas) shard_rates_[shard] = 6000;
  ASSERT_EQ(shard_rates_.size(), 4);
  run_until_stable();
  const auto is_hot = [&](const auto& replica) { return shard_rates_.contains(replica.first); };
  for (const auto& [name, view] : servers_) EXPECT_EQ(std::ranges::count_if(view.replicas, is_hot), 1) << name;
}

class SkewTest : public PlacementPlannerTest, public testing::WithParamInterface<int> {};

TEST_P(SkewTest, EvensOutBytesAndThenIgnoresNoise) {
  std::mt19937_64 random(GetParam());
  create_cluster(8);
  split_table(uint64_t{16} << 30);
  run_until_stable();
  std::map<ShardId, std::pair<double, double>> sizes_and_rates;
  for (const Shard& shard : get_shards()) {
    const uint64_t size_bytes = (shard.has_replica("page-00") ? 400 : 20 + random() % 200) * kMebibyte;
    sizes_and_rates[shard.id] = {size_bytes, GetParam() % 2 == 1 && random() % 4 == 0 ? random() % 6000 : 0};
  }
  std::uniform_real_distribution noise(0.9, 1.1);
  size_t late_change_count = 0;
  for (int period = 0; period < 100; ++period) {
    for (const auto& [shard, values] : sizes_and_rates) {
      shard_sizes_[shard] = static_cast<uint64_t>(values.first * noise(random));
      shard_rates_[shard] = values.second * noise(random);
    }
    apply_changes({});
    const size_t change_count = run_until_stable();
    if (period >= 50) late_change_count += change_count;
  }
  // A move is two changes. A rare extreme of the noise may still cause one.
  EXPECT_LE(late_change_count, 4);
  if (GetParam() % 2 == 1) return;
  std::vector<uint64_t> server_bytes;
  for (const auto& [name, view] : servers_) {
    uint64_t& bytes = server_bytes.emplace_back();
    for (const auto& [shard, report] : view.replicas) bytes += report.size_bytes;
  }
  EXPECT_LT(std::ranges::max(server_bytes), std::ranges::min(server_bytes) * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(Seed, SkewTest, testing::Range(0, 20));

}  // namespace
}  // namespace sidedb
