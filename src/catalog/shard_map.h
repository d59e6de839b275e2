// The division of one map into key ranges, and the page servers that hold each. Stored in catalog checkpoints.
#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

struct Shard {
  ShardId id;
  KeyRange range;
  std::vector<NodeName> replicas;  // hold the shard's data; never empty
  std::vector<NodeName> joining;   // copy it from a replica and apply the log, but do not count as copies
  Lsn version;                     // the record that created the shard or last changed its servers

  bool has_replica(const NodeName& server) const;
  bool has_joining_replica(const NodeName& server) const;
};

struct ShardMap {
  MapId table;                // the table that the map belongs to; equal to the map's id unless it is an index
  std::vector<Shard> shards;  // in key order, covering all keys
  uint32_t replica_count = 0;
  Lsn placement_lsn;     // the last record that changed a shard's servers
  Lsn last_publish_lsn;  // the last load published into the map

  const Shard& find_shard_for_key(std::string_view key) const;
  const Shard* find_shard(ShardId id) const;
  std::span<const Shard> find_overlapping_shards(const KeyRange& range) const;
  size_t count_under_replicated_shards() const;
};

}  // namespace sidedb
