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
  uint64_t segment_id = 0;  // distinct across page servers and their restarts
  ColumnId column;

  auto operator<=>(const SegmentColumnId&) const = default;
};

struct KnownColumn {
  SegmentColumnId id;
  std::string stripes;  // a bitmap by stripe index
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
};

// Every row that exists at the LSN in [begin_key, resume_key), each once, in no particular order.
struct ScanResponse {
  std::string batch;         // encoded column chunks and row selections; see storage/scan_batch.h
  std::string begin_key;     // range.begin, unless the page server chose the range: see ScanRange::unread_ranges
  std::string resume_key;    // empty: the batch reaches the end of the range
  bool is_deferred = false;  // there is no batch, because the disk is busy; ask other servers, and this one again

  static constexpr auto kBulkField = &ScanResponse::batch;  // see runtime/rpc.h
};

}  // namespace sidedb
