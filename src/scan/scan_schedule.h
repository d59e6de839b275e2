// The keys that one scan has yet to request, and the replicas that it reads them from. See journal/shared-scans.md.
#pragma once

#include <map>

#include "catalog/shard_map.h"

namespace sidedb {

struct ScannedShard {
  const NodeName& get_server() const { return replicas[replica_index]; }

  std::vector<NodeName> replicas;  // Shard::replicas
  uint32_t replica_index = 0;      // the one that scans prefer
};

// A part of one shard.
struct UnreadRange {
  KeyRange range;
  std::shared_ptr<const ScannedShard> shard;
};

// All scans of a table prefer the same replica of a shard, and every page server is preferred for about equally many
// shards. Not thread-safe.
class ScanSchedule {
 public:
  // ranges are disjoint.
  ScanSchedule(const ShardMap& shards, const std::vector<KeyRange>& ranges);

  bool is_empty() const { return ranges_.empty(); }
  // Null if key is not unread.
  const UnreadRange* find_range(std::string_view key) const;
  // The unread parts of the disjoint ranges, each inside one shard, up to maximum_count of them.
  std::vector<KeyRange> list_unread_parts(std::span<const KeyRange> ranges, size_t maximum_count) const;
  // Removes and returns the longest unread prefix of range inside one shard. range.begin is unread.
  UnreadRange take_range(const KeyRange& range);
  // Makes a part of a result of take_range() unread again.
  void return_range(UnreadRange unread);

 private:
  std::map<std::string, UnreadRange, std::less<>> ranges_;  // by their first keys
};

}  // namespace sidedb
