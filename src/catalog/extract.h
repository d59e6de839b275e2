// What the catalog remembers for keep-newer loads; see extract_order.h and released_names.h. These types are stored in
// checkpoints: see common/serialization.h before changing them.
#pragma once

#include <optional>
#include <vector>

#include "common/ids.h"

namespace sidedb {

// When the input of a keep-newer load was extracted. It has the commits up to lower_lsn, and none after upper_lsn.
struct ExtractPosition {
  Lsn lower_lsn;
  Lsn upper_lsn;
  std::optional<int64_t> unix_microseconds;  // nullopt for an LSN, and for a time that may have occurred twice

  bool operator==(const ExtractPosition&) const = default;
};

// The ascending columns that an update load writes. nullopt stands for whole rows.
using WrittenColumns = std::optional<std::vector<ColumnId>>;

struct PublishedExtract {
  ExtractPosition position;
  Lsn precedence;
  WrittenColumns columns;

  bool operator==(const PublishedExtract&) const = default;
};

// Large writes that no longer selected a row after a concurrent commit. The publish record then writes that row again,
// unchanged, so it counts as later than the extracts between that commit and the publish.
struct ExcludingWrites {
  Lsn first_excluded_lsn;  // the earliest of those commits
  Lsn first_publish_lsn;
  Lsn last_publish_lsn;  // the same, unless several writes were combined to bound their number
};

struct TableExtracts {
  std::vector<PublishedExtract> extracts;  // by lower_lsn
  // These summarize the extracts that were evicted to bound that list.
  Lsn evicted_lsn;                 // their greatest position
  Lsn evicted_update_precedence;   // the greatest precedence of an update among them
  WrittenColumns evicted_columns;  // the columns that all of them wrote

  std::vector<ExcludingWrites> excluding_writes;  // in log order
};

// A table of a keep-newer load with --since that release 0.3.0 has published.
struct LegacyExtract {
  MapId table;
  Lsn lsn;
  int64_t unix_microseconds = 0;
  Lsn precedence;
};

// A name that a table lost, by a drop or a rename.
struct ReleasedName {
  uint64_t name_hash = 0;
  ObjectId table;
  Lsn lsn;
};

}  // namespace sidedb
