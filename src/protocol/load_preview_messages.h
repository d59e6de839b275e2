// The RPCs that read a sealed load: to check its constraints, and to keep the primary's cache valid at its publish.
#pragma once

#include "protocol/page_server_messages.h"
#include "storage/segment/key_filter.h"

namespace sidedb {

enum class PreviewRows : uint8_t {
  kWithoutLoad,  // the rows at lsn
  kWithLoad,     // the rows that would exist if the load were published right after lsn
  kLoadedKeys,   // those of kWithLoad whose keys the load has
  kReplaced,     // those of kWithoutLoad whose keys the load has
  kStaged,       // the rows as the load stores them, empty for a deletion; they need no history at lsn
};

enum class PreviewPriority : uint8_t {
  kScan,        // on the bulk address, as a scan
  kCached,      // on the bulk address, through the page cache and ahead of scans
  kForeground,  // as the range read of a transaction, because transactions may wait for the response
};

struct PreviewSource {
  LoadId load;
  Lsn lsn;  // at or after the load's seal
  PreviewPriority priority = PreviewPriority::kScan;

  bool is_urgent() const { return priority != PreviewPriority::kScan; }
};

struct PreviewRow {
  std::string key;
  std::string row;  // it has at least the requested columns
};

struct PreviewBatch {
  std::vector<PreviewRow> rows;  // in key order
  std::string resume_key;        // the ranges were read up to here; empty if to their end
};

// PreviewPriority decides the address. Reads from the shard at the start of the first range. It fails as the reads in
// messages.h do, or with kLoadNotSealed.
struct PreviewLoad {
  static constexpr std::string_view kMethod = "page_server.preview_load";
  using Response = PreviewBatch;
  PreviewSource source;
  MapId map;
  PreviewRows rows = PreviewRows::kWithoutLoad;
  std::vector<ColumnId> columns;
  std::vector<KeyRange> ranges;  // ascending, disjoint and not empty
  uint64_t row_limit = UINT64_MAX;
};

struct SegmentKeyFilter {
  KeyRange range;
  uint64_t row_count = 0;
  KeyFilter filter;
};

// On the bulk address: the filters of a sealed load's segments whose first keys are in range, in key order. range is
// inside one shard. kLoadNotSealed as for RowRead.
struct GetLoadKeyFilters {
  static constexpr std::string_view kMethod = "page_server.get_load_key_filters";
  using Response = std::vector<SegmentKeyFilter>;
  LoadId load;
  Lsn seal_lsn;
  MapId map;
  KeyRange range;
};

}  // namespace sidedb
