#include "sql/executor/alternative_searches.h"

#include <algorithm>

#include "sql/executor/candidate_rows.h"
#include "sql/executor/scan_node.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumEntriesPerRead = 4096;
// Most ranges are short, and the primary's range cache serves no read with a much greater limit.
constexpr uint64_t kFirstEntriesPerRange = 256;
constexpr size_t kCandidateBatchRows = 256;

}  // namespace

AlternativeSearches::AlternativeSearches(const TableReference& reference, std::span<const SearchUnion> alternatives,
                                         ExecutionContext& context)
    : reference_(reference), context_(context), bytes_(context) {
  for (const SearchUnion& searches : alternatives) {
    Progress progress;
    // If a key fails to evaluate, the scan's filter reports the error, provided that a row reaches that condition.
    if (std::ranges::all_of(searches, [&](const KeySearch& search) { return !!add_search(search, progress); }))
      progress_.push_back(std::move(progress));
  }
}

Status AlternativeSearches::add_search(const KeySearch& search, Progress& progress) {
  SIDEDB_ASSIGN(const KeyList prefixes, compute_key_prefixes(search.equalities, context_));
  const DetachableSection section;
  for (const std::string& prefix : prefixes) {
    if (search.is_point_lookup) {
      SIDEDB_TRY(add_primary_key(prefix, progress));
      ++progress.entry_count;
      continue;
    }
    SIDEDB_ASSIGN(std::optional<KeyRange> range, compute_key_range(search, prefix, context_));
    if (!range) continue;
    SIDEDB_TRY(bytes_.add_bytes(sizeof(KeyRange) + range->begin.size() + range->end.size()));
    progress.unread_ranges[search.index_position].push_back(*std::move(range));
  }
  return Ok{};
}

Status AlternativeSearches::add_primary_key(std::string_view key, Progress& progress) {
  progress.primary_keys.emplace_back(key);
  return bytes_.add_bytes(sizeof(KeyedRow) + key.size());
}

Task<Status> AlternativeSearches::read_entries(Progress& progress, uint64_t entry_limit) {
  const Table& table = *reference_.table;
  for (bool is_first_read = true; !progress.unread_ranges.empty() && progress.entry_count < entry_limit;
       is_first_read = false) {
    if (!is_first_read) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
    auto& [index_position, unread_ranges] = *progress.unread_ranges.begin();
    const MapId map = index_position ? table.indexes[*index_position].id : table.id;
    const uint64_t read_limit = std::min(entry_limit - progress.entry_count, kMaximumEntriesPerRead);
    const auto end = unread_ranges.begin() + std::min({unread_ranges.size(), kMaximumPrefetchedRanges, read_limit});
    const std::vector<KeyRange> ranges(std::make_move_iterator(unread_ranges.begin()), std::make_move_iterator(end));
    unread_ranges.erase(unread_ranges.begin(), end);
    const uint64_t row_limit =
        std::min(read_limit / ranges.size(), std::max(kFirstEntriesPerRange, 2 * progress.entry_count));
    SIDEDB_CO_ASSIGN(std::vector<RowBatch> batches,
                     co_await context_.get_engine().read_ranges(map, ranges, Direction::kForward, row_limit));
    for (size_t i = 0; i < ranges.size(); ++i) {
      RowBatch& batch = batches[i];
      progress.entry_count += std::max<size_t>(batch.rows.size(), 1);
      if (batch.remaining) unread_ranges.push_back(*std::move(batch.remaining));
      for (const KeyedRow& entry : batch.rows) {
        SIDEDB_CO_ASSIGN(const std::string_view key, reference_.extract_primary_key(index_position, entry.key));
        SIDEDB_CO_TRY(add_primary_key(key, progress));
      }
    }
    if (unread_ranges.empty()) progress.unread_ranges.erase(progress.unread_ranges.begin());
  }
  co_return Ok{};
}

Task<Result<std::vector<KeyedRow>>> AlternativeSearches::convert_to_entries(std::vector<std::string> primary_keys,
                                                                            std::optional<size_t> index_position) {
  const MapId map = reference_.table->id;
  std::vector<KeyedRow> entries;
  for (size_t i = 0; i < primary_keys.size(); ++i) {
    if (!index_position) {
      entries.push_back({std::move(primary_keys[i])});
      continue;
    }
    if (i % kCandidateBatchRows == 0) {
      if (i > 0) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
      RowKeyList batch;
      for (size_t j = i; j < std::min(primary_keys.size(), i + kCandidateBatchRows); ++j)
        batch.push_back({map, primary_keys[j]});
      context_.get_engine().prefetch_rows(batch);
    }
    SIDEDB_CO_ASSIGN(const RowPointer row, co_await read_candidate_row(context_, reference_, map, primary_keys[i]));
    if (!row) continue;
    SIDEDB_CO_TRY(context_.count_examined_rows(1));
    CellList cells;
    SIDEDB_CO_TRY(reference_.decode_row(*row, cells));
    std::string key;
    SIDEDB_CO_TRY(reference_.codec.append_index_key(key, *index_position, cells, primary_keys[i]));
    SIDEDB_CO_TRY(bytes_.add_bytes(sizeof(KeyedRow) + key.size()));
    if (!key.empty()) entries.push_back({std::move(key), RowPointer("")});
  }
  const DetachableSection section(bytes_.get_byte_count());
  if (index_position) std::ranges::sort(entries, {}, &KeyedRow::key);
  co_return entries;
}

Task<Result<std::optional<std::vector<KeyedRow>>>> AlternativeSearches::find_candidates(
    uint64_t entry_limit, std::optional<size_t> index_position) {
  for (Progress& progress : progress_) {
    SIDEDB_CO_TRY(co_await read_entries(progress, entry_limit));
    if (!progress.unread_ranges.empty() || progress.primary_keys.size() > entry_limit) continue;
    std::vector<std::string> keys = std::move(progress.primary_keys);
    {
      const DetachableSection section(bytes_.get_byte_count());
      std::ranges::sort(keys);
      keys.erase(std::ranges::unique(keys).begin(), keys.end());
    }
    SIDEDB_CO_ASSIGN(std::vector<KeyedRow> entries, co_await convert_to_entries(std::move(keys), index_position));
    co_return std::optional(std::move(entries));
  }
  co_return std::nullopt;
}

}  // namespace sidedb
