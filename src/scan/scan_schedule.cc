#include "scan/scan_schedule.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

namespace sidedb {
namespace {

// Assigns each shard to one of its replicas, so that the busiest server has as few as possible. Older shards are
// assigned first and moved only when necessary, so that a split changes few choices and caches stay useful.
class ReplicaAssignment {
 public:
  explicit ReplicaAssignment(const ShardList& shards) : shards_(shards), replica_indexes_(shards.size()) {
    for (const Shard& shard : shards) {
      for (const NodeName& server : shard.replicas) shards_by_server_.try_emplace(server);
    }
    shards_per_server_ = shards.size() / shards_by_server_.size();
    std::vector<size_t> order(shards.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t index) { return shards[index].id; });
    for (const size_t index : order) {
      for (std::set<std::string_view> visited_servers; !try_assign_shard(index, visited_servers);) ++shards_per_server_;
    }
  }

  uint32_t get_replica_index(size_t shard_index) const { return replica_indexes_[shard_index]; }

 private:
  // Searches for an augmenting path: a full server may pass one of its shards on to another replica.
  bool try_assign_shard(size_t index, std::set<std::string_view>& visited_servers) {
    const std::vector<NodeName>& replicas = shards_[index].replicas;
    for (uint32_t i = 0; i < replicas.size(); ++i) {
      std::vector<size_t>& assigned = shards_by_server_[replicas[i]];
      if (assigned.size() == shards_per_server_) continue;
      assigned.push_back(index);
      replica_indexes_[index] = i;
      return true;
    }
    for (uint32_t i = 0; i < replicas.size(); ++i) {
      if (!visited_servers.insert(replicas[i]).second) continue;
      for (size_t& other : shards_by_server_[replicas[i]] | std::views::reverse) {
        if (!try_assign_shard(other, visited_servers)) continue;
        other = index;
        replica_indexes_[index] = i;
        return true;
      }
    }
    return false;
  }

  const ShardList& shards_;
  std::vector<uint32_t> replica_indexes_;
  std::map<std::string_view, std::vector<size_t>> shards_by_server_;
  size_t shards_per_server_ = 0;
};

}  // namespace

ScanSchedule::ScanSchedule(const ShardMap& shards, const std::vector<KeyRange>& ranges) {
  const ReplicaAssignment assignment(shards.shards);
  std::map<size_t, std::shared_ptr<const ScannedShard>> scanned_shards;
  for (const KeyRange& range : ranges) {
    if (range.is_empty()) continue;
    const ShardRange overlapping_shards = shards.find_overlapping_shards(range);
    for (size_t index = overlapping_shards.begin() - shards.shards.begin(); const Shard& shard : overlapping_shards) {
      std::shared_ptr<const ScannedShard>& scanned = scanned_shards[index];
      const uint32_t replica_index = assignment.get_replica_index(index);
      if (!scanned) scanned = std::make_shared<const ScannedShard>(shard.replicas, replica_index);
      return_range({intersect_ranges(shard.range, range), scanned});
      ++index;
    }
  }
}

const UnreadRange* ScanSchedule::find_range(std::string_view key) const {
  const auto next = ranges_.upper_bound(key);
  return next != ranges_.begin() && std::prev(next)->second.range.contains(key) ? &std::prev(next)->second : nullptr;
}

std::vector<KeyRange> ScanSchedule::list_unread_parts(std::span<const KeyRange> ranges, size_t maximum_count) const {
  std::vector<KeyRange> parts;
  for (const KeyRange& range : ranges) {
    auto unread = ranges_.upper_bound(range.begin);
    if (unread != ranges_.begin()) --unread;
    for (; unread != ranges_.end() && range.is_before_end(unread->first) && parts.size() < maximum_count; ++unread) {
      if (unread->second.range.overlaps(range)) parts.push_back(intersect_ranges(unread->second.range, range));
    }
  }
  return parts;
}

UnreadRange ScanSchedule::take_range(const KeyRange& range) {
  const UnreadRange whole = std::move(ranges_.extract(std::prev(ranges_.upper_bound(range.begin))).mapped());
  UnreadRange taken{intersect_ranges(whole.range, range), whole.shard};
  if (whole.range.begin != taken.range.begin) return_range({{whole.range.begin, taken.range.begin}, whole.shard});
  if (whole.range.end != taken.range.end) return_range({{taken.range.end, whole.range.end}, whole.shard});
  return taken;
}

// Adjacent ranges are joined, since each boundary costs a request and cuts pages.
void ScanSchedule::return_range(UnreadRange unread) {
  auto next = ranges_.upper_bound(unread.range.begin);
  if (next != ranges_.end() && next->first == unread.range.end && next->second.shard == unread.shard) {
    unread.range.end = next->second.range.end;
    next = ranges_.erase(next);
  }
  UnreadRange* const previous = next == ranges_.begin() ? nullptr : &std::prev(next)->second;
  if (previous != nullptr && previous->range.end == unread.range.begin && previous->shard == unread.shard) {
    previous->range.end = std::move(unread.range.end);
  } else {
    ranges_.emplace_hint(next, unread.range.begin, unread);
  }
}

}  // namespace sidedb
