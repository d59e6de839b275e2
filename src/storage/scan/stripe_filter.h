// Applies the bounds of a scan request to the rows of one batch, so that a page server sends only what may match.
#pragma once

#include "storage/scan/cell_filter.h"
#include "storage/segment/segment.h"

namespace sidedb {

// The rows of a stripe that pass a filter.
struct StripeMatches {
  std::vector<uint16_t> rows;         // page by page, each counted from the start of its page
  std::vector<uint32_t> end_indexes;  // in rows, one per page

  std::span<const uint16_t> get_page_rows(size_t page_in_stripe) const {
    const uint32_t begin = page_in_stripe == 0 ? 0 : end_indexes[page_in_stripe - 1];
    return std::span(rows).subspan(begin, end_indexes[page_in_stripe] - begin);
  }
};

// Not thread-safe. It turns itself off when too many rows pass, because the worker repeats the test.
class StripeFilter {
 public:
  explicit StripeFilter(const ScanRequest& request);

  bool is_enabled() const { return !conditions_.empty(); }
  // The indexes in request.columns of the columns that it tests.
  std::vector<size_t> list_column_indexes() const;

  // columns is parallel to request.columns, and has at least those of list_column_indexes(). Returns nullopt if the
  // filter is or becomes disabled.
  Result<std::optional<StripeMatches>> match_rows(const Segment& segment, size_t stripe,
                                                  std::span<const StripeColumnPointer> columns);

 private:
  struct Condition {
    ColumnId column;
    size_t column_index;
    CellFilter filter;
    FilterStatistics statistics;
  };

  // Appends the matches of one page to rows.
  Status match_page(const Segment& segment, size_t page, size_t page_in_stripe,
                    std::span<const StripeColumnPointer> columns, std::vector<uint16_t>& rows);

  std::vector<ColumnId> requested_columns_;
  uint64_t chunk_bytes_ = 0;  // of those columns, in the tested stripes
  std::vector<Condition> conditions_;
  DecodedColumn cells_;
  uint64_t tested_row_count_ = 0;
  uint64_t matched_row_count_ = 0;
};

}  // namespace sidedb
