#include "scan/scan_unit_cache.h"

namespace sidedb {
namespace {

constexpr Duration kHistogramLifetime = 20s;
constexpr Duration kHistogramTimeout = 1s;
// An unused entry, such as that of a dropped table, is removed this long after it has expired.
constexpr Duration kEntryRetention = 10min;
constexpr size_t kBucketsPerTable = 16'384;
constexpr size_t kMinimumBucketsPerShard = 16;

}  // namespace

Task<Result<KeyHistogram>> ScanUnitCache::read_range_histogram(SampleMap request) {
  KeyHistogram histogram;
  for (;;) {
    SIDEDB_CO_ASSIGN(MapSample sample, co_await page_client_.sample_map(request));
    for (MapSamplePoint& point : sample.points) histogram.push_back({std::move(point.key), point.row_count});
    if (!sample.remaining) co_return histogram;
    request.range = *std::move(sample.remaining);
  }
}

Task<> ScanUnitCache::refresh_histogram(std::shared_ptr<Entry> entry, MapId table, ShardList shards, Lsn lsn) {
  const auto bucket_count = static_cast<uint32_t>(std::max(kBucketsPerTable / shards.size(), kMinimumBucketsPerShard));
  std::vector<Task<Result<KeyHistogram>>> reads;
  for (const Shard& shard : shards) {
    reads.push_back(read_range_histogram({table, shard.range, lsn, bucket_count, SampledItems::kRows}));
  }
  std::vector<Result<KeyHistogram>> parts = co_await wait_for_all(std::move(reads));
  // A failure is not reported, since the scan that follows meets it too.
  if (std::ranges::all_of(parts, &Result<KeyHistogram>::is_ok)) {
    KeyHistogram histogram;
    for (Result<KeyHistogram>& part : parts) std::ranges::move(*part, std::back_inserter(histogram));
    std::ranges::stable_sort(histogram, {}, &KeyBucket::first_key);
    if (histogram != entry->histogram) entry->units = nullptr;
    entry->histogram = std::move(histogram);
    entry->histogram_lsn = lsn;
  }
  entry->expiry_time = get_monotonic_time() + kHistogramLifetime;
  entry->is_refreshing = false;
  for (const Future<>& waiter : std::exchange(entry->refresh_waiters, {})) waiter.set_value({});
}

Task<std::shared_ptr<ScanUnitCache::Entry>> ScanUnitCache::get_entry(const Catalog& catalog, Lsn lsn, MapId table) {
  const ShardMap& map = *catalog.find_map(table);
  const TimePoint now = get_monotonic_time();
  std::erase_if(entries_, [&](const auto& other) {
    return !other.second->is_refreshing && now > other.second->expiry_time + kEntryRetention;
  });
  const auto [position, is_new] = entries_.try_emplace(table, std::make_shared<Entry>());
  const std::shared_ptr<Entry> entry = position->second;
  if (is_new) {
    for (const Shard& shard : map.shards) entry->histogram.push_back({shard.range.begin, kMinimumUnitRowCount});
  }
  const bool is_outdated = !entry->histogram_lsn || entry->histogram_lsn < map.last_publish_lsn;
  const Future<> refresh_end;
  if (is_outdated) entry->refresh_waiters.push_back(refresh_end);
  if ((is_outdated || now >= entry->expiry_time) && !std::exchange(entry->is_refreshing, true)) {
    spawn(refresh_histogram(entry, table, map.shards, lsn));
  }
  if (is_outdated) co_await refresh_end.wait_for(kHistogramTimeout);
  co_return entry;
}

Task<uint64_t> ScanUnitCache::estimate_row_count(const Catalog& catalog, Lsn lsn, MapId table) {
  const std::shared_ptr<Entry> entry = co_await get_entry(catalog, lsn, table);
  uint64_t row_count = 0;
  for (const KeyBucket& bucket : entry->histogram) row_count += bucket.row_count;
  co_return row_count;
}

Task<ScanUnitsPointer> ScanUnitCache::get_units(const Catalog& catalog, Lsn lsn, MapId table,
                                                std::vector<NodeName> workers, uint64_t minimum_row_count) {
  const std::shared_ptr<Entry> entry = co_await get_entry(catalog, lsn, table);
  if (!entry->units || entry->workers != workers || entry->minimum_row_count != minimum_row_count) {
    entry->units =
        std::make_shared<const std::vector<ScanUnit>>(assign_scan_units(entry->histogram, workers, minimum_row_count));
    entry->workers = std::move(workers);
    entry->minimum_row_count = minimum_row_count;
  }
  co_return entry->units;
}

}  // namespace sidedb
