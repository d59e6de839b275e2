#include "catalog/placement_changes.h"

#include <set>

#include "catalog/load_changes.h"
#include "catalog/placement_summary.h"
#include "common/cluster_config.h"

namespace sidedb {
namespace {

Result<std::pair<ShardMap*, const Shard*>> edit_shard(Catalog& catalog, MapId map_id, ShardId shard_id) {
  if (!catalog.find_map(map_id) || !catalog.find_map(map_id)->find_shard(shard_id)) {
    return make_error(ErrorCode::kPreconditionFailed, "map {} has no shard {}", map_id, shard_id);
  }
  ShardMap& map = edit_map(catalog, map_id);
  return std::pair(&map, map.find_shard(shard_id));
}

}  // namespace

ShardMap& edit_map(Catalog& catalog, MapId id) {
  const auto copy = std::make_shared<ShardMap>(*catalog.maps.at(id));
  catalog.maps[id] = copy;
  return *copy;
}

Status check_servers_are_not_removed(const Catalog& catalog, const std::vector<NodeName>& servers) {
  for (const NodeName& server : servers) {
    if (is_removed_member(*catalog.members, server)) {
      return make_error(ErrorCode::kSerializationFailure, "page server {} was removed concurrently", server);
    }
  }
  return Ok{};
}

Status apply_placement_change(Catalog& catalog, const SplitShard& change) {
  SIDEDB_ASSIGN(const auto location, edit_shard(catalog, change.map, change.shard));
  auto [map, shard] = location;
  std::vector<Shard> children(change.split_keys.size() + 1, *shard);
  for (size_t i = 0; i < children.size(); ++i) {
    children[i].id = allocate_shard_id(catalog);
    children[i].version = catalog.lsn;
    if (i > 0) children[i].range.begin = change.split_keys[i - 1];
    if (i < change.split_keys.size()) children[i].range.end = change.split_keys[i];
    if (children[i].range.is_empty() || (i > 0 && children[i].range.begin.empty())) {
      return make_error(ErrorCode::kInvalidParameterValue, "split_keys do not ascend inside shard {}", change.shard);
    }
  }
  map->shards.replace_shard(change.shard, children);
  return Ok{};
}

Status apply_placement_change(Catalog& catalog, const ChangeReplicas& change) {
  SIDEDB_ASSIGN(const auto location, edit_shard(catalog, change.map, change.shard));
  auto [map, shard] = location;
  if (shard->version != change.expected_version) {
    return make_error(ErrorCode::kPreconditionFailed, "shard {} has version {}, not {}", shard->id, shard->version,
                      change.expected_version);
  }
  SIDEDB_TRY(check_servers_are_not_removed(catalog, change.joining));
  std::set<NodeName> servers(change.replicas.begin(), change.replicas.end());
  servers.insert(change.joining.begin(), change.joining.end());
  if (servers.size() != change.replicas.size() + change.joining.size() ||
      std::ranges::find_first_of(change.replicas, shard->replicas) == change.replicas.end()) {
    return make_error(ErrorCode::kInvalidParameterValue, "shard {} would repeat a server or keep none of its replicas",
                      shard->id);
  }
  const bool is_ready = change.ready_lsn >= std::max(shard->version, map->last_publish_lsn);
  for (const NodeName& server : change.replicas) {
    if (!shard->has_replica(server) && !(shard->has_joining_replica(server) && is_ready)) {
      return make_error(ErrorCode::kPreconditionFailed, "{} is not known to hold all of shard {}", server, shard->id);
    }
  }
  const Shard changed{shard->id, shard->range, change.replicas, change.joining, catalog.lsn};
  map->shards.replace_shard(change.shard, {&changed, 1});
  map->placement_lsn = catalog.lsn;
  if (has_seals_by_shard(catalog)) return Ok{};
  for (auto& [id, load] : catalog.open_loads) {
    if (loads_table(load, map->table)) load.seal_lsn = {};
  }
  return Ok{};
}

Status apply_placement_change(Catalog& catalog, const PutMember& change) {
  const auto member = std::make_shared<Member>(change.member);
  if (is_quorum_role(member->role) != (member->configuration_number > 0)) {
    return make_error(ErrorCode::kProtocolViolation, "{} has an invalid configuration_number", member->name);
  }
  if (const auto entry = catalog.members->find(member->name); entry != catalog.members->end()) {
    const Member& existing = *entry->second;
    if (existing.state == MemberState::kRemoved && member->state != MemberState::kRemoved) {
      return make_error(ErrorCode::kDuplicateObject, "{} was removed, and its name cannot be used again",
                        existing.name);
    }
    if (std::tie(existing.role, existing.host, existing.port) != std::tie(member->role, member->host, member->port)) {
      return make_error(ErrorCode::kDuplicateObject, "{} has another role or address", existing.name);
    }
    if (existing.state == member->state && !is_quorum_role(member->role)) return Ok{};
  }
  if (member->state == MemberState::kRemoved && count_replicas_by_server(catalog).contains(member->name)) {
    return make_error(ErrorCode::kObjectInUse, "{} still holds replicas", member->name);
  }
  member->version = catalog.lsn;
  auto members = std::make_shared<Members>(*catalog.members);
  members->insert_or_assign(member->name, member);
  catalog.members = std::move(members);
  return Ok{};
}

}  // namespace sidedb
