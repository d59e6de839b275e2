// What a scan asks of one key range. Sent between nodes: see common/serialization.h before changing it.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

// Inclusive bounds on a column's cells, compared as signed integers or as unsigned bytes. They only allow skipping:
// rows outside them, or with a NULL cell, may or may not be returned.
struct ColumnBounds {
  using Bound = std::variant<int64_t, std::string>;

  ColumnId column;
  std::optional<Bound> minimum;
  std::optional<Bound> maximum;
  std::string substring;  // a byte string is outside the bounds unless it contains this

  bool has_condition() const { return minimum || maximum || !substring.empty(); }
};

struct SegmentColumnId {
  uint64_t segment_id = 0;  // Segment::get_content_id()
  ColumnId column;

  auto operator<=>(const SegmentColumnId&) const = default;
};

// The pages [begin, end) of a segment.
struct PageRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

struct KnownColumn {
  SegmentColumnId id;
  std::vector<PageRange> pages;  // ascending, with gaps between them
};

struct ScanRequest {
  KeyRange range;
  Lsn lsn;
  std::vector<ColumnId> columns;
  std::vector<ColumnBounds> bounds;
  uint32_t target_bytes = 1 << 20;  // approximate size of one batch
  // The ids of the dictionaries that the caller kept from earlier batches: these are not sent again.
  std::vector<uint64_t> known_dictionaries;
  // The chunks that the caller has cached, ascending by id: these are not sent either.
  std::vector<KnownColumn> known_columns;

  // Whether known_columns has the pages [begin_page, end_page) of the column.
  bool has_known_pages(const SegmentColumnId& id, size_t begin_page, size_t end_page) const {
    const auto column = std::ranges::lower_bound(known_columns, id, {}, &KnownColumn::id);
    if (column == known_columns.end() || column->id != id) return false;
    const auto pages = std::ranges::lower_bound(column->pages, end_page, {}, &PageRange::end);
    return pages != column->pages.end() && pages->begin <= begin_page;
  }
};

// Every row that exists at the LSN from the begin of the request's range to resume_key, each once, in no particular
// order.
struct ScanResponse {
  std::string batch;       // encoded column chunks and row selections; see storage/scan/scan_batch.h
  std::string resume_key;  // empty: the batch reaches the end of the range
  // The segments of ScanRequest::known_columns that the shard does not have, such as the inputs of a compaction.
  std::vector<uint64_t> obsolete_segments;

  static constexpr auto kBulkField = &ScanResponse::batch;  // see runtime/rpc.h
};

}  // namespace sidedb
