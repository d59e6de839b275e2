#include "catalog/shard_map.h"

namespace sidedb {

bool Shard::has_replica(const NodeName& server) const { return std::ranges::count(replicas, server) > 0; }

bool Shard::has_joining_replica(const NodeName& server) const { return std::ranges::count(joining, server) > 0; }

const Shard& ShardMap::find_shard_for_key(std::string_view key) const {
  return *std::ranges::partition_point(shards, [&](const Shard& shard) { return !shard.range.is_before_end(key); });
}

const Shard* ShardMap::find_shard(ShardId id) const {
  const auto shard = std::ranges::find(shards, id, &Shard::id);
  return shard == shards.end() ? nullptr : &*shard;
}

std::span<const Shard> ShardMap::find_overlapping_shards(const KeyRange& range) const {
  if (range.is_empty()) return {};
  const Shard* first = &find_shard_for_key(range.begin);
  return {first, std::partition_point(first, shards.data() + shards.size(),
                                      [&](const Shard& shard) { return range.is_before_end(shard.range.begin); })};
}

size_t ShardMap::count_under_replicated_shards() const {
  return std::ranges::count_if(shards, [&](const Shard& shard) { return shard.replicas.size() < replica_count; });
}

}  // namespace sidedb
