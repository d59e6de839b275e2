// What the log says about a page server, loader or scan worker that has been added, drained or removed.
// Stored in the log and in checkpoints: see common/serialization.h before changing it.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"

namespace sidedb {

// Primaries and standbys run the same code; a kStandby only lets a kPrimary try first when the cluster starts.
enum class Role : uint8_t { kPrimary, kStandby, kLogNode, kPageServer, kController, kGateway, kLoader, kScanWorker };

enum class MemberState : uint8_t {
  kActive,
  kDraining,  // gets no new shards or work
  kRemoved,   // final: the name is never used again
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
};

using Members = std::map<NodeName, std::shared_ptr<const Member>>;

inline bool is_removed_member(const Members& members, const NodeName& name) {
  const auto member = members.find(name);
  return member != members.end() && member->second->state == MemberState::kRemoved;
}

}  // namespace sidedb
