// The RPC on a loader's bulk address that checks constraints, and the form of its errors and those of a publish.
#pragma once

#include "bulk_load/constraints/load_constraints.h"
#include "common/error_reason.h"

namespace sidedb {

// Checks the part of a sealed load in a range of one of its maps against the rows at seal_lsn. The response has the
// foreign keys that lose a referenced value and have no CheckedForeignKey::child_key; their child tables need a scan.
struct CheckConstraints {
  static constexpr std::string_view kMethod = "loader.check_constraints";
  using Response = std::vector<ObjectId>;
  LoadId load;
  Lsn seal_lsn;
  UpdatedColumns updated_columns;
  MapId map;
  KeyRange range;
  ObjectId scanned_foreign_key;  // if set, the task is a part of that scan instead, and map is the child table
};

// A row that takes part in a violation. The load may have a record with its key.
struct ViolatingRow {
  MapId table;
  std::string key;
};

// The code of the elements of Error::fields that hold a serialized ViolatingRow. The driver removes them.
constexpr char kViolatingRowField = 'k';

// With kLockNotAvailable: conflicting transactions keep overlapping, so the driver stops repeating the publish.
constexpr ErrorReason kPublishStarved{"check_publish_starvation"};

}  // namespace sidedb
