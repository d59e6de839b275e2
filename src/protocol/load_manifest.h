// The list of a load's segments. Stored on page servers: see common/serialization.h before changing it.
#pragma once

#include <vector>

#include "common/ids.h"
#include "common/key_range.h"
#include "common/serialization.h"

namespace sidedb {

// Unique within a load, even across retries and loaders that were presumed dead.
struct ObjectName {
  uint32_t task = 0;
  uint32_t attempt = 0;
  uint32_t sequence = 0;

  auto operator<=>(const ObjectName&) const = default;
};

// One segment file, whose versions have no stamps.
struct LoadObject {
  ObjectName name;
  MapId map;
  KeyRange range;  // from its first key to just after its last; it may span several shards
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;          // see extend_object_checksum()
  std::vector<NodeName> holders;  // page servers that acknowledged its upload
  uint64_t footer_hash = 0;       // see SegmentSummary; zero if an earlier release stored it
};

// Objects are uploaded in parts of this size, except for the last.
constexpr size_t kUploadPartBytes = size_t{256} << 10;

// The checksum of an object is zero, extended by each of its parts in order.
inline uint64_t extend_object_checksum(uint64_t checksum, std::string_view part) {
  return compute_checksum(part, checksum);
}

struct LoadManifest {
  LoadId load;
  std::vector<LoadObject> objects;  // sorted by map and key; the ranges of one map are disjoint
};

inline uint64_t compute_manifest_hash(const LoadManifest& manifest) { return compute_checksum(serialize(manifest)); }

}  // namespace sidedb
