// Row versions and the one rule that decides which of them a read sees.
#pragma once

#include <string>

#include "common/ids.h"

namespace sidedb {

enum class VersionKind : uint8_t { kRow, kTombstone };

// A transaction's versions have its commit LSN in both fields. A load's versions become visible at the publish LSN;
// their precedence is the publish LSN too, except for the table rows of a keep-newer load (see PublishLoad).
struct VersionStamp {
  // Declaration order is comparison order: among the versions of a key that are visible, the greatest stamp wins.
  Lsn precedence;
  Lsn visibility;

  bool is_visible_at(Lsn snapshot) const { return visibility <= snapshot; }
  auto operator<=>(const VersionStamp&) const = default;
};

// The winning version of a key. A key without any version is a tombstone with a zero stamp.
struct RowVersion {
  VersionKind kind = VersionKind::kTombstone;
  VersionStamp stamp;
  std::string row;  // format: common/row.h; empty for tombstones and index entries

  bool operator==(const RowVersion&) const = default;
};

struct KeyedVersion {
  std::string key;
  RowVersion version;

  bool operator==(const KeyedVersion&) const = default;
};

}  // namespace sidedb
