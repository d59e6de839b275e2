#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/catalog.h"
#include "common/cluster_config.h"
#include "common/log_configuration.h"

namespace sidedb {
namespace {

constexpr MapId kTable(1);

class MembershipTest : public testing::Test {
 protected:
  Status apply_change(const CatalogChange& change) {
    SIDEDB_ASSIGN(catalog_, catalog_->apply({&change, 1}, Lsn(catalog_->lsn.value + 1)));
    cluster_.members.update_members(*catalog_->members);
    return Ok{};
  }

  Status put_server(const NodeName& name, MemberState state, uint16_t port = 7000) {
    return apply_change(PutMember{{name, state, Role::kPageServer, "host", port}});
  }

  std::vector<NodeName> list_servers() const {
    std::vector<NodeName> names;
    for (const NodeConfig* node : cluster_.list_nodes(Role::kPageServer)) names.push_back(node->name);
    return names;
  }

  const ClusterConfig cluster_{{{"b", Role::kPageServer}, {"c", Role::kPageServer}}};
  CatalogPointer catalog_ = std::make_shared<Catalog>();
};

TEST_F(MembershipTest, TheLogOverridesTheClusterFile) {
  NodeConfig added{.name = "a", .role = Role::kPageServer, .port = 7000, .zone = "west"};
  added.settings.thread_count = 7;
  ASSERT_TRUE(apply_change(PutMember{make_member(added)}));
  const CatalogPointer older_catalog = catalog_;
  ASSERT_TRUE(put_server("b", MemberState::kRemoved));
  ASSERT_TRUE(put_server("c", MemberState::kDraining));
  cluster_.members.update_members(*older_catalog->members);
  EXPECT_THAT(list_servers(), testing::ElementsAre("c", "a"));
  EXPECT_THAT(cluster_.list_active_nodes(Role::kPageServer), testing::ElementsAre(cluster_.find_node("a")));
  EXPECT_EQ(cluster_.find_node("a")->settings.thread_count, 7);
  EXPECT_EQ(cluster_.find_node("a")->zone, "west");
}

TEST_F(MembershipTest, ANameKeepsItsAddressAndIsNotReused) {
  ASSERT_TRUE(put_server("a", MemberState::kActive));
  EXPECT_TRUE(put_server("a", MemberState::kActive, 8000).has_error(ErrorCode::kDuplicateObject));
  ASSERT_TRUE(put_server("a", MemberState::kRemoved));
  EXPECT_TRUE(put_server("a", MemberState::kRemoved));
  EXPECT_FALSE(put_server("a", MemberState::kActive));
  EXPECT_FALSE(apply_change(PutMember{{"log", MemberState::kActive, Role::kLogNode}}));
}

TEST_F(MembershipTest, ARemovedServerNeverHasAReplica) {
  ASSERT_TRUE(apply_change(PutTable{{.id = kTable, .name = "rates"}, {"b"}, 1}));
  const ShardId shard = catalog_->last_shard_id;
  ASSERT_TRUE(apply_change(ChangeReplicas{kTable, shard, catalog_->lsn, {"b"}, {"c"}}));
  const Lsn version = catalog_->lsn;
  EXPECT_FALSE(put_server("b", MemberState::kRemoved));
  EXPECT_FALSE(put_server("c", MemberState::kRemoved));
  ASSERT_TRUE(put_server("a", MemberState::kRemoved));
  EXPECT_FALSE(apply_change(ChangeReplicas{kTable, shard, version, {"b"}, {"a"}}));
  EXPECT_FALSE(apply_change(PutTable{{.id = MapId(2), .name = "other"}, {"a"}, 1}));
}

Members make_log_members(uint64_t configuration_number, const std::map<NodeName, uint16_t>& ports) {
  Members members;
  for (const auto& [name, port] : ports) {
    const auto log_index = static_cast<uint32_t>(members.size());
    members[name] = std::make_shared<Member>(Member{.name = name,
                                                    .role = Role::kLogNode,
                                                    .port = port,
                                                    .configuration_number = configuration_number,
                                                    .log_index = log_index});
  }
  return members;
}

TEST(MemberRegistryTest, ALaterConfigurationReplacesTheMembersOfALostOne) {
  const ClusterConfig cluster;
  cluster.members.update_quorum_members(make_log_members(1, {{"a", 1}, {"b", 2}, {"c", 3}, {"d", 4}}));
  const LogConfiguration lost_configuration = get_log_configuration(cluster);
  cluster.members.update_quorum_members(make_log_members(2, {{"a", 1}, {"b", 2}, {"c", 3}}));
  EXPECT_EQ(get_log_configuration(cluster).get_index_count(), 3);
  EXPECT_EQ(cluster.list_nodes(Role::kLogNode).size(), 3);

  cluster.members.update_quorum_members(make_log_members(3, {{"a", 1}, {"b", 2}, {"c", 3}, {"d", 5}}));
  EXPECT_EQ(get_log_configuration(cluster).nodes.at(3)->port, 5);
  EXPECT_FALSE(get_log_configuration(cluster).has_indexes_of(lost_configuration));
  EXPECT_EQ(lost_configuration.nodes.at(3)->port, 4);
}

}  // namespace
}  // namespace sidedb
