// What the log says about a node that has been added, drained or removed.
// Stored in the log and in checkpoints: see common/serialization.h before changing it.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"

namespace sidedb {

// Primaries and standbys run the same code; a kStandby only lets a kPrimary try first when the cluster starts.
enum class Role : uint8_t { kPrimary, kStandby, kLogNode, kPageServer, kController, kGateway, kLoader, kScanWorker };

// The roles that take part in the log's consensus; see common/log_configuration.h.
constexpr bool is_quorum_role(Role role) {
  return role == Role::kPrimary || role == Role::kStandby || role == Role::kLogNode;
}

enum class MemberState : uint8_t {
  kActive,
  kDraining,  // gets no new shards or work
  kRemoved,   // final: the name is never used again
  kJoining,   // a log node or standby that does not vote or stand for election yet
};

struct Member {
  NodeName name;
  MemberState state = MemberState::kActive;
  Role role{};
  std::string host;
  uint16_t port = 0;
  std::string zone;
  std::string data_directory;
  std::vector<std::string> import_directories;
  std::map<std::string, uint64_t> settings;  // those that differ from the defaults, by name
  Lsn version;                               // the record that last changed the state
  uint64_t configuration_number = 0;         // quorum roles: the LogConfiguration that last changed the state
  uint32_t log_index = 0;                    // log nodes
};

using Members = std::map<NodeName, std::shared_ptr<const Member>>;

inline uint64_t get_configuration_number(const Members& members) {
  uint64_t number = 0;
  for (const auto& [name, member] : members) number = std::max(number, member->configuration_number);
  return number;
}

inline bool is_removed_member(const Members& members, const NodeName& name) {
  const auto member = members.find(name);
  return member != members.end() && member->second->state == MemberState::kRemoved;
}

}  // namespace sidedb
