#include "primary/rows/range_reader.h"

#include "primary/rows/range_traversal.h"
#include "runtime/future.h"

namespace sidedb {
namespace {

// Bounds of the number of in-memory keys that one call visits under one mutex.
constexpr size_t kMinimumVisitLimit = 16;
constexpr size_t kMaximumVisitLimit = 256;
constexpr size_t kMaximumStoredRows = 65536;

// The part of range that a read in direction reaches after covered, which is a prefix of it.
std::optional<KeyRange> get_remaining_range(const KeyRange& range, const KeyRange& covered, Direction direction) {
  if (covered == range) return std::nullopt;
  return direction == Direction::kForward ? KeyRange{covered.end, range.end} : KeyRange{range.begin, covered.begin};
}

Task<Result<std::vector<Result<RangeReadResult>>>> read_concurrently(std::vector<Task<Result<RangeReadResult>>> reads) {
  co_return co_await wait_for_all(std::move(reads));
}

}  // namespace

struct RangeReader::PendingRange {
  const KeyRange& range;
  Direction direction;
  size_t row_limit;
  KeyRange covered = range;
  VersionsByKey versions;
  RowBatch batch;

  // Adds the stored rows, except where versions has the key already.
  void merge_stored_rows(RangeReadResult stored) {
    if (stored.remaining && direction == Direction::kForward) covered.end = std::move(stored.remaining->begin);
    if (stored.remaining && direction == Direction::kBackward) covered.begin = std::move(stored.remaining->end);
    if (versions.empty()) {
      batch.rows.reserve(stored.rows.size());
      for (auto& [key, version] : stored.rows) batch.rows.push_back({std::move(key), RowPointer(version.row)});
      return;
    }
    for (auto& [key, version] : stored.rows) {
      // The zero stamp records no dependency: whatever a page server has is durable.
      versions.try_emplace(std::move(key), VisibleVersion{RowPointer(version.row)});
    }
  }

  RowBatch build_batch(TransactionState& transaction) {
    batch.rows.reserve(std::min(row_limit, versions.size()));
    visit_range(versions, covered, direction, row_limit, [&](const std::string& key, const VisibleVersion& version) {
      transaction.observe_lsn(version.stamp.visibility);
      if (version.row) batch.rows.push_back({key, version.row});
    });
    batch.remaining = get_remaining_range(range, covered, direction);
    return std::move(batch);
  }
};

std::optional<Task<Result<RangeReadResult>>> RangeReader::begin_read(TransactionState& transaction, MapState& map,
                                                                     PendingRange& read, Lsn snapshot) {
  const size_t visit_limit = std::clamp(read.row_limit, kMinimumVisitLimit, kMaximumVisitLimit);
  const Lsn base_lsn =
      map.get_recent_versions().collect_versions(read.covered, read.direction, visit_limit, snapshot, read.versions);
  if (const auto* writes = transaction.writes ? transaction.writes->find_map_writes(map.get_id()) : nullptr) {
    visit_range(*writes, read.covered, read.direction, std::max(read.row_limit, visit_limit),
                [&](const std::string& key, const RecentVersion& write) { read.versions[key] = {write.row}; });
  }
  if (base_lsn < map.get_created_lsn()) return std::nullopt;
  transaction.has_read_pages = true;
  metrics_.range_page_reads.add();
  const auto stored_limit = static_cast<uint32_t>(std::min(read.row_limit, kMaximumStoredRows));
  return page_client_.read_range({map.get_id(), read.covered, {snapshot, base_lsn}, read.direction, stored_limit});
}

Task<Result<RowBatch>> RangeReader::read_range(TransactionState& transaction, MapState& map, KeyRange range,
                                               Direction direction, size_t row_limit, Lsn snapshot) {
  if (range.is_empty()) co_return RowBatch{};
  if (row_limit == 0) co_return RowBatch{{}, std::move(range)};
  PendingRange read{range, direction, row_limit};
  if (auto page_read = begin_read(transaction, map, read, snapshot)) {
    SIDEDB_CO_ASSIGN(RangeReadResult stored, co_await await_interruptibly(transaction.owner, *std::move(page_read)));
    read.merge_stored_rows(std::move(stored));
  }
  co_return read.build_batch(transaction);
}

Task<Result<std::vector<RowBatch>>> RangeReader::read_ranges(TransactionState& transaction, MapState& map,
                                                             std::span<const KeyRange> ranges, Direction direction,
                                                             size_t row_limit, Lsn snapshot) {
  std::vector<PendingRange> reads;
  std::vector<Task<Result<RangeReadResult>>> page_reads;
  std::vector<size_t> read_indexes;  // of page_reads
  for (const KeyRange& range : ranges) {
    auto page_read = begin_read(transaction, map, reads.emplace_back(range, direction, row_limit), snapshot);
    if (!page_read) continue;
    page_reads.push_back(*std::move(page_read));
    read_indexes.push_back(reads.size() - 1);
  }
  SIDEDB_CO_ASSIGN(auto results,
                   co_await await_interruptibly(transaction.owner, read_concurrently(std::move(page_reads))));
  for (size_t i = 0; i < results.size(); ++i) {
    SIDEDB_CO_ASSIGN(RangeReadResult stored, std::move(results[i]));
    reads[read_indexes[i]].merge_stored_rows(std::move(stored));
  }
  std::vector<RowBatch> batches;
  batches.reserve(reads.size());
  for (PendingRange& read : reads) batches.push_back(read.build_batch(transaction));
  co_return batches;
}

}  // namespace sidedb
