// Reads the columns of stripes for scans: from the statistics, the cache, column copies, or whole rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/scan/scan_request.h"
#include "storage/segment/segment.h"

namespace sidedb {

// A column that a read of whole rows caches for other scans.
struct PrefetchedColumn {
  ColumnId column;
  bool is_in_use = false;  // by a running scan; otherwise it is cached only where it is narrow

  bool operator==(const PrefetchedColumn&) const = default;
};

// Whether the worker has the column's chunks of all pages of the stripe that overlap request.range.
bool is_column_known(const ScanRequest& request, const Segment& segment, size_t stripe, ColumnId column);
// Those of request.columns that the worker lacks and that need a disk read. It takes the lock of the column cache.
std::vector<ColumnId> list_uncached_columns(const ScanRequest& request, const Segment& segment, size_t stripe);
// What reading the columns from the disk would transfer.
uint64_t estimate_read_bytes(const Segment& segment, size_t stripe, std::span<const ColumnId> columns);

// Serves one batch. It keeps what it has read ahead, whatever the cache evicts. Not thread-safe.
class StripeReader {
 public:
  // Both arguments must outlive the reader.
  StripeReader(const ScanRequest& request, std::span<const PrefetchedColumn> prefetched_columns)
      : request_(request), prefetched_columns_(prefetched_columns) {}

  // Fills the null elements of output, which is parallel to columns, where that needs no disk read. Returns true if no
  // null element is left.
  bool find_columns(const Segment& segment, size_t stripe, std::span<const ColumnId> columns,
                    std::span<StripeColumnPointer> output) const;
  // Fills all null elements, and caches what it reads. Concurrent readers of a stripe share one read. A read of
  // column copies continues up to the stripe readahead_end. A read of whole rows also yields the request's other
  // columns and the prefetched ones.
  Status read_columns(const Segment& segment, size_t stripe, size_t readahead_end, std::span<const ColumnId> columns,
                      std::span<StripeColumnPointer> output);

 private:
  // Reads at least the first of columns in first_stripe, and the copies of columns that closely follow it.
  Status read_copies(const Segment& segment, size_t first_stripe, size_t readahead_end,
                     std::span<const ColumnId> columns);
  // The columns that a read of the stripe's rows should yield, ascending.
  std::vector<ColumnId> choose_extracted_columns(const Segment& segment, size_t stripe,
                                                 std::span<const ColumnId> required_columns) const;
  Status read_rows(const Segment& segment, size_t stripe, std::span<const ColumnId> required_columns);
  void keep_column(const Segment& segment, size_t stripe, ColumnId column, StripeColumnPointer chunks);

  const ScanRequest& request_;
  std::span<const PrefetchedColumn> prefetched_columns_;
  absl::flat_hash_map<CacheKey, StripeColumnPointer> read_columns_;
};

}  // namespace sidedb
