#include "primary/page_server_health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sidedb {
namespace {

using testing::ElementsAre;

// Server i is called "i".
std::vector<NodeName> choose_replicas(const std::vector<std::pair<std::string, std::string>>& hosts_and_zones,
                                      uint64_t replica_count) {
  ClusterConfig cluster;
  for (const auto& [host, zone] : hosts_and_zones) {
    cluster.nodes.push_back(
        {.name = std::to_string(cluster.nodes.size()), .role = Role::kPageServer, .host = host, .zone = zone});
  }
  PutTable change;
  PageServerHealth(cluster, replica_count).assign_replicas(Catalog(), change);
  return change.initial_replicas;
}

TEST(PageServerHealthTest, ANewTableIsPlacedInAsManyHostsAndZonesAsPossible) {
  EXPECT_THAT(choose_replicas({{"a", ""}, {"a", ""}, {"b", ""}}, 2), ElementsAre("0", "2"));
  EXPECT_THAT(choose_replicas({{"a", "east"}, {"b", "east"}, {"c", "west"}}, 2), ElementsAre("0", "2"));
  EXPECT_THAT(choose_replicas({{"a", "east"}, {"a", "east"}, {"b", "east"}, {"c", "west"}}, 3),
              ElementsAre("0", "3", "2"));
  EXPECT_THAT(choose_replicas({{"a", ""}, {"a", ""}}, 3), ElementsAre("0", "1"));
}

TEST(PageServerHealthTest, CountsAServerThatOnlyTheCatalogHasAdded) {
  ClusterConfig cluster;
  cluster.nodes.push_back({"page-1", Role::kPageServer});
  const std::vector<CatalogChange> changes{
      PutMember{{.name = "page-2", .role = Role::kPageServer, .host = "page-2", .port = 1000}}};
  PutTable change;
  PageServerHealth(cluster, 2).assign_replicas(**Catalog().apply(changes, Lsn(10)), change);
  EXPECT_EQ(change.replica_count, 2);
  EXPECT_EQ(change.initial_replicas, (std::vector<NodeName>{"page-1", "page-2"}));
}

}  // namespace
}  // namespace sidedb
