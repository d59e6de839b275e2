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
  explicit ReplicaAssignment(std::span<const Shard> shards) : shards_(shards), replica_indexes_(shards.size()) {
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

  uint32_t get_replica_index(const Shard& shard) const { return replica_indexes_[&shard - shards_.data()]; }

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

  std::span<const Shard> shards_;
  std::vector<uint32_t> replica_indexes_;
  std::map<std::string_view, std::vector<size_t>> shards_by_server_;
  size_t shards_per_server_ = 0;
};

}  // namespace

ScanSchedule::ScanSchedule(const ShardMap& shards, const KeyRange& range, uint64_t first_server)
    : next_server_(first_server) {
  if (range.is_empty()) return;
  const ReplicaAssignment assignment(shards.shards);
  std::map<std::string_view, size_t> server_indexes;
  for (const Shard& shard : shards.find_overlapping_shards(range)) {
    const uint32_t replica_index = assignment.get_replica_index(shard);
    const auto [entry, is_new] = server_indexes.try_emplace(shard.replicas[replica_index], servers_.size());
    if (is_new) servers_.emplace_back();
    servers_[entry->second].ranges.push_back({intersect_ranges(shard.range, range), replica_index, entry->second});
    ++unfinished_range_count_;
  }
  next_server_ %= servers_.size();
}

std::optional<ScheduledRange> ScanSchedule::take_range() {
  for (size_t i = 0; i < servers_.size(); ++i) {
    Server& server = servers_[next_server_++ % servers_.size()];
    if (server.ranges.empty()) continue;
    ScheduledRange scheduled = std::move(server.ranges.front());
    server.ranges.pop_front();
    scheduled.is_first = !std::exchange(server.is_started, true);
    scheduled.dictionaries = server.dictionaries;
    return scheduled;
  }
  return std::nullopt;
}

void ScanSchedule::return_range(ScheduledRange scheduled, std::string resume_key, std::string_view shared_key) {
  Server& server = servers_[scheduled.server_index];
  server.dictionaries = std::exchange(scheduled.dictionaries, {});
  if (resume_key.empty()) {
    --unfinished_range_count_;
  } else {
    scheduled.range.begin = std::move(resume_key);
    server.ranges.push_front(std::move(scheduled));
  }
  if (!shared_key.empty()) rotate_ranges(server.ranges, shared_key);
}

void ScanSchedule::rotate_ranges(std::deque<ScheduledRange>& ranges, std::string_view first_key) {
  const auto first =
      std::ranges::find_if(ranges, [&](const ScheduledRange& other) { return other.range.contains(first_key); });
  if (first == ranges.end()) return;
  std::ranges::rotate(ranges, first);
  if (ranges.front().range.begin == first_key) return;
  ranges.push_back(ranges.front());
  ranges.back().range.end = ranges.front().range.begin = first_key;
  ++unfinished_range_count_;
}

}  // namespace sidedb
