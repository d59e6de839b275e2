#include "placement/dropped_shards.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

constexpr Lsn kDropLsn(100);
constexpr ShardId kShard(7);

// A pinned shard with complete replicas on "a" and "b".
class DroppedShardsTest : public testing::Test {
 protected:
  DroppedShardsTest() {
    for (const char* const name : {"a", "b", "c", "d"}) {
      servers_[name].liveness = Liveness::kResponsive;
      servers_[name].location = {name, ""};
    }
    servers_["a"].dropped_replicas = servers_["b"].dropped_replicas = {replica_};
  }

  // The names of the servers that must copy the shard.
  std::string plan_destinations(Lsn catalog_lsn = kDropLsn) const {
    std::string names;
    for (const auto& [name, replicas] : plan_dropped_shard_copies(servers_, catalog_lsn)) names += name;
    return names;
  }

  DroppedReplica replica_{
      .shard = kShard, .drop_lsn = kDropLsn, .replica_count = 2, .is_pinned = true, .is_complete = true};
  PageServerViews servers_;
};

TEST_F(DroppedShardsTest, ReplacesADeadOrDrainingHolderButAwaitsASilentOne) {
  EXPECT_EQ(plan_destinations(), "");
  servers_["a"].liveness = Liveness::kSilent;
  EXPECT_EQ(plan_destinations(), "");
  servers_["a"].liveness = Liveness::kDead;
  EXPECT_EQ(plan_destinations(), "c");
  servers_["a"].liveness = Liveness::kResponsive;
  servers_["a"].is_draining = true;
  servers_["c"].location = servers_["b"].location;
  EXPECT_EQ(plan_destinations(), "d");
  replica_.is_complete = false;
  servers_["d"].dropped_replicas = {replica_};
  EXPECT_EQ(plan_destinations(), "");
}

TEST_F(DroppedShardsTest, CopiesNothingThatIsUnneededOrNotYetDroppedEverywhere) {
  servers_["b"].dropped_replicas.clear();
  EXPECT_EQ(plan_destinations(), "b");
  EXPECT_EQ(plan_destinations(Lsn(kDropLsn.value - 1)), "");
  servers_["b"].replicas[kShard] = {};
  EXPECT_EQ(plan_destinations(), "");
  servers_["b"].replicas.clear();
  servers_["a"].dropped_replicas[0].is_pinned = false;
  EXPECT_EQ(plan_destinations(), "");
}

TEST_F(DroppedShardsTest, CountsOnlyCompleteCopies) {
  DroppedReplicasByServer replicas = {{"a", {replica_}}, {"b", {replica_}}};
  replicas["b"][0].is_pinned = false;
  EXPECT_EQ(count_under_replicated_dropped_shards(replicas, kDropLsn), 0);
  EXPECT_EQ(count_redundant_dropped_replicas({&replica_, 1}, replicas), 1);
  replicas["b"][0].is_complete = false;
  EXPECT_EQ(count_under_replicated_dropped_shards(replicas, kDropLsn), 1);
  EXPECT_EQ(count_redundant_dropped_replicas({&replica_, 1}, replicas), 0);
}

}  // namespace
}  // namespace sidedb
