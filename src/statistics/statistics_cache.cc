#include "statistics/statistics_cache.h"

#include "statistics/table_sampling.h"

namespace sidedb {
namespace {

// Statistics last this many times as long as their sampling took, which bounds its share of the page servers' time.
constexpr int kLifetimeFactor = 300;
constexpr Duration kMinimumLifetime = 1s;
constexpr Duration kMaximumLifetime = 60s;
constexpr Duration kSamplingWait = 250ms;
// Such a table can have grown by orders of magnitude while no statement joined it.
constexpr double kSmallTableRowCount = 10'000;
constexpr Duration kSmallTablePause = 5s;
// Loads of this many times a table's rows renew its statistics in the background, or make statements wait for that.
constexpr double kRenewingLoadFactor = 0.25;
constexpr double kInvalidatingLoadFactor = 4;
constexpr size_t kMaximumCachedTables = 512;

}  // namespace

void StatisticsCache::Entry::count_loaded_rows(const Catalog& catalog, Lsn lsn) {
  const ShardMap* map = catalog.find_map(table->id);
  // A sample at lsn would lack a later publish.
  if (map != nullptr && map->last_publish_lsn > lsn) return;
  if (map != nullptr && map->last_publish_lsn > counted_lsn) {
    for (const RecentPublish& publish : catalog.recent_publishes) {
      if (publish.publish_lsn > counted_lsn && publish.publish_lsn <= map->last_publish_lsn)
        loaded_row_count += publish.row_count;
    }
  }
  counted_lsn = std::max(counted_lsn, lsn);
}

Task<> StatisticsCache::refresh_entry(std::shared_ptr<Entry> entry, Lsn lsn) {
  const TimePoint start_time = get_monotonic_time();
  const uint64_t sampled_load_row_count = entry->loaded_row_count;
  Result<TableStatistics> statistics = co_await sample_table(page_client_, *entry->table, lsn);
  // A small table is cheap to sample, so a long duration was a wait. Its statistics are also the first to be outdated.
  const bool is_small = statistics && statistics->get_row_count() < kSmallTableRowCount;
  // After a failure, plans use the previous statistics or none. A statement that meets its cause reports it.
  if (statistics) entry->statistics = std::make_shared<const TableStatistics>(*std::move(statistics));
  const TimePoint now = get_monotonic_time();
  entry->expiry_time = now + std::clamp<Duration>((now - start_time) * kLifetimeFactor, kMinimumLifetime,
                                                  is_small ? kSmallTablePause : kMaximumLifetime);
  entry->loaded_row_count -= sampled_load_row_count;
  entry->wait_deadline.reset();
  for (const Future<>& waiter : std::exchange(entry->waiters, {})) waiter.set_value({});
}

Task<TableStatisticsPointer> StatisticsCache::get_statistics(std::shared_ptr<const Table> table, const Catalog& catalog,
                                                             Lsn lsn) {
  if (entries_.size() >= kMaximumCachedTables && !entries_.contains(table->id)) {
    // Ties must not depend on the order of the hash table, or a simulation would not be repeatable.
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return std::pair(entry.second->expiry_time, entry.first); }));
  }
  std::shared_ptr<Entry>& cached = entries_[table->id];
  if (!cached || cached->table->schema_lsn != table->schema_lsn) cached = std::make_shared<Entry>(std::move(table));
  const TimePoint now = get_monotonic_time();
  cached->count_loaded_rows(catalog, lsn);
  const double load_factor = cached->statistics ? static_cast<double>(cached->loaded_row_count) /
                                                      std::max(cached->statistics->get_row_count(), kSmallTableRowCount)
                                                : 0;
  if (cached->expiry_time > now && load_factor < kRenewingLoadFactor) co_return cached->statistics;
  const std::shared_ptr<Entry> entry = cached;
  if (!entry->wait_deadline) {
    entry->wait_deadline = now + kSamplingWait;
    spawn(refresh_entry(entry, lsn));
  }
  const bool is_unreliable =
      !entry->statistics || load_factor >= kInvalidatingLoadFactor ||
      (entry->statistics->get_row_count() < kSmallTableRowCount && now > entry->expiry_time + kSmallTablePause);
  if (is_unreliable && entry->wait_deadline > now) {
    const Future<> refresh_end = entry->waiters.emplace_back();
    co_await refresh_end.wait_for(*entry->wait_deadline - now);
  }
  co_return entry->statistics;
}

}  // namespace sidedb
