// A loader's part of backups and restores.
#pragma once

#include "archive/archive_messages.h"
#include "loader/worker/build_task.h"
#include "loader/worker/entry_partitioner.h"
#include "page_client/held_position_reader.h"

namespace sidedb {

Task<Result<ArchivedRows>> archive_rows(TaskResources& resources, HeldPositionReader& reader, ArchiveRows request);
Task<Result<CheckpointResult>> write_checkpoint(TaskResources& resources, WriteCheckpoint request);

Task<Result<SplitSample>> sample_archive_split(TaskResources& resources, const SampleSplit& request,
                                               const ArchiveSplit& split);
Task<Result<MapOutput>> map_archive_split(TaskResources& resources, const MapSplit& request, const TablePlan* plan,
                                          const ArchiveSplit& split);

}  // namespace sidedb
