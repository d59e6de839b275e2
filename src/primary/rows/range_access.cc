#include "primary/rows/range_access.h"

#include <set>

#include "primary/rows/range_traversal.h"
#include "runtime/future.h"

namespace sidedb {
namespace {

// Bounds of the number of in-memory keys that one call visits under one mutex.
constexpr size_t kMinimumVisitLimit = 16;
constexpr size_t kMaximumVisitLimit = 256;
constexpr size_t kMaximumStoredRows = 65536;
constexpr size_t kGapReadRows = 4;

// The part of range that a read in direction reaches after covered, which is a prefix of it.
std::optional<KeyRange> get_remaining_range(const KeyRange& range, const KeyRange& covered, Direction direction) {
  if (covered == range) return std::nullopt;
  return direction == Direction::kForward ? KeyRange{covered.end, range.end} : KeyRange{range.begin, covered.begin};
}

Task<Result<std::vector<Result<RangeReadResult>>>> read_concurrently(std::vector<Task<Result<RangeReadResult>>> reads) {
  co_return co_await wait_for_all(std::move(reads));
}

}  // namespace

struct RangeAccess::PendingRange {
  const KeyRange& range;
  Direction direction;
  size_t row_limit;
  ColumnsInUse columns;
  const StatementViews* views = nullptr;
  KeyRange covered = range;
  std::optional<KeyRange> unknown_keys;  // the part of covered that is not known to be empty
  bool follows_empty_range = false;
  bool precedes_empty_range = false;
  bool has_own_writes = false;
  std::optional<std::string> first_written_key;  // the transaction's own, in unknown_keys
  std::vector<std::string> tombstone_marks;
  VersionsByKey versions;
  CachedRanges* cached_ranges = nullptr;  // set if they should get the result
  RowBatch batch;

  bool is_forward() const { return direction == Direction::kForward; }

  // Ends covered where the read of part ends.
  void limit_coverage(const KeyRange& part) {
    (is_forward() ? covered.end : covered.begin) = is_forward() ? part.end : part.begin;
  }

  void set_stored_rows(RowBatch stored) {
    if (stored.remaining) limit_coverage(stored.get_covered_range(covered, direction));
    batch.rows = std::move(stored.rows);
  }

  void set_stored_rows(RangeReadResult response) {
    RowBatch stored{{}, std::move(response.remaining)};
    stored.rows.reserve(response.rows.size());
    for (auto& [key, version] : response.rows) stored.rows.push_back({std::move(key), RowPointer(version.row)});
    set_stored_rows(std::move(stored));
    tombstone_marks = std::move(response.tombstone_marks);
  }

  // Merges versions into the stored rows in batch, which record no dependency because they are durable. Returns the
  // last key of versions that it has passed, if any.
  const std::string* merge_versions(Lsn& observed_lsn) {
    std::vector<KeyedRow> stored_rows = std::exchange(batch.rows, {});
    batch.rows.reserve(std::min(row_limit, stored_rows.size() + versions.size()));
    auto stored = stored_rows.begin();
    bool is_full = false;
    const auto has_room_for = [&](std::string_view key) {
      if (!is_full && batch.rows.size() == row_limit) {
        is_full = true;
        truncate_range(covered, direction, key);
      }
      return !is_full;
    };
    const auto add_stored_rows_before = [&](const std::string* key) {
      for (; stored != stored_rows.end() &&
             (key == nullptr || (is_forward() ? stored->key < *key : stored->key > *key)) && has_room_for(stored->key);
           ++stored) {
        batch.rows.push_back(std::move(*stored));
      }
    };
    const std::string* last_key = nullptr;
    visit_range(versions, covered, direction, SIZE_MAX, [&](const std::string& key, const VisibleVersion& version) {
      add_stored_rows_before(&key);
      if (!has_room_for(key)) return;
      if (stored != stored_rows.end() && stored->key == key) ++stored;
      observed_lsn = std::max(observed_lsn, version.stamp.visibility);
      last_key = &key;
      if (version.row) batch.rows.push_back({key, version.row});
    });
    add_stored_rows_before(nullptr);
    return last_key;
  }

  RowBatch build_batch(TransactionState& transaction, RecentVersions& recent_versions, Lsn snapshot) {
    Lsn observed_lsn;
    const std::string* last_key = versions.empty() ? nullptr : merge_versions(observed_lsn);
    transaction.observe_lsn(observed_lsn);
    batch.remaining = get_remaining_range(range, covered, direction);
    // Recent tombstones have used up a whole batch.
    if (batch.rows.empty() && batch.remaining && last_key != nullptr) tombstone_marks.push_back(*last_key);
    if (unknown_keys && (!tombstone_marks.empty() || follows_empty_range || precedes_empty_range)) {
      record_empty_ranges(recent_versions, snapshot, observed_lsn);
    }
    return std::move(batch);
  }

  // Offers the gaps between the rows that have a mark, or may extend a stored range.
  void record_empty_ranges(RecentVersions& recent_versions, Lsn snapshot, Lsn deletion_lsn) const {
    KeyRange keys = intersect_ranges(covered, *unknown_keys);
    if (first_written_key && keys.contains(*first_written_key)) truncate_range(keys, direction, *first_written_key);
    // Gap i precedes row i in the read's direction.
    std::set<size_t> gap_indexes;
    if (follows_empty_range) gap_indexes.insert(0);
    if (precedes_empty_range) gap_indexes.insert(batch.rows.size());
    for (const std::string& mark : tombstone_marks) {
      const auto is_before_mark = [&](const auto& row) { return is_forward() ? row.key < mark : row.key > mark; };
      gap_indexes.insert(std::ranges::partition_point(batch.rows, is_before_mark) - batch.rows.begin());
    }
    for (const size_t index : gap_indexes) {
      KeyRange gap;
      if (index > 0)
        truncate_range(gap, is_forward() ? Direction::kBackward : Direction::kForward, batch.rows[index - 1].key);
      if (index < batch.rows.size()) truncate_range(gap, direction, batch.rows[index].key);
      gap = intersect_ranges(gap, keys);
      if (gap.is_empty()) continue;
      recent_versions.add_empty_range({std::move(gap), snapshot, deletion_lsn}, direction, tombstone_marks);
    }
  }
};

std::optional<Task<Result<RangeReadResult>>> RangeAccess::begin_read(TransactionState& transaction, MapState& map,
                                                                     PendingRange& read, Lsn snapshot) {
  const size_t visit_limit = std::clamp(read.row_limit, kMinimumVisitLimit, kMaximumVisitLimit);
  RecentVersions& recent_versions = map.get_recent_versions();
  auto [keys, deletion_lsn] = recent_versions.skip_empty_ranges(read.range, read.direction, snapshot);
  transaction.observe_lsn(deletion_lsn);
  Lsn base_lsn;
  if (keys) {
    read.follows_empty_range = read.is_forward() ? keys->begin != read.range.begin : keys->end != read.range.end;
    read.precedes_empty_range = read.is_forward() ? keys->end != read.range.end : keys->begin != read.range.begin;
    base_lsn = recent_versions.collect_versions(*keys, read.direction, visit_limit, snapshot, read.versions);
    read.limit_coverage(*keys);
  }
  if (const auto* writes = transaction.writes ? transaction.writes->find_map_writes(map.get_id()) : nullptr) {
    visit_range(*writes, read.covered, read.direction, std::max(read.row_limit, visit_limit),
                [&](const std::string& key, const RecentVersion& write) {
                  const RowPointer* row =
                      read.views ? read.views->find_visible_write(map.get_id(), key, write.row) : &write.row;
                  if (row == nullptr) return;
                  read.versions[key] = {*row};
                  read.has_own_writes = true;
                  if (!read.first_written_key && keys && keys->contains(key)) read.first_written_key = key;
                });
  }
  if (!keys) return std::nullopt;
  read.unknown_keys = intersect_ranges(*keys, read.covered);
  if (read.unknown_keys->is_empty() || base_lsn < map.get_created_lsn()) return std::nullopt;
  // The page server may not have applied the tombstones yet, and then returns the rows that they hide.
  const size_t tombstone_count =
      std::ranges::count_if(read.versions, [](const auto& entry) { return !entry.second.row; });
  const auto stored_limit =
      static_cast<uint32_t>(std::min(read.row_limit, kMaximumStoredRows) + std::min(tombstone_count, visit_limit));
  if (stored_limit <= CachedRanges::kMaximumReadRows) {
    CachedRanges& cached_ranges = recent_versions.get_cached_ranges(cache_);
    if (auto rows = cached_ranges.read_range(*read.unknown_keys, read.direction, stored_limit, snapshot)) {
      metrics_.range_cache_hits.add();
      read.set_stored_rows(*std::move(rows));
      return std::nullopt;
    }
    if (!read.has_own_writes && !(read.columns && cached_ranges.try_skip_whole_rows()))
      read.cached_ranges = &cached_ranges;
  }
  ReadRange request{map.get_id(), *read.unknown_keys, {snapshot, base_lsn}, read.direction, stored_limit};
  // The cache needs whole rows.
  if (read.columns && read.cached_ranges == nullptr)
    request.columns.emplace(read.columns->begin(), read.columns->end());
  transaction.has_read_pages = true;
  metrics_.range_page_reads.add();
  return page_client_.read_range(std::move(request));
}

RowBatch RangeAccess::finish_read(TransactionState& transaction, MapState& map, PendingRange& read, Lsn snapshot) {
  RecentVersions& recent_versions = map.get_recent_versions();
  RowBatch batch = read.build_batch(transaction, recent_versions, snapshot);
  // The check of each new unique value is an empty read that never repeats. Those follow a lock.
  const bool is_useful = !batch.rows.empty() || transaction.row_locks.empty();
  if (read.cached_ranges != nullptr && is_useful && !cache_.is_full() &&
      recent_versions.get_base_lsn(Lsn::get_maximum()) <= snapshot) {
    // Keys that were skipped as deleted stay out, because readers must observe the LSN of their deletion.
    const KeyRange keys = intersect_ranges(read.covered, *read.unknown_keys);
    if (!keys.is_empty()) read.cached_ranges->add_range(keys, read.direction, batch.rows, snapshot);
  }
  return batch;
}

void RangeAccess::prefetch_following_keys(MapState& map, std::string_view key, Lsn snapshot) {
  if (cache_.is_full() || !map.get_recent_versions().get_cached_ranges(cache_).try_spend_gap_read()) return;
  spawn(read_following_keys(map.shared_from_this(), {std::string(key), ""}, snapshot));
}

Task<> RangeAccess::read_following_keys(MapStatePointer map, KeyRange range, Lsn snapshot) {
  TransactionState transaction;
  PendingRange read{range, Direction::kForward, kGapReadRows};
  auto page_read = begin_read(transaction, *map, read, snapshot);
  if (!page_read) co_return;
  Result<RangeReadResult> stored = co_await *page_read;
  if (!stored) co_return;
  read.set_stored_rows(*std::move(stored));
  finish_read(transaction, *map, read, snapshot);
}

Task<Result<RowBatch>> RangeAccess::read_range(TransactionState& transaction, MapState& map, KeyRange range,
                                               Direction direction, size_t row_limit, Lsn snapshot,
                                               ColumnsInUse columns, const StatementViews* views) {
  if (range.is_empty()) co_return RowBatch{};
  if (row_limit == 0) co_return RowBatch{{}, std::move(range)};
  PendingRange read{range, direction, row_limit, columns, views};
  if (auto page_read = begin_read(transaction, map, read, snapshot)) {
    const TracedWait wait(transaction.owner->get_trace(), DelayCause::kMiss);
    SIDEDB_CO_ASSIGN(RangeReadResult stored, co_await await_interruptibly(transaction.owner, *std::move(page_read)));
    read.set_stored_rows(std::move(stored));
  }
  co_return finish_read(transaction, map, read, snapshot);
}

Task<Result<std::vector<RowBatch>>> RangeAccess::read_ranges(TransactionState& transaction, MapState& map,
                                                             std::span<const KeyRange> ranges, Direction direction,
                                                             size_t row_limit, Lsn snapshot,
                                                             const StatementViews* views) {
  std::vector<PendingRange> reads;
  std::vector<Task<Result<RangeReadResult>>> page_reads;
  std::vector<size_t> read_indexes;  // of page_reads
  for (const KeyRange& range : ranges) {
    auto page_read =
        begin_read(transaction, map, reads.emplace_back(range, direction, row_limit, std::nullopt, views), snapshot);
    if (!page_read) continue;
    page_reads.push_back(*std::move(page_read));
    read_indexes.push_back(reads.size() - 1);
  }
  const TracedWait wait(transaction.owner->get_trace(), DelayCause::kMiss);
  SIDEDB_CO_ASSIGN(auto results,
                   co_await await_interruptibly(transaction.owner, read_concurrently(std::move(page_reads))));
  for (size_t i = 0; i < results.size(); ++i) {
    SIDEDB_CO_ASSIGN(RangeReadResult stored, std::move(results[i]));
    reads[read_indexes[i]].set_stored_rows(std::move(stored));
  }
  std::vector<RowBatch> batches;
  batches.reserve(reads.size());
  for (PendingRange& read : reads) batches.push_back(finish_read(transaction, map, read, snapshot));
  co_return batches;
}

}  // namespace sidedb
