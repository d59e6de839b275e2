#include "runtime/log_locations.h"

#include <map>
#include <mutex>

#include "common/serialization.h"

namespace sidedb {
namespace {

using LocationHashes = std::map<uint64_t, uint64_t>;  // by node index

std::mutex locations_mutex;
std::optional<LocationHashes> known_locations;

}  // namespace

void enable_log_locations() {
  const std::scoped_lock lock(locations_mutex);
  known_locations.emplace();
}

void record_log_location(size_t node_index, uint64_t location_hash) {
  const std::scoped_lock lock(locations_mutex);
  if (known_locations && location_hash != 0) (*known_locations)[node_index] = location_hash;
}

std::string encode_log_locations() {
  const std::scoped_lock lock(locations_mutex);
  return known_locations && !known_locations->empty() ? serialize(*known_locations) : std::string();
}

bool follows_other_log_nodes(std::string_view encoded_locations) {
  const Result<LocationHashes> locations = deserialize<LocationHashes>(encoded_locations);
  const std::scoped_lock lock(locations_mutex);
  if (!locations || !known_locations) return false;
  bool has_common_node = false;
  for (const auto& [node_index, location_hash] : *locations) {
    const auto known = known_locations->find(node_index);
    if (known == known_locations->end()) continue;
    if (known->second == location_hash) return false;
    has_common_node = true;
  }
  return has_common_node;
}

}  // namespace sidedb
