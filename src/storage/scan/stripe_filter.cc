#include "storage/scan/stripe_filter.h"

#include <numeric>

#include "storage/encoding/column_chunk.h"
#include "storage/encoding/memory_prefetch.h"

namespace sidedb {
namespace {

// The filter stays enabled while at most one in this many rows passes, after an allowance for chance.
constexpr uint64_t kMinimumRowsPerMatch = 32;
constexpr uint64_t kMatchAllowance = 64;
// Sending a match as a row takes about as much CPU as sending this many bytes of chunks, which a worker can also cache.
constexpr uint64_t kChunkBytesPerMatch = 1024;
// About the sizes of a page's strings, which every test reads, or its dictionary codes.
constexpr size_t kPrefetchedChunkBytes = 768;

}  // namespace

StripeFilter::StripeFilter(const ScanRequest& request) : requested_columns_(request.columns) {
  for (const ColumnBounds& bounds : request.bounds) {
    const size_t index = std::ranges::find(request.columns, bounds.column) - request.columns.begin();
    if (index < request.columns.size()) conditions_.push_back({bounds.column, index, CellFilter(bounds)});
  }
}

std::vector<size_t> StripeFilter::list_column_indexes() const {
  std::vector<size_t> indexes(conditions_.size());
  std::ranges::transform(conditions_, indexes.begin(), &Condition::column_index);
  return indexes;
}

Status StripeFilter::match_page(const Segment& segment, size_t page, size_t page_in_stripe,
                                std::span<const StripeColumnPointer> columns, std::vector<uint16_t>& rows) {
  const size_t row_count = segment.get_page_row_count(page);
  uint16_t candidates[kMaximumPageRows];
  std::iota(candidates, candidates + row_count, 0);
  size_t count = row_count;
  for (auto& [column, column_index, filter, statistics] : conditions_) {
    SIDEDB_ASSIGN(const ColumnChunk chunk, segment.parse_chunk(*columns[column_index], column, page, page_in_stripe));
    const auto get_rows = [&] { return RowSelection{count == row_count ? nullptr : candidates, count}; };
    if (uint8_t flags[kMaximumPageRows]; filter.try_screen_rows(chunk, get_rows(), flags)) {
      const size_t screened_count = std::exchange(count, compact_rows(candidates, flags, count));
      statistics.record_screened_rows(screened_count, count);
      if (count == 0) break;
      if (filter.is_screen_exact()) continue;
    }
    const size_t tested_count = count;
    const ColumnChunk::Slice slice{&chunk, get_rows()};
    if (!ColumnChunk::decode_slices({&slice, 1}, cells_)) return segment.make_chunk_error(page, column);
    count = filter.filter_rows(cells_, std::span(candidates, count));
    statistics.record_rows(cells_, tested_count, count);
    if (count == 0) break;
  }
  rows.insert(rows.end(), candidates, candidates + count);
  tested_row_count_ += row_count;
  matched_row_count_ += count;
  return Ok{};
}

Result<std::optional<StripeMatches>> StripeFilter::match_rows(const Segment& segment, size_t stripe,
                                                              std::span<const StripeColumnPointer> columns) {
  for (const ColumnId column : requested_columns_) {
    if (const auto* statistics = find_statistics(segment.get_metadata().stripes[stripe], column))
      chunk_bytes_ += statistics->size_bytes;
  }
  StripeMatches matches;
  const size_t first_page = segment.get_first_page(stripe);
  for (size_t page = first_page; is_enabled() && page < segment.get_first_page(stripe + 1); ++page) {
    for (const Condition& condition : conditions_) {
      const StripeColumn& column = *columns[condition.column_index];
      if (const size_t next_index = page - first_page + 1; next_index < column.end_offsets.size())
        prefetch_bytes(column.get_chunk(next_index).substr(0, kPrefetchedChunkBytes));
    }
    SIDEDB_TRY(match_page(segment, page, page - first_page, columns, matches.rows));
    matches.end_indexes.push_back(matches.rows.size());
    const uint64_t match_limit = std::min(tested_row_count_ / kMinimumRowsPerMatch, chunk_bytes_ / kChunkBytesPerMatch);
    if (matched_row_count_ > kMatchAllowance + match_limit) conditions_.clear();
    const auto get_cost = [](const Condition& condition) { return condition.statistics.estimate_removal_cost(); };
    if (!std::ranges::is_sorted(conditions_, {}, get_cost)) std::ranges::stable_sort(conditions_, {}, get_cost);
  }
  if (!is_enabled()) return std::nullopt;
  return std::optional(std::move(matches));
}

}  // namespace sidedb
