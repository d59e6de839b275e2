#include "log_client/configuration_change.h"

#include "common/election_number.h"
#include "common/log_configuration.h"

namespace sidedb {
namespace {

// An accepted loss of commits skips the forgotten terms, so the numbers of lost configurations are not used again.
uint64_t get_first_configuration_number(Term term) {
  constexpr int kChangeCountBits = 24;
  return get_election_number(term) << kChangeCountBits;
}

// The first change also records the nodes of the cluster file, which defines no quorum afterwards.
Members list_initial_members(const ClusterConfig& cluster, const LogConfiguration& configuration) {
  Members members;
  for (const NodeConfig& node : cluster.nodes) {
    if (!is_quorum_role(node.role)) continue;
    const auto member = std::make_shared<Member>(make_member(node));
    member->configuration_number = 1;
    member->log_index = configuration.find_index(node.name).value_or(0);
    members.emplace(node.name, member);
  }
  return members;
}

// A node neither votes nor stands for election in the configuration that adds it, or in the one before its removal.
Status check_transition(const Member& current, MemberState state) {
  if (current.state == MemberState::kRemoved) {
    return make_error(ErrorCode::kDuplicateObject, "{} was removed, and its name cannot be used again", current.name);
  }
  if (current.state != MemberState::kActive || state != MemberState::kRemoved) return Ok{};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} is active, and must be drained first", current.name);
}

Status check_voter_count(const LogConfiguration& configuration, bool was_voter, const Member& member) {
  const size_t current_count = configuration.count_voters();
  const size_t new_count = current_count - (was_voter ? 1 : 0) + (member.state == MemberState::kActive ? 1 : 0);
  if (std::min(current_count, new_count) >= kMinimumVoterCount && new_count <= kMaximumVoterCount) return Ok{};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the change of {} would leave {} voting log nodes, but online changes require {} to {}",
                    member.name, new_count, kMinimumVoterCount, kMaximumVoterCount);
}

// The primary itself may be draining: a standby can win an election before it learns of its drain.
Status check_other_candidate(const Members& members, const Member& member) {
  for (const auto& [name, other] : members) {
    if (name != member.name && other->role != Role::kLogNode && other->state == MemberState::kActive) return Ok{};
  }
  return Error{ErrorCode::kObjectNotInPrerequisiteState,
               fmt::format("{} is the only active node that can be elected primary", member.name), "",
               "Cancel the drain of the primary with \"sidedb node add\" first."};
}

// The record of the next configuration, in which member replaces its entry in members.
std::vector<CatalogChange> list_member_changes(const Catalog& catalog, const LogConfiguration& configuration,
                                               Members members, Member member) {
  member.configuration_number = std::max(configuration.number + 1, get_first_configuration_number(catalog.term));
  members[member.name] = std::make_shared<Member>(member);

  // After an accepted loss of commits, the catalog too may lack members that the log nodes have stored.
  std::vector<CatalogChange> changes;
  for (const auto& [name, entry] : members) {
    const auto logged = catalog.members->find(name);
    if (logged == catalog.members->end() || logged->second->configuration_number < entry->configuration_number) {
      changes.emplace_back(PutMember{*entry});
    }
  }
  return changes;
}

}  // namespace

Result<std::vector<CatalogChange>> plan_configuration_change(const ClusterConfig& cluster, const Catalog& catalog,
                                                             uint64_t installed_number, Member member) {
  Members members = cluster.members.list_quorum_members();
  const LogConfiguration configuration = get_log_configuration(cluster);
  if (std::max(configuration.number, get_configuration_number(*catalog.members)) > installed_number) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "no majority of the log nodes has stored the previous membership change yet");
  }
  if (members.empty()) members = list_initial_members(cluster, configuration);

  const MemberState state = member.state;
  bool was_active = false;
  if (const auto current = members.find(member.name); current != members.end()) {
    member = *current->second;
    if (member.state != state) SIDEDB_TRY(check_transition(member, state));
    if (member.state == state || state == MemberState::kJoining) return std::vector<CatalogChange>();
    was_active = std::exchange(member.state, state) == MemberState::kActive;
  } else if (state != MemberState::kJoining) {
    return make_error(ErrorCode::kUndefinedObject, "{} is not a member of the cluster", member.name);
  } else if (member.role == Role::kLogNode) {
    member.log_index = configuration.get_index_count();
  }
  if (member.role == Role::kLogNode) SIDEDB_TRY(check_voter_count(configuration, was_active, member));
  if (member.name == catalog.primary && state != MemberState::kActive) {
    return Error{ErrorCode::kObjectNotInPrerequisiteState, fmt::format("{} is the primary", member.name), "",
                 "Run \"sidedb primary switchover\" first."};
  }
  if (member.role != Role::kLogNode && was_active) SIDEDB_TRY(check_other_candidate(members, member));
  return list_member_changes(catalog, configuration, std::move(members), std::move(member));
}

std::vector<CatalogChange> plan_renumbering(const ClusterConfig& cluster, const Catalog& catalog, Term skipped_term) {
  Members members = cluster.members.list_quorum_members();
  const LogConfiguration configuration = get_log_configuration(cluster);
  if (configuration.number >= get_first_configuration_number(skipped_term)) return {};
  if (configuration.count_voters() < kMinimumVoterCount) return {};
  if (members.empty()) members = list_initial_members(cluster, configuration);
  Member member = *members.begin()->second;
  return list_member_changes(catalog, configuration, std::move(members), std::move(member));
}

}  // namespace sidedb
