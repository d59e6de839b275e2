// The RPCs on a loader's bulk address with which the archiver writes layers and checkpoints. They can be repeated.
#pragma once

#include "archive/checkpoints.h"

namespace sidedb {

struct ArchivedRows {
  std::vector<LayerBlock> blocks;
  std::optional<KeyRange> remaining;
};

// Writes the blocks of a bounded prefix of range, for a layer of kind kFull or kLoad whose position is held.
struct ArchiveRows {
  static constexpr std::string_view kMethod = "loader.archive_rows";
  using Response = ArchivedRows;
  std::string url;
  TimelineId timeline;
  LayerId layer;
  KeyRange range;
};

// See write_checkpoint().
struct WriteCheckpoint {
  static constexpr std::string_view kMethod = "loader.write_checkpoint";
  using Response = CheckpointResult;
  std::string url;
  TimelineId timeline;
  CheckpointName previous;
  Lsn lsn;
  std::vector<LayerId> full_layers;
  int64_t maximum_time = 0;
};

}  // namespace sidedb
