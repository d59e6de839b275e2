#include "page_server/replicas/replica_placement.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

Catalog make_catalog(std::initializer_list<MapId> maps) {
  Catalog catalog;
  for (const MapId map : maps) {
    ShardMap shard_map{.table = map, .replica_count = 1};
    shard_map.shards = ShardList({Shard{.id = ShardId{map.value}, .replicas = {"page"}}});
    catalog.maps[map] = std::make_shared<ShardMap>(std::move(shard_map));
  }
  return catalog;
}

// A snapshot keeps every dropped replica, so copying them for each TRUNCATE would make the server fall behind the log.
TEST(ReplicaPlacementTest, KeepsDroppedReplicasInOrderWithoutCopyingThem) {
  const std::vector<Catalog> catalogs = {make_catalog({}), make_catalog({MapId{1}, MapId{2}, MapId{3}}),
                                         make_catalog({MapId{1}, MapId{3}}), make_catalog({MapId{3}, MapId{4}})};
  std::vector<ServerView> views(1);
  for (size_t i = 1; i < catalogs.size(); ++i) {
    const CatalogTransition transition{catalogs[i - 1], catalogs[i], Lsn{i - 1}, Lsn{i}};
    views.push_back({nullptr, reconcile_replicas("page", views.back(), transition)});
  }
  std::vector<std::pair<uint64_t, uint64_t>> drop_lsns;
  for (const ReplicaPointer& replica : views[3].replicas) {
    drop_lsns.emplace_back(replica->map.value, replica->drop_lsn.value);
  }
  ASSERT_EQ(drop_lsns, (std::vector<std::pair<uint64_t, uint64_t>>{{1, 3}, {2, 2}, {3, 0}, {4, 0}}));
  EXPECT_EQ(views[3].replicas[1], views[2].replicas[1]);
}

}  // namespace
}  // namespace sidedb
