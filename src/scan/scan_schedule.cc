#include "scan/scan_schedule.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace sidedb {
namespace {

// Per shard, the replica whose server has the fewest shards so far. Older shards choose first, so that a split changes
// few choices and the servers' caches stay useful.
std::vector<uint32_t> choose_replicas(std::span<const Shard> shards) {
  std::vector<size_t> order(shards.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return shards[index].id; });
  std::map<std::string_view, size_t> shard_counts;
  std::vector<uint32_t> replica_indexes(shards.size());
  for (const size_t index : order) {
    const std::vector<NodeName>& replicas = shards[index].replicas;
    const auto chosen = std::ranges::min_element(replicas, {}, [&](const auto& name) { return shard_counts[name]; });
    ++shard_counts[*chosen];
    replica_indexes[index] = chosen - replicas.begin();
  }
  return replica_indexes;
}

}  // namespace

ScanSchedule::ScanSchedule(const ShardMap& shards, const KeyRange& range, uint64_t first_server)
    : next_server_(first_server) {
  if (range.is_empty()) return;
  const std::vector<uint32_t> replica_indexes = choose_replicas(shards.shards);
  std::map<std::string_view, size_t> server_indexes;
  for (const Shard& shard : shards.find_overlapping_shards(range)) {
    const uint32_t replica_index = replica_indexes[&shard - shards.shards.data()];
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
