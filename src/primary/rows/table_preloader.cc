#include "primary/rows/table_preloader.h"

#include <bit>

namespace sidedb {
namespace {

// A table is considered at this number of misses, and at each later power of two.
constexpr uint64_t kMinimumMissCount = 256;
constexpr uint64_t kPreloadedRowsPerMiss = 64;
// Of the cache's capacity. Memory pressure leaves it at least half, so a preloaded row evicts no other.
constexpr uint64_t kTableBytesDivisor = 8;
constexpr uint64_t kFilledBytesDivisor = 2;
constexpr uint32_t kSamplePointCount = 16;
// Storing them takes about 0.1 ms of a loop that also runs transactions.
constexpr uint32_t kRowsPerRead = 128;
// The size of the cache is a sum over all its shards.
constexpr uint64_t kReadsPerSizeCheck = 32;

}  // namespace

void TablePreloader::record_miss(MapState& map) {
  const uint64_t miss_count = map.count_row_miss();
  if (miss_count >= kMinimumMissCount && std::has_single_bit(miss_count) && map.try_begin_preload())
    spawn(preload_table(map.shared_from_this(), miss_count));
}

Task<> TablePreloader::preload_table(MapStatePointer map, uint64_t miss_count) {
  const uint64_t maximum_count =
      std::min(miss_count * kPreloadedRowsPerMiss, cache_bytes_ / kTableBytesDivisor / sizeof(CacheEntry));
  const std::optional<uint64_t> row_count = co_await estimate_row_count(map->get_id(), maximum_count);
  if (row_count) co_await read_all_rows(*map, *row_count);
  map->end_preload();
}

Task<std::optional<uint64_t>> TablePreloader::estimate_row_count(MapId map, uint64_t maximum_count) {
  uint64_t row_count = 0;
  for (std::optional<KeyRange> range = KeyRange{}; range;) {
    SampleMap request{map, *std::move(range), sequencer_.get_visible_lsn(), kSamplePointCount, SampledItems::kRows};
    Result<MapSample> sample = co_await page_client_.sample_map(std::move(request));
    if (!sample) co_return std::nullopt;
    for (const MapSamplePoint& point : sample->points) row_count += point.row_count;
    if (row_count > maximum_count) co_return std::nullopt;
    range = std::move(sample->remaining);
  }
  co_return row_count;
}

Task<> TablePreloader::read_all_rows(MapState& map, uint64_t row_count) {
  uint64_t read_row_count = 0;
  uint64_t read_bytes = 0;
  std::optional<KeyRange> range = KeyRange{};
  // A publish would have to compare each new entry with its load.
  for (uint64_t read_count = 0; range && !map.get_staged_publish(); ++read_count) {
    if (read_count % kReadsPerSizeCheck == 0 && cache_.get_size_bytes() > cache_bytes_ / kFilledBytesDivisor) break;
    const Lsn lsn = sequencer_.get_visible_lsn();
    const Lsn base_lsn = std::max(map.get_recent_versions().get_base_lsn(lsn), map.get_created_lsn());
    ReadRange request{map.get_id(), *std::move(range), {lsn, base_lsn}, Direction::kForward, kRowsPerRead};
    Result<RangeReadResult> response = co_await page_client_.read_range(std::move(request));
    if (!response) break;
    for (const auto& [key, version] : response->rows)
      read_bytes += sizeof(CacheEntry) + key.size() + version.row.size();
    read_row_count += response->rows.size();
    const uint64_t table_bytes = read_bytes / std::max<uint64_t>(read_row_count, 1) * row_count;
    if (std::max(read_bytes, table_bytes) > cache_bytes_ / kTableBytesDivisor) break;
    for (const auto& [key, version] : response->rows) store_row(map, key, version, base_lsn);
    range = std::move(response->remaining);
  }
}

void TablePreloader::store_row(MapState& map, std::string_view key, const RowVersion& version, Lsn base_lsn) {
  const RowCache::EntryGuard entry = cache_.access_key(map.get_id(), key);
  // The guard keeps writers out, and every earlier one has inserted its version before it released the key.
  if (entry->is_pinned() || entry->revalidate(map)) return;
  const Lsn lsn = sequencer_.get_visible_lsn();
  const RecentLookup lookup = map.get_recent_versions().find_version(key, lsn);
  // Otherwise key has, or may have had, a version after base_lsn.
  if (lookup.version || lookup.base_lsn > base_lsn) return;
  entry->set_version({RowPointer(version.row), version.stamp}, lsn);
  entry->clear_load_check();
  metrics_.preloaded_rows.add();
}

}  // namespace sidedb
