// The RPCs on a page server's bulk address with which DDL and scan workers read whole rows. They fail as the reads in
// messages.h do. Each is answered from the shard at the start of its range, in its direction.
#pragma once

#include "common/undone_load.h"
#include "protocol/page_server_messages.h"
#include "types/key_encoding.h"

namespace sidedb {

// As ReadRange, at the priority of scans and without the page cache.
struct ExportRows {
  static constexpr std::string_view kMethod = "page_server.export_rows";
  using Response = RangeReadResult;
  MapId map;
  KeyRange range;
  Lsn lsn;
  uint64_t row_limit = UINT64_MAX;
  Direction direction = Direction::kForward;
  // If set, the result has the winning rows and tombstones that became visible after it. Only forward.
  std::optional<Lsn> since_lsn;
  // If set, the result has the keys that this record has changed, each with its row or tombstone from before. A key
  // that was written again up to lsn has that write's stamp instead, and any row with its key. Only forward.
  Lsn reverted_lsn;
  // Those before that record, by publish. The result has the last version before it that is not undone, with a stamp of
  // zero. If a load without a hold prevents that, it has that load's version and stamp.
  std::vector<UndoneLoad> undone_loads;
};

// It stands for about this many versions near its key.
struct MapSamplePoint {
  std::string key;
  uint64_t row_count = 0;
  uint64_t stored_bytes = 0;
};

struct MapSample {
  std::vector<MapSamplePoint> points;  // in key order
  std::optional<KeyRange> remaining;
};

// kRows estimates the distinct keys, more cheaply, and may leave stored_bytes zero.
enum class SampledItems : uint8_t { kVersions, kRows };

// Chooses about point_count evenly spaced keys, from metadata and memtables.
struct SampleMap {
  static constexpr std::string_view kMethod = "page_server.sample_map";
  using Response = MapSample;
  MapId map;
  KeyRange range;
  Lsn lsn;
  uint32_t point_count = 0;
  SampledItems items = SampledItems::kVersions;
};

struct DuplicateSearch {
  bool is_found = false;
  std::string last_key;  // the duplicate, or else the previous_key of the next request
  std::optional<KeyRange> remaining;
};

// Finds an index entry whose columns equal those of the entry before it. The index has no stale entries.
struct FindDuplicateEntry {
  static constexpr std::string_view kMethod = "page_server.find_duplicate_entry";
  using Response = DuplicateSearch;
  MapId map;
  KeyRange range;
  Lsn lsn;
  std::vector<KeyPartFormat> parts;
  bool are_nulls_distinct = true;
  std::string previous_key;  // the entry before range, if there is one
};

}  // namespace sidedb
