#include "controller/load_splits.h"

namespace sidedb {
namespace {

constexpr uint64_t kSpreadPartsPerServer = 4;

const ReplicaReport* find_report(const PageServerViews& servers, const Shard& shard) {
  for (const NodeName& server : shard.replicas) {
    const auto view = servers.find(server);
    if (view == servers.end()) continue;
    if (const ReplicaReport* report = view->second.find_complete_report(shard.id)) return report;
  }
  return nullptr;
}

uint64_t get_shard_bytes(const PageServerViews& servers, const Shard& shard) {
  const ReplicaReport* report = find_report(servers, shard);
  return report != nullptr ? report->size_bytes : 0;
}

std::span<const std::string> find_samples(const PrepareShards& request, const Shard& shard) {
  const auto first_sample = std::ranges::lower_bound(request.sample_keys, shard.range.begin);
  return {first_sample, std::partition_point(first_sample, request.sample_keys.end(),
                                             [&](const auto& key) { return shard.range.is_before_end(key); })};
}

// Beyond kMaximumKeysPerSplit keys it returns evenly spaced ones, and the next round divides the children.
std::vector<std::string> choose_split_keys(const Shard& shard, std::span<const std::string> samples, size_t part_count,
                                           bool cuts_at_first_sample) {
  std::vector<std::string> keys;
  const size_t stride = (part_count + kMaximumKeysPerSplit - 1) / kMaximumKeysPerSplit;
  for (size_t part = cuts_at_first_sample ? 0 : stride; part < part_count; part += stride) {
    const std::string& key = samples[part * samples.size() / part_count];
    if (key > (keys.empty() ? shard.range.begin : keys.back())) keys.push_back(key);
  }
  return keys;
}

}  // namespace

std::vector<CatalogChange> plan_load_splits(const PlacementInput& input, const PrepareShards& request,
                                            SplitStage stage) {
  const ShardMap* map = input.catalog.find_map(request.map);
  if (!map || request.sample_keys.empty()) return {};
  uint64_t map_bytes = request.added_bytes;
  for (const Shard& shard : map->shards) map_bytes += get_shard_bytes(input.servers, shard);
  const uint64_t target_bytes = input.compute_target_shard_bytes(map_bytes);
  uint64_t part_bytes = target_bytes;
  if (stage == SplitStage::kBeforeSpreading && !input.servers.empty()) {
    part_bytes = std::max(part_bytes, request.added_bytes / (kSpreadPartsPerServer * input.servers.size()));
  }

  std::vector<CatalogChange> changes;
  for (const Shard& shard : map->shards) {
    const std::span<const std::string> samples = find_samples(request, shard);
    const uint64_t added_bytes = request.added_bytes / request.sample_keys.size() * samples.size();
    const size_t part_count = std::min((added_bytes + part_bytes / 2) / part_bytes, samples.size());
    // A filled shard is also cut at the first sample if the load extends it, which then goes to new, empty shards.
    const ReplicaReport* report = find_report(input.servers, shard);
    const bool is_extended = report != nullptr && report->size_bytes >= target_bytes / 2 && !samples.empty() &&
                             samples.front() > report->middle_key;
    std::vector<std::string> keys = choose_split_keys(shard, samples, part_count, is_extended);
    if (!keys.empty()) changes.emplace_back(SplitShard{request.map, shard.id, std::move(keys)});
  }
  return changes;
}

bool is_spreading_shards(const PlacementInput& input, const PrepareShards& request) {
  const ShardMap* map = input.catalog.find_map(request.map);
  return map != nullptr && std::ranges::any_of(map->shards, [&](const Shard& shard) {
           return !shard.joining.empty() && !find_samples(request, shard).empty() &&
                  get_shard_bytes(input.servers, shard) < input.settings.minimum_shard_bytes;
         });
}

}  // namespace sidedb
