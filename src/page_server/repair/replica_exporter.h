// The source side of a shard copy.
#pragma once

#include "page_server/persistence/flusher.h"
#include "page_server/transfer/peer_messages.h"

namespace sidedb {

// Belongs to the apply loop.
class ReplicaExporter {
 public:
  ReplicaExporter(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Flusher& flusher,
                  Executor& pool)
      : store_(store), directory_(directory), checkpointer_(checkpointer), flusher_(flusher), pool_(pool) {}

  Task<Result<ReplicaExport>> export_replica(ExportReplica request);
  Task<Status> release_export(ReleaseExport request);

 private:
  Result<ReplicaPointer> get_source_replica(const ExportReplica& request) const;
  // A replica without memtables, whose runs hold only the keys of replica in ranges.
  Task<Result<ReplicaPointer>> extract_ranges(ReplicaPointer replica, const KeyRanges& ranges);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  Flusher& flusher_;
  Executor& pool_;
};

}  // namespace sidedb
