#include "catalog/shard_map.h"

namespace sidedb {

const Shard& ShardMap::find_shard_for_key(std::string_view key) const { return *shards.find_by_key(key); }

const Shard* ShardMap::find_shard(ShardId id) const {
  const auto shard = shards.find_by_id(id);
  return shard == shards.end() ? nullptr : &*shard;
}

ShardRange ShardMap::find_overlapping_shards(const KeyRange& range) const {
  if (range.is_empty()) return {};
  const auto first = shards.find_by_key(range.begin);
  return {first, std::partition_point(first, shards.end(),
                                      [&](const Shard& shard) { return range.is_before_end(shard.range.begin); })};
}

size_t ShardMap::count_under_replicated_shards() const {
  return std::ranges::count_if(shards, [&](const Shard& shard) { return shard.replicas.size() < replica_count; });
}

}  // namespace sidedb
