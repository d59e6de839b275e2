// The tables as they were before a published load.
#pragma once

#include "scan/snapshot_source.h"

namespace sidedb {

// Hides the indexes of tables, because the hold of a load keeps no history of them.
SnapshotPointer create_unindexed_snapshot(SnapshotPointer snapshot, std::span<const MapId> tables);

}  // namespace sidedb
