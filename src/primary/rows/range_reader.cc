#include "primary/rows/range_reader.h"

#include "primary/rows/range_traversal.h"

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

// Adds the stored rows to versions, except where versions has the key already.
void merge_stored_rows(RangeReadResult stored, Direction direction, KeyRange& covered, VersionsByKey& versions) {
  if (stored.remaining && direction == Direction::kForward) covered.end = std::move(stored.remaining->begin);
  if (stored.remaining && direction == Direction::kBackward) covered.begin = std::move(stored.remaining->end);
  for (auto& [key, version] : stored.rows) {
    // The zero stamp records no dependency: whatever a page server has is durable.
    versions.try_emplace(std::move(key), VisibleVersion{RowPointer(version.row)});
  }
}

}  // namespace

Task<Result<RowBatch>> RangeReader::read_range(TransactionState& transaction, MapState& map, KeyRange range,
                                               Direction direction, size_t row_limit, Lsn snapshot) {
  if (range.is_empty()) co_return RowBatch{};
  if (row_limit == 0) co_return RowBatch{{}, std::move(range)};
  const size_t visit_limit = std::clamp(row_limit, kMinimumVisitLimit, kMaximumVisitLimit);
  KeyRange covered = range;
  VersionsByKey versions;
  const Lsn base_lsn = map.get_recent_versions().collect_versions(covered, direction, visit_limit, snapshot, versions);
  if (const auto* writes = transaction.writes ? transaction.writes->find_map_writes(map.get_id()) : nullptr) {
    visit_range(*writes, covered, direction, std::max(row_limit, visit_limit),
                [&](const std::string& key, const RecentVersion& write) { versions[key] = {write.row}; });
  }
  if (base_lsn >= map.get_created_lsn()) {
    transaction.has_read_pages = true;
    metrics_.range_page_reads.add();
    const auto stored_limit = static_cast<uint32_t>(std::min(row_limit, kMaximumStoredRows));
    ReadRange request{map.get_id(), covered, {snapshot, base_lsn}, direction, stored_limit};
    SIDEDB_CO_ASSIGN(RangeReadResult stored,
                     co_await await_interruptibly(transaction.owner, page_client_.read_range(std::move(request))));
    merge_stored_rows(std::move(stored), direction, covered, versions);
  }
  RowBatch batch;
  batch.rows.reserve(std::min(row_limit, versions.size()));
  visit_range(versions, covered, direction, row_limit, [&](const std::string& key, const VisibleVersion& version) {
    transaction.observe_lsn(version.stamp.visibility);
    if (version.row) batch.rows.push_back({key, version.row});
  });
  batch.remaining = get_remaining_range(range, covered, direction);
  co_return batch;
}

}  // namespace sidedb
