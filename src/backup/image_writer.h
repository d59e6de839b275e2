// The archiver's bulk work, which it sends to loaders.
#pragma once

#include "archive/archive_messages.h"
#include "bulk_load/driver/cluster_clients.h"
#include "page_client/held_position_reader.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Belongs to the archiver's loop, and lives as long as its node.
struct ArchiverResources {
  explicit ArchiverResources(const ClusterConfig& cluster);

  ClusterClients clients;
  HeldPositionReader held_positions;
  // Its position is that of the archive, which need not be one of the log.
  std::unique_ptr<LogReader> log_reader;
  Executor& log_pool;  // writes only chunks and heads, so that they never wait for other objects
  Executor& pool;
  // Long images have slots of their own, so that they do not delay that of a load.
  Semaphore load_slots;
  Semaphore full_slots;
  size_t next_loader_index = 0;
};

// Writes the layers that the archive lacks. An image at base_lsn also gets the timeline's first checkpoint. It ends
// early once is_stopped is set. kSnapshotTooOld if the image's position is no longer held.
Task<Status> write_image(ArchiverResources& resources, const Timeline& timeline, const PendingImage& image,
                         Lsn base_lsn, const bool& is_stopped);

Task<Result<CheckpointResult>> request_checkpoint(ArchiverResources& resources, WriteCheckpoint request);

}  // namespace sidedb
