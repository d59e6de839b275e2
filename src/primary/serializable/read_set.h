// The keys and key ranges that a SERIALIZABLE transaction has read from its snapshot, whether or not they had rows.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "primary/rows/write_set.h"

namespace sidedb {

// Belongs to the session's event loop. Its memory is bounded: beyond the bound, a map counts as read entirely.
class ReadSet {
 public:
  struct MapReads {
    MapStatePointer map;
    absl::btree_set<std::string> keys;
    absl::btree_map<std::string, std::string> ranges;  // disjoint; from KeyRange::begin to KeyRange::end
    bool is_entire_map = false;                        // keys and ranges are then empty
    uint64_t memory_bytes = 0;

    bool contains_key(std::string_view key) const;
    bool overlaps_writes(const WriteSet::VersionMap& writes) const;
  };

  explicit ReadSet(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void add_key(MapState& map, std::string_view key);
  void add_range(MapState& map, KeyRange range);

  std::span<const MapReads> get_maps() const { return maps_; }
  uint64_t get_memory_bytes() const { return memory_bytes_; }
  bool contains_key(MapId map, std::string_view key) const;
  bool overlaps_commit(const WriteSet& commit) const;
  // An upper bound of the number of lookups in overlaps_commit().
  size_t estimate_overlap_cost(const WriteSet& commit) const;

 private:
  const MapReads* find_map_reads(MapId map) const;
  // Null if a read of map need not be recorded.
  MapReads* find_or_add_map_reads(MapState& map);
  void set_memory_bytes(MapReads& reads, uint64_t memory_bytes);

  const uint64_t limit_bytes_;
  uint64_t memory_bytes_ = 0;
  std::vector<MapReads> maps_;
};

// kSerializationFailure, with cause as its detail.
Error make_dependency_error(std::string cause);

}  // namespace sidedb
