#include "primary/serializable/read_set.h"

namespace sidedb {
namespace {

constexpr uint64_t kKeyOverheadBytes = 48;

uint64_t measure_range(std::string_view begin, std::string_view end) {
  return 2 * kKeyOverheadBytes + begin.size() + end.size();
}

}  // namespace

bool ReadSet::MapReads::contains_key(std::string_view key) const {
  if (is_entire_map || keys.contains(key)) return true;
  const auto next = ranges.upper_bound(key);
  if (next == ranges.begin()) return false;
  const std::string& end = std::prev(next)->second;
  return end.empty() || key < end;
}

bool ReadSet::MapReads::overlaps_writes(const WriteSet::VersionMap& writes) const {
  if (is_entire_map || writes.size() <= keys.size() + ranges.size()) {
    return std::ranges::any_of(writes, [&](const auto& write) { return contains_key(write.first); });
  }
  const auto has_write = [&](const auto& range) {
    const auto first = writes.lower_bound(range.first);
    return first != writes.end() && (range.second.empty() || first->first < range.second);
  };
  return std::ranges::any_of(keys, [&](const std::string& key) { return writes.contains(key); }) ||
         std::ranges::any_of(ranges, has_write);
}

void ReadSet::add_key(MapState& map, std::string_view key) {
  MapReads* const reads = find_or_add_map_reads(map);
  if (reads != nullptr && reads->keys.emplace(key).second) {
    set_memory_bytes(*reads, reads->memory_bytes + kKeyOverheadBytes + key.size());
  }
}

void ReadSet::add_range(MapState& map, KeyRange range) {
  MapReads* const reads = range.is_empty() ? nullptr : find_or_add_map_reads(map);
  if (reads == nullptr) return;
  const auto reaches = [](const std::string& end, const std::string& key) { return end.empty() || key <= end; };
  uint64_t memory_bytes = reads->memory_bytes;
  auto other = reads->ranges.upper_bound(range.begin);
  if (other != reads->ranges.begin() && reaches(std::prev(other)->second, range.begin)) --other;
  // Absorbs the ranges that overlap or adjoin range.
  for (; other != reads->ranges.end() && reaches(range.end, other->first); other = reads->ranges.erase(other)) {
    range.begin = std::min(range.begin, other->first);
    if (!range.end.empty() && reaches(other->second, range.end)) range.end = other->second;
    memory_bytes -= measure_range(other->first, other->second);
  }
  memory_bytes += measure_range(range.begin, range.end);
  reads->ranges.emplace(std::move(range.begin), std::move(range.end));
  set_memory_bytes(*reads, memory_bytes);
}

bool ReadSet::contains_key(MapId map, std::string_view key) const {
  const MapReads* reads = find_map_reads(map);
  return reads != nullptr && reads->contains_key(key);
}

bool ReadSet::overlaps_commit(const WriteSet& commit) const {
  return std::ranges::any_of(commit.get_maps(), [&](const WriteSet::MapWrites& writes) {
    const MapReads* reads = find_map_reads(writes.map->get_id());
    return reads != nullptr && reads->overlaps_writes(writes.versions);
  });
}

size_t ReadSet::estimate_overlap_cost(const WriteSet& commit) const {
  size_t lookup_count = commit.get_maps().size();
  for (const auto& [map, versions] : commit.get_maps()) {
    const MapReads* reads = find_map_reads(map->get_id());
    if (reads != nullptr) lookup_count += std::min(versions.size(), reads->keys.size() + reads->ranges.size());
  }
  return lookup_count;
}

const ReadSet::MapReads* ReadSet::find_map_reads(MapId map) const {
  const auto found = std::ranges::find(maps_, map, [](const MapReads& reads) { return reads.map->get_id(); });
  return found == maps_.end() ? nullptr : &*found;
}

ReadSet::MapReads* ReadSet::find_or_add_map_reads(MapState& map) {
  if (map.is_private()) return nullptr;
  const MapReads* found = find_map_reads(map.get_id());
  MapReads& reads = found == nullptr ? maps_.emplace_back(map.shared_from_this()) : maps_[found - maps_.data()];
  return reads.is_entire_map ? nullptr : &reads;
}

void ReadSet::set_memory_bytes(MapReads& reads, uint64_t memory_bytes) {
  memory_bytes_ += memory_bytes - std::exchange(reads.memory_bytes, memory_bytes);
  if (memory_bytes_ <= limit_bytes_) return;
  MapReads& largest = *std::ranges::max_element(maps_, {}, &MapReads::memory_bytes);
  memory_bytes_ -= largest.memory_bytes;
  largest = {.map = largest.map, .is_entire_map = true};
}

Error make_dependency_error(std::string cause) {
  return {ErrorCode::kSerializationFailure,
          "could not serialize access due to read/write dependencies among transactions", std::move(cause),
          "The transaction might succeed if retried."};
}

}  // namespace sidedb
