// Checkpoints bound the log that a restore replays, and let older objects expire. Every call blocks.
#pragma once

#include "archive/archive.h"

namespace sidedb {

struct CheckpointResult {
  CheckpointName name;
  std::vector<MapId> fragmented_tables;  // a full layer of each would be cheaper to keep and to restore
};

// Writes the state at lsn, with the log since previous as new layers. full_layers are finished and not after lsn, and
// replace the older layers of their tables.
Result<CheckpointResult> write_checkpoint(const Timeline& timeline, const CheckpointName& previous, Lsn lsn,
                                          std::span<const LayerId> full_layers);

// Deletes the objects that only positions before first_lsn need. first_lsn is that of a checkpoint.
Status delete_objects_before(const Timeline& timeline, Lsn first_lsn);

// Deletes the timelines before current that end before a time, or never became restorable.
Status delete_expired_timelines(const Timeline& current, int64_t unix_microseconds);

}  // namespace sidedb
