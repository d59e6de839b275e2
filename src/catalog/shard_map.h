// The division of one map into key ranges, and the page servers that hold each. Stored in catalog checkpoints.
#pragma once

#include "catalog/shard_list.h"

namespace sidedb {

struct ShardMap {
  MapId table;       // the table that the map belongs to; equal to the map's id unless it is an index
  ShardList shards;  // in key order, covering all keys
  uint32_t replica_count = 0;
  Lsn placement_lsn;     // the last record that changed a shard's servers
  Lsn last_publish_lsn;  // the last load published into the map
  // The end of the map that it replaced, under its table's id or name, and whose versions and tombstones it lacks.
  Lsn rewrite_lsn;

  const Shard& find_shard_for_key(std::string_view key) const;
  const Shard* find_shard(ShardId id) const;
  ShardRange find_overlapping_shards(const KeyRange& range) const;
  size_t count_under_replicated_shards() const;
};

}  // namespace sidedb
