// See ExportRows::undone_loads. Sent between nodes.
#pragma once

#include "common/ids.h"

namespace sidedb {

// A load whose versions are undone wherever a write before revert_lsn has replaced them, since its revert has kept
// those keys.
struct UndoneLoad {
  Lsn publish_lsn;
  Lsn revert_lsn;
  bool is_held = false;  // the position before it is readable
};

}  // namespace sidedb
