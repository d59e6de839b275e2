// The tables as they were before a published load, and as they would be after a staged one.
#pragma once

#include "scan/snapshot_source.h"

namespace sidedb {

// Hides the indexes of tables, because the hold of a load keeps no history of them.
SnapshotPointer create_unindexed_snapshot(SnapshotPointer snapshot, std::span<const MapId> tables);

// load is staged in the catalog of snapshot.
SnapshotPointer create_preview_snapshot(SnapshotPointer snapshot, LoadId load);

}  // namespace sidedb
