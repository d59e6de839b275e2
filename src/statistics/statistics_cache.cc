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
constexpr size_t kMaximumCachedTables = 512;

}  // namespace

Task<> StatisticsCache::refresh_entry(std::shared_ptr<Entry> entry, Lsn lsn) {
  const TimePoint start_time = get_monotonic_time();
  Result<TableStatistics> statistics = co_await sample_table(page_client_, *entry->table, lsn);
  // A small table is cheap to sample, so a long duration was a wait. Its statistics are also the first to be outdated.
  const bool is_small = statistics && statistics->get_row_count() < kSmallTableRowCount;
  // After a failure, plans use the previous statistics or none. A statement that meets its cause reports it.
  if (statistics) entry->statistics = std::make_shared<const TableStatistics>(*std::move(statistics));
  const TimePoint now = get_monotonic_time();
  entry->expiry_time = now + std::clamp<Duration>((now - start_time) * kLifetimeFactor, kMinimumLifetime,
                                                  is_small ? kSmallTablePause : kMaximumLifetime);
  entry->wait_deadline.reset();
  for (const Future<>& waiter : std::exchange(entry->waiters, {})) waiter.set_value({});
}

Task<TableStatisticsPointer> StatisticsCache::get_statistics(std::shared_ptr<const Table> table, Lsn lsn) {
  if (entries_.size() >= kMaximumCachedTables && !entries_.contains(table->id)) {
    // Ties must not depend on the order of the hash table, or a simulation would not be repeatable.
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return std::pair(entry.second->expiry_time, entry.first); }));
  }
  std::shared_ptr<Entry>& cached = entries_[table->id];
  if (!cached || cached->table->schema_lsn != table->schema_lsn) cached = std::make_shared<Entry>(std::move(table));
  const TimePoint now = get_monotonic_time();
  if (cached->expiry_time > now) co_return cached->statistics;
  const std::shared_ptr<Entry> entry = cached;
  if (!entry->wait_deadline) {
    entry->wait_deadline = now + kSamplingWait;
    spawn(refresh_entry(entry, lsn));
  }
  const bool is_unreliable = !entry->statistics || (entry->statistics->get_row_count() < kSmallTableRowCount &&
                                                    now > entry->expiry_time + kSmallTablePause);
  if (is_unreliable && entry->wait_deadline > now) {
    const Future<> refresh_end = entry->waiters.emplace_back();
    co_await refresh_end.wait_for(*entry->wait_deadline - now);
  }
  co_return entry->statistics;
}

}  // namespace sidedb
