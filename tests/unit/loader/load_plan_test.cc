#include "bulk_load/driver/load_plan.h"

#include "bulk_load/driver/file_source.h"
#include "loader_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LoadPlanTest : public LoaderFixture {
 protected:
  LoadPlanTest() {
    for (int i = 0; i < 160; ++i) cluster.nodes.push_back({.name = fmt::format("loader-{}", i), .role = Role::kLoader});
    catalog.tables[MapId(1)] = make_items_table();
    catalog.maps[MapId(1)] = std::make_shared<ShardMap>(
        ShardMap{.shards = {{.range = {"", "e"}}, {.range = {"e", "x"}}, {.range = {"x", ""}}}});
    catalog.maps[MapId(2)] =
        std::make_shared<ShardMap>(ShardMap{.shards = {{.range = {"", "m"}}, {.range = {"m", ""}}}});
  }

  LoadPlan plan_file(uint64_t size_bytes) const {
    LoadPlan plan{.tables = {{catalog.find_table(MapId(1)), size_bytes}}};
    choose_task_sizes(plan, cluster.list_nodes(Role::kLoader), options);
    return plan;
  }

  ClusterConfig cluster;
  Catalog catalog;
  LoadOptions options;
};

TEST_F(LoadPlanTest, SplitsCoverTheFile) {
  for (const uint64_t size_bytes : {uint64_t{1}, uint64_t{3'000'001}, uint64_t{60'000'000'007}}) {
    LoadPlan plan = plan_file(size_bytes);
    const uint64_t split_bytes = choose_task_sizes(plan, cluster.list_nodes(Role::kLoader), options);
    uint64_t offset = 1;
    for (const SplitRange& range : divide_file({.data_begin = offset, .data_end = size_bytes}, split_bytes)) {
      ASSERT_EQ(range.starts_at_record, offset == 1);
      ASSERT_EQ(range.begin, std::exchange(offset, range.end));
      ASSERT_LE(range.end - range.begin, Settings().memory_bytes / 16);
    }
    EXPECT_EQ(offset, size_bytes);
  }
}

TEST_F(LoadPlanTest, LoaderCountGrowsWithTheInput) {
  EXPECT_EQ(plan_file(500'000).loader_count, 1);
  EXPECT_EQ(plan_file(uint64_t{100} << 20).loader_count, 11);
  EXPECT_EQ(plan_file(60'000'000'000).loader_count, 160);
}

TEST_F(LoadPlanTest, CompressesAShuffleThatLeavesTheHost) {
  EXPECT_EQ(plan_file(1'000'000'000).shuffle_encoding, ShuffleEncoding::kPlain);
  EXPECT_EQ(plan_file(60'000'000'000).shuffle_encoding, ShuffleEncoding::kPlain);
  cluster.nodes.back().host = "other-host";
  EXPECT_EQ(plan_file(1'000'000'000).shuffle_encoding, ShuffleEncoding::kCompressed);
}

TEST_F(LoadPlanTest, RefinesShardsBySampledKeys) {
  options.partition_bytes = 20;
  LoadPlan plan = plan_file(1000);
  const TableSample sample = {{{"a", 10}, {"f", 10}, {"g", 10}, {"h", 10}, {"i", 10}, {"j", 10}, {"k", 10}}, {}};
  plan_partitions(plan, catalog, {&sample, 1});

  EXPECT_THAT(plan.tables[0].shared.boundaries, ElementsAre(ElementsAre("e", "h", "j", "x"), IsEmpty()));
  ASSERT_EQ(plan.partitions.size(), 6);
  EXPECT_EQ(plan.partitions[1].range, (KeyRange{"e", "h"}));
  EXPECT_EQ(plan.partitions[4].range, (KeyRange{"x", ""}));
  EXPECT_EQ(plan.partitions[5].map, MapId(2));
  EXPECT_EQ(plan.partitions[5].range, KeyRange{});
}

TEST_F(LoadPlanTest, RepeatedSampleKeysYieldDistinctBoundaries) {
  options.partition_bytes = 1;
  LoadPlan plan = plan_file(1000);
  const TableSample sample = {{{"e", 10}, {"e", 10}, {"e", 10}}, {}};
  plan_partitions(plan, catalog, {&sample, 1});
  EXPECT_THAT(plan.tables[0].shared.boundaries.front(), ElementsAre("e", "x"));
}

class LargeLoadPlanTest : public LoadPlanTest {
 protected:
  static constexpr uint64_t kSplitEntryBytes = 8 << 20;
  static constexpr uint32_t kKeysPerSplit = 16;

  LargeLoadPlanTest() { cluster.nodes.resize(cluster.nodes.size() - 156); }

  LoadPlan plan_splits(uint32_t split_count, bool is_in_key_order) const {
    LoadPlan plan = plan_file(2 * kSplitEntryBytes * split_count);
    TableSample sample(2);
    for (uint32_t i = 0; i < split_count * kKeysPerSplit; ++i) {
      const uint32_t split = is_in_key_order ? i / kKeysPerSplit : i % split_count;
      sample[0].push_back({fmt::format("f{:08}", i), kSplitEntryBytes / kKeysPerSplit, split});
    }
    plan_partitions(plan, catalog, {&sample, 1});
    return plan;
  }
};

TEST_F(LargeLoadPlanTest, BlocksOfUnsortedInputGrowLinearly) {
  EXPECT_THAT(plan_splits(2'000, false).coalesced_maps, IsEmpty());
  for (const uint32_t split_count : {20'000, 60'000}) {
    const LoadPlan plan = plan_splits(split_count, false);
    EXPECT_THAT(plan.coalesced_maps, ElementsAre(MapId(1)));
    EXPECT_NEAR(plan.partitions.size(), 1'050, 100);
    EXPECT_TRUE(plan.partitions.front().range.begin.empty());
    for (size_t i = 1; i + 1 < plan.partitions.size(); ++i)
      ASSERT_EQ(plan.partitions[i].range.begin, plan.partitions[i - 1].range.end);
  }
}

TEST_F(LargeLoadPlanTest, InputInKeyOrderIsSortedInMemory) {
  const LoadPlan plan = plan_splits(100'000, true);
  EXPECT_THAT(plan.coalesced_maps, IsEmpty());
  EXPECT_GE(plan.partitions.size(), 100'000 * kSplitEntryBytes / plan.partition_bytes);
}

}  // namespace
}  // namespace sidedb
