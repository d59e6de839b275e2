#include "scan/scan_schedule.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

namespace sidedb {
namespace {

// The other replica of a shard has not cached it, so a shard is taken only from a server that is clearly slow.
constexpr Duration kMinimumSlowLatency = 50ms;
constexpr int kSlowLatencyFactor = 2;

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

Status ServerScan::remove_keys(const std::string& begin_key, const std::string& resume_key) {
  const auto found =
      std::ranges::find_if(ranges, [&](const UnreadRange& other) { return other.range.contains(begin_key); });
  if (found == ranges.end() ||
      (!resume_key.empty() && (resume_key <= begin_key || !found->range.contains(resume_key)))) {
    return make_error(ErrorCode::kProtocolViolation, "the batch from key {:?} to {:?} was not requested", begin_key,
                      resume_key);
  }
  std::ranges::rotate(ranges, found);
  if (const UnreadRange& first = ranges.front(); first.range.begin != begin_key) {
    ranges.push_back({{first.range.begin, begin_key}, first.replica_index, first.shard_index});
  }
  ranges.front().range.begin = resume_key;
  if (resume_key.empty()) ranges.pop_front();
  return Ok{};
}

ScanSchedule::ScanSchedule(const ShardMap& shards, const std::vector<KeyRange>& ranges, uint64_t first_server) {
  const ReplicaAssignment assignment(shards.shards);
  std::map<std::string_view, size_t> server_indexes;
  for (const KeyRange& range : ranges) {
    if (range.is_empty()) continue;
    const ShardRange scanned_shards = shards.find_overlapping_shards(range);
    for (size_t index = scanned_shards.begin() - shards.shards.begin(); const Shard& shard : scanned_shards) {
      const uint32_t replica_index = assignment.get_replica_index(index++);
      const auto [entry, is_new] = server_indexes.try_emplace(shard.replicas[replica_index], idle_servers_.size());
      if (is_new) idle_servers_.push_back({.name = shard.replicas[replica_index]});
      const auto shard_index = static_cast<uint32_t>(replicas_by_shard_.size());
      replicas_by_shard_.push_back(shard.replicas);
      idle_servers_[entry->second].ranges.push_back({intersect_ranges(shard.range, range), replica_index, shard_index});
    }
  }
  if (!idle_servers_.empty())
    std::ranges::rotate(idle_servers_, idle_servers_.begin() + first_server % idle_servers_.size());
}

std::optional<ServerScan> ScanSchedule::take_server() {
  if (idle_servers_.empty()) return std::nullopt;
  ServerScan server = std::move(idle_servers_.front());
  idle_servers_.pop_front();
  ++taken_server_count_;
  return server;
}

void ScanSchedule::return_server(ServerScan server) {
  --taken_server_count_;
  if (server.ranges.empty()) {
    finished_servers_[server.name] = server.get_mean_latency();
    return;
  }
  if (server.get_mean_latency() >= kMinimumSlowLatency) reassign_ranges(server);
  idle_servers_.push_back(std::move(server));
}

// The server keeps the shard that it is reading, and gives away those that it would read last.
void ScanSchedule::reassign_ranges(ServerScan& server) {
  for (size_t i = server.ranges.size() - 1; i > 0 && !finished_servers_.empty(); --i) {
    UnreadRange& range = server.ranges[i];
    if (range.shard_index == server.ranges.front().shard_index) continue;
    const std::vector<NodeName>& replicas = replicas_by_shard_[range.shard_index];
    const auto replica = std::ranges::find_if(replicas, [&](const NodeName& name) {
      const auto finished = finished_servers_.find(name);
      return finished != finished_servers_.end() && finished->second * kSlowLatencyFactor < server.get_mean_latency();
    });
    if (replica == replicas.end()) continue;
    finished_servers_.erase(*replica);
    range.replica_index = replica - replicas.begin();
    idle_servers_.push_back({.ranges = {std::move(range)}, .name = *replica});
    server.ranges.erase(server.ranges.begin() + i);
  }
}

}  // namespace sidedb
