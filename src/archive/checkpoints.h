// Checkpoints bound the log that a restore replays, and let older objects expire. Every call blocks.
#pragma once

#include "archive/archive.h"

namespace sidedb {

struct CheckpointResult {
  CheckpointName name;
  std::vector<MapId> fragmented_tables;  // a full layer of each would be cheaper to keep and to restore
};

// Writes the state at lsn, with the log since previous as new layers. full_layers are finished and not after lsn, and
// replace the older layers of their tables. Its time is at most maximum_time. An existing checkpoint of the same name
// stays, because expiry may have relied on it.
Result<CheckpointResult> write_checkpoint(const Timeline& timeline, const CheckpointName& previous, Lsn lsn,
                                          std::span<const LayerId> full_layers, int64_t maximum_time);

// Deletes the objects that only positions before first_lsn need. first_lsn is that of a checkpoint.
Status delete_objects_before(const Timeline& timeline, Lsn first_lsn);

// The latest of checkpoints that is not later than a time, or first if none of them follows first.
ArchivePosition find_first_retained_position(std::span<const CheckpointName> checkpoints, ArchivePosition first,
                                             int64_t unix_microseconds);

// Deletes the positions before a time from the timelines before current. The last checkpoint of each stays until
// is_current_restorable.
Status expire_earlier_timelines(const Timeline& current, bool is_current_restorable, int64_t unix_microseconds);

}  // namespace sidedb
