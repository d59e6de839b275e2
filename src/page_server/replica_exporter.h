// The source side of a shard copy.
#pragma once

#include "page_server/flusher.h"
#include "page_server/peer_messages.h"

namespace sidedb {

// Belongs to the apply loop.
class ReplicaExporter {
 public:
  ReplicaExporter(ReplicaStore& store, Checkpointer& checkpointer, Flusher& flusher)
      : store_(store), checkpointer_(checkpointer), flusher_(flusher) {}

  Task<Result<ReplicaExport>> export_replica(ExportReplica request);
  Task<Status> release_export(ReleaseExport request);

 private:
  Result<ReplicaPointer> get_complete_replica(ShardId shard) const;

  ReplicaStore& store_;
  Checkpointer& checkpointer_;
  Flusher& flusher_;
};

}  // namespace sidedb
