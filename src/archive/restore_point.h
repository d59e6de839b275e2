// Finds a position in an archive, and what is needed to restore it. Every call blocks.
#pragma once

#include "archive/layer_blocks.h"

namespace sidedb {

// Without lsn and time, it is the latest position. Among the timelines that have it, the newest is chosen.
struct RestoreTarget {
  Lsn lsn;
  std::optional<int64_t> unix_microseconds;
  TimelineId timeline;  // optional
};

struct RestorePoint {
  Timeline timeline;
  ArchiveState state;
  std::map<MapId, LayerSlice> logged_slices;  // the entries since the checkpoint, in memory

  Result<std::vector<LayerSlice>> list_slices(MapId table) const;
};

// kSnapshotTooOld if no timeline has target, or if its LSN may be of a lost history and target names no timeline. The
// second result is the last position that target may stand for.
Result<std::pair<Timeline, Lsn>> find_timeline(const Archive& archive, const RestoreTarget& target);
// target is narrowed by lsn, which find_timeline() has returned.
Result<RestorePoint> read_restore_point(const Timeline& timeline, Lsn lsn, const RestoreTarget& target);

std::string format_archive_time(int64_t unix_microseconds);

}  // namespace sidedb
