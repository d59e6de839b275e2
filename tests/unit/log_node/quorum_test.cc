#include "log_client/quorum.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "entry_builder.h"
#include "log_client/cluster_identity.h"
#include "log_node/disk_validator.h"

namespace sidedb {
namespace {

constexpr std::nullopt_t kSilent = std::nullopt;

LogNodeState make_active(uint64_t term = 2, LogPosition flushed = {}, std::vector<uint64_t> incarnations = {}) {
  return {.term = Term(term),
          .is_recovering = false,
          .is_intact = true,
          .flushed = flushed,
          .incarnations = std::move(incarnations)};
}
LogNodeState make_restarted() { return {.term = Term(2), .is_intact = true}; }
LogNodeState make_empty() { return {}; }

LogConfiguration make_configuration(size_t voter_count) {
  return {.states = std::vector(voter_count, MemberState::kActive)};
}
Lsn compute_commit_of_voters(const LogNodeStates& states, Term term) {
  return compute_commit_lsn(make_configuration(states.size()), states, term);
}
bool may_voter_finish_recovery(const LogNodeStates& states, size_t node_index) {
  return may_finish_recovery(make_configuration(states.size()), states, node_index);
}

TEST(ComputeCommitLsn, CountsOnlyVotersWithoutALaterConfiguration) {
  LogConfiguration configuration = make_configuration(3);
  configuration.states.push_back(MemberState::kJoining);
  const LogNodeState current = make_active(2, make_position(2, 10));
  LogNodeState later = current;
  later.configuration_number = 1;
  EXPECT_EQ(compute_commit_lsn(configuration, {current, current, kSilent, kSilent}, Term(2)), Lsn(10));
  EXPECT_EQ(compute_commit_lsn(configuration, {current, kSilent, kSilent, current}, Term(2)), Lsn());
  EXPECT_EQ(compute_commit_lsn(configuration, {current, later, kSilent, kSilent}, Term(2)), Lsn());
}

TEST(ConfigurationInstallation, IgnoresTheReportOfANodeThatHasRestartedSince) {
  LogConfiguration configuration = make_configuration(4);
  configuration.number = 2;
  const auto make_state = [](uint64_t number, uint64_t first_incarnation, uint64_t term = 2) {
    LogNodeState state = make_active(term, {}, {first_incarnation});
    state.configuration_number = number;
    return state;
  };
  const LogNodeState stored = make_state(2, 1);
  EXPECT_TRUE(is_configuration_installed(configuration, {stored, stored, kSilent, stored}, Term(2)));
  EXPECT_FALSE(is_configuration_installed(configuration, {stored, make_state(1, 1), kSilent, stored}, Term(2)));
  EXPECT_FALSE(is_configuration_installed(configuration, {stored, make_state(2, 1, 1), kSilent, stored}, Term(2)));
  // Node 0 has lost its disk, and has recovered from nodes 1 and 2 before they had the configuration.
  EXPECT_FALSE(is_configuration_installed(configuration, {stored, make_state(2, 5), kSilent, stored}, Term(2)));
}

TEST(RecoveryOfOneOfFourVoters, NeedsThreePeers) {
  EXPECT_FALSE(may_voter_finish_recovery({make_empty(), make_active(), make_active(), kSilent}, 0));
  EXPECT_TRUE(may_voter_finish_recovery({make_empty(), make_active(), make_active(), make_active()}, 0));
}

TEST(ComputeCommitLsn, TakesThePositionOfAMajority) {
  const auto make_state = [](uint64_t lsn) { return make_active(2, make_position(2, lsn)); };
  EXPECT_EQ(compute_commit_of_voters({make_state(10)}, Term(2)), Lsn(10));
  EXPECT_EQ(compute_commit_of_voters({make_state(10), kSilent, kSilent}, Term(2)), Lsn());
  EXPECT_EQ(compute_commit_of_voters({make_state(10), make_state(30), make_state(20)}, Term(2)), Lsn(20));
  EXPECT_EQ(
      compute_commit_of_voters({make_state(50), make_state(40), kSilent, make_state(20), make_state(10)}, Term(2)),
      Lsn(20));
}

TEST(ComputeCommitLsn, CountsOnlyEntriesOfTheNodesCurrentTerm) {
  const LogNodeState old_entries = make_active(3, make_position(2, 10));
  EXPECT_EQ(compute_commit_of_voters({old_entries, old_entries, old_entries}, Term(3)), Lsn());
  EXPECT_EQ(compute_commit_of_voters({old_entries, old_entries, old_entries}, Term(2)), Lsn());
}

TEST(ComputeCommitLsn, IgnoresARecoveringNode) {
  LogNodeState recovering = make_active(2, make_position(2, 10));
  recovering.is_recovering = true;
  EXPECT_EQ(compute_commit_of_voters({recovering, make_active(2, make_position(2, 10)), kSilent}, Term(2)), Lsn());
}

// Node 0 acknowledges, loses its disk, and is rebuilt before node 1 receives the entry.
TEST(ComputeCommitLsn, IgnoresAnAcknowledgmentOfAnEarlierIncarnation) {
  const LogPosition flushed = make_position(2, 10);
  const LogNodeState early = make_active(2, flushed, {1, 1, 1});
  EXPECT_EQ(compute_commit_of_voters({early, early, kSilent}, Term(2)), Lsn(10));
  EXPECT_EQ(compute_commit_of_voters({early, make_active(2, flushed, {2, 1, 1}), kSilent}, Term(2)), Lsn());
}

TEST(MayFinishRecovery, BootstrapsOnlyIfAllNodesRespondWithoutATerm) {
  EXPECT_TRUE(may_voter_finish_recovery({make_empty()}, 0));
  EXPECT_TRUE(may_voter_finish_recovery({make_empty(), make_empty(), make_active(0)}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({make_empty(), make_empty(), kSilent}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({make_empty(), make_empty(), make_active()}, 0));
}

TEST(MayFinishRecovery, RebuildsAnEmptyNodeFromEnoughPeers) {
  EXPECT_TRUE(may_voter_finish_recovery({make_empty(), make_active(), make_restarted()}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({make_empty(), make_active(), kSilent}, 0));
  EXPECT_TRUE(may_voter_finish_recovery({make_empty(), make_active(), make_active(), make_active(), kSilent}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({make_empty(), make_active(), make_active(), make_restarted(), kSilent}, 0));
}

TEST(MayFinishRecovery, TrustsADiskWithoutAllPeersOnlyIfItIsProven) {
  LogNodeState proven = make_restarted();
  proven.is_proven = true;
  EXPECT_TRUE(may_voter_finish_recovery({make_restarted(), make_restarted(), make_empty()}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({make_restarted(), make_active(), kSilent}, 0));
  EXPECT_TRUE(may_voter_finish_recovery({proven, make_restarted(), kSilent}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({proven, make_empty(), kSilent}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({proven, kSilent, kSilent}, 0));
}

TEST(MayFinishRecovery, ResolvesAnUncertainTailOnlyWithPeers) {
  LogNodeState uncertain = make_restarted();
  uncertain.has_uncertain_tail = true;
  EXPECT_TRUE(may_voter_finish_recovery({uncertain, uncertain, uncertain}, 0));
  EXPECT_FALSE(may_voter_finish_recovery({uncertain}, 0));
  EXPECT_TRUE(may_voter_finish_recovery({make_restarted()}, 0));
}

TEST(RemoveForeignStates, KeepsTheDirectoriesThatMayBelongToTheCluster) {
  const auto make_member = [](uint64_t cluster_id) {
    LogNodeState state = make_restarted();
    state.cluster_id = ClusterId(cluster_id);
    return state;
  };
  const LogNodeState format_1 = make_restarted();
  const uint64_t upgraded_id = kUpgradedClusterFlag + 5;
  // Returns the id, and which states remain.
  const auto filter_states = [](LogNodeStates states) {
    std::pair result(remove_foreign_states(states, get_stored_identity(*states[0])).value, std::string());
    for (const auto& state : states) result.second += state ? 'y' : 'n';
    return result;
  };
  using testing::Pair;
  EXPECT_THAT(filter_states({make_member(1), make_member(2), make_member(2)}), Pair(1, "ynn"));
  EXPECT_THAT(filter_states({make_member(1), make_empty(), format_1}), Pair(1, "yyn"));
  EXPECT_THAT(filter_states({make_empty(), make_member(1), make_member(2), make_member(2), kSilent}), Pair(2, "ynyyn"));
  EXPECT_THAT(filter_states({format_1, make_member(1), make_member(1)}), Pair(0, "ynn"));
  EXPECT_THAT(filter_states({format_1, make_member(upgraded_id), format_1}), Pair(upgraded_id, "yyy"));
  EXPECT_THAT(filter_states({make_empty(), format_1, format_1}), Pair(0, "yyy"));
}

TEST(HasRollbackEvidence, ComparesIncarnationsAndAcknowledgments) {
  const LogNodeState initial = make_active(2, make_position(2, 10), {5, 1, 1});
  LogNodeState observer = make_active(2, {}, {5, 9, 9});
  observer.acknowledgments = {Term(2), {Lsn(10), Lsn(99), Lsn(99)}};
  EXPECT_FALSE(has_rollback_evidence(initial, 0, observer));
  observer.acknowledgments.flush_lsns[0] = Lsn(11);
  EXPECT_TRUE(has_rollback_evidence(initial, 0, observer));
  observer.acknowledgments = {Term(3), {Lsn(5)}};
  EXPECT_TRUE(has_rollback_evidence(initial, 0, observer));
  EXPECT_TRUE(has_rollback_evidence(initial, 0, make_active(2, {}, {6, 1, 1})));
}

TEST(HasRollbackEvidence, IgnoresAnAcknowledgmentFromBeforeTheLastRebuild) {
  LogNodeState initial = make_active(2, make_position(2, 10), {5, 1, 1});
  initial.rebuilt_incarnation = 5;
  LogNodeState observer = make_active(2, {}, {5, 1, 1});
  observer.acknowledgments = {Term(2), {Lsn(11)}, {4}};
  EXPECT_FALSE(has_rollback_evidence(initial, 0, observer));
  observer.acknowledgments.incarnations[0] = 5;
  EXPECT_TRUE(has_rollback_evidence(initial, 0, observer));
}

}  // namespace
}  // namespace sidedb
