#include "bulk_load/driver/load_plan.h"

#include <cmath>

#include "bulk_load/memory_budget.h"

namespace sidedb {
namespace {

struct TaskSizes {
  uint64_t minimum_bytes;
  uint64_t efficient_bytes;  // at this size a task's fixed costs no longer matter
};
constexpr TaskSizes kSplitSizes{uint64_t{1} << 20, uint64_t{8} << 20};
// The smallest yields a segment of about 5 MiB, which is many times the size of its dictionaries.
constexpr TaskSizes kPartitionSizes{uint64_t{24} << 20, uint64_t{48} << 20};
// With fewer, the threads of a large load fetch, compute and upload in step, and a slow machine prolongs each phase.
constexpr uint64_t kTasksPerThread = 8;
// Every loader of a load fetches from every other, so their number is limited to give each pair this much input.
constexpr double kInputBytesPerLoaderPair = 1 << 20;
// The shuffle has a block for each split and partition, whose fixed cost is that of a few rows. A map with more blocks
// than this gets so few partitions that its average block has this size, which keeps their number linear in the input.
constexpr uint64_t kMaximumSmallBlockCount = 100'000;
constexpr uint64_t kMinimumBlockBytes = 8 << 10;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

std::vector<std::string> choose_boundaries(const ShardMap& map, std::span<const SampledKey> sorted_keys,
                                           uint64_t partition_bytes) {
  std::vector<std::string> boundaries;
  if (sorted_keys.empty()) return boundaries;
  for (const Shard& shard : map.shards) {
    if (!shard.range.begin.empty()) boundaries.push_back(shard.range.begin);
    const auto shard_end = std::ranges::partition_point(
        sorted_keys, [&](const SampledKey& sample) { return shard.range.is_before_end(sample.key); });
    const std::span shard_keys(sorted_keys.begin(), shard_end);
    sorted_keys = sorted_keys.subspan(shard_keys.size());
    const uint64_t part_count = divide_rounding_up(sum_represented_bytes(shard_keys), partition_bytes);
    std::ranges::move(choose_quantile_keys(shard_keys, part_count), std::back_inserter(boundaries));
  }
  boundaries.erase(std::ranges::unique(boundaries).begin(), boundaries.end());
  return boundaries;
}

// Assumes that a split has entries in all partitions between those of its first and last sampled keys.
uint64_t estimate_block_count(std::span<const std::string> boundaries, std::span<const SampledKey> sorted_keys) {
  std::map<uint32_t, size_t> last_partitions;  // by split
  uint64_t block_count = 0;
  size_t partition = 0;
  for (const SampledKey& sample : sorted_keys) {
    while (partition < boundaries.size() && boundaries[partition] <= sample.key) ++partition;
    const auto [last, is_new] = last_partitions.try_emplace(sample.split, partition);
    block_count += is_new + partition - std::exchange(last->second, partition);
  }
  return block_count;
}

// Returns whether it has removed boundaries.
bool coalesce_partitions(std::vector<std::string>& boundaries, std::span<const SampledKey> sorted_keys,
                         uint64_t minimum_count) {
  const uint64_t block_count = estimate_block_count(boundaries, sorted_keys);
  if (block_count <= kMaximumSmallBlockCount) return false;
  const uint64_t block_bytes = sum_represented_bytes(sorted_keys) / block_count;
  const uint64_t part_count = std::max(minimum_count, boundaries.size() * block_bytes / kMinimumBlockBytes);
  // A smaller reduction would not pay for the spilling of the sorts.
  if (part_count * 2 > boundaries.size()) return false;
  std::vector<std::string> kept_boundaries;
  for (const std::string& key : choose_quantile_keys(sorted_keys, part_count)) {
    const auto boundary = std::ranges::lower_bound(boundaries, key);
    if (boundary != boundaries.end() && (kept_boundaries.empty() || kept_boundaries.back() != *boundary))
      kept_boundaries.push_back(*boundary);
  }
  boundaries = std::move(kept_boundaries);
  return true;
}

}  // namespace

std::optional<size_t> LoadPlan::find_split_home(size_t split_index) const {
  // The driver keeps a split's result until those of the preceding splits have arrived.
  constexpr uint64_t kMaximumConsecutiveSplits = 24;
  if (shuffle_encoding == ShuffleEncoding::kPlain || loader_count == 0) return std::nullopt;
  const uint64_t group_count =
      divide_rounding_up(splits.size(), loader_count * kMaximumConsecutiveSplits) * loader_count;
  return split_index * group_count / splits.size() % loader_count;
}

std::vector<MapId> LoadPlan::list_tables() const {
  std::vector<MapId> ids;
  ids.reserve(tables.size());
  for (const PlannedTable& planned : tables) ids.push_back(planned.table->id);
  return ids;
}

uint64_t choose_task_sizes(LoadPlan& plan, std::span<const NodeConfig* const> loaders, const LoadOptions& options) {
  uint64_t input_bytes = 0;
  for (const PlannedTable& table : plan.tables) input_bytes += table.input_bytes;
  const auto useful_count = static_cast<size_t>(std::sqrt(static_cast<double>(input_bytes) / kInputBytesPerLoaderPair));
  plan.loader_count = std::min(useful_count + 1, loaders.size());

  const Settings& settings = (*std::ranges::min_element(loaders, {}, [](const NodeConfig* loader) {
                               return MemoryBudget(loader->settings).task_bytes;
                             }))->settings;
  const MemoryBudget budget(settings);
  // Compression pays only for bytes that cross a network. A loader also compresses what it spills.
  if (std::ranges::all_of(loaders, [&](const NodeConfig* loader) { return loader->host == loaders[0]->host; })) {
    plan.shuffle_encoding = ShuffleEncoding::kPlain;
  }
  plan.thread_count = plan.loader_count * std::max<uint64_t>(settings.thread_count, 1);
  const uint64_t bytes_per_thread = input_bytes / plan.thread_count;
  const auto choose_size = [&](uint64_t requested, const TaskSizes& sizes, uint64_t maximum) {
    const uint64_t preferred = std::max({sizes.minimum_bytes, std::min(bytes_per_thread / 2, sizes.efficient_bytes),
                                         bytes_per_thread / kTasksPerThread});
    return requested != 0 ? requested : std::max<uint64_t>(std::min(preferred, maximum), 1);
  };
  const uint64_t maximum_partition_bytes = std::min(
      budget.get_partition_bytes(), std::max(budget.get_pipelined_partition_bytes(), kPartitionSizes.efficient_bytes));
  plan.partition_bytes = choose_size(options.partition_bytes, kPartitionSizes, maximum_partition_bytes);
  return choose_size(options.split_bytes, kSplitSizes, budget.get_split_bytes());
}

void plan_partitions(LoadPlan& plan, const Catalog& catalog, std::span<const TableSample> samples) {
  for (size_t table_index = 0; table_index < plan.tables.size(); ++table_index) {
    PlannedTable& table = plan.tables[table_index];
    table.first_partition = plan.partitions.size();
    PartitionBoundaries boundaries;
    for (const MapId map : table.table->list_maps()) {
      const std::vector<SampledKey>& keys = samples[table_index][boundaries.size()];
      boundaries.push_back(choose_boundaries(*catalog.find_map(map), keys, plan.partition_bytes));
      if (coalesce_partitions(boundaries.back(), keys, plan.thread_count * kTasksPerThread))
        plan.coalesced_maps.push_back(map);
      plan.partitions.push_back({table_index, map});
      for (const std::string& boundary : boundaries.back()) {
        plan.partitions.back().range.end = boundary;
        plan.partitions.push_back({table_index, map, {boundary}});
      }
    }
    table.is_sampled = !samples[table_index].front().empty();
    table.shared.boundaries = std::move(boundaries);
    table.shared.encoding = plan.shuffle_encoding;
  }
}

std::vector<std::string> choose_quantile_keys(std::span<const SampledKey> sorted_keys, uint64_t part_count) {
  std::vector<std::string> keys;
  if (part_count == 0) return keys;
  const uint64_t part_bytes = std::max<uint64_t>(sum_represented_bytes(sorted_keys) / part_count, 1);
  uint64_t preceding_bytes = 0;
  for (const SampledKey& sample : sorted_keys) {
    while (keys.size() + 1 < part_count && preceding_bytes >= (keys.size() + 1) * part_bytes)
      keys.push_back(sample.key);
    preceding_bytes += sample.represented_bytes;
  }
  return keys;
}

uint64_t sum_represented_bytes(std::span<const SampledKey> keys) {
  uint64_t total_bytes = 0;
  for (const SampledKey& sample : keys) total_bytes += sample.represented_bytes;
  return total_bytes;
}

}  // namespace sidedb
