// The durable metadata of a page server, in one atomically replaced file. It describes the replicas at
// catalog_position without their memtables, which a restart refills from the log after each replica's flushed_lsn.
// These types are stored: see common/serialization.h before changing them.
#pragma once

#include <set>

#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"

namespace sidedb {

struct StoredRun {
  std::vector<StoredSegment> segments;
  std::optional<VersionStamp> load_stamp;
  RunKind kind = RunKind::kVersions;
};

struct StoredReplica {
  ReplicaMetadata metadata;
  KeyRange range;
  std::vector<StoredRun> runs;
};

struct ServerCheckpoint {
  NodeName server;
  Lsn catalog_position;
  Lsn history_horizon;
  StoredCatalogHistory catalog_history;
  std::vector<StoredReplica> replicas;
  LsnSet history_gaps;
  ClusterId cluster_id;  // zero in a checkpoint of release 0.1.0
};

using FileNameSet = std::set<std::string, std::less<>>;

std::vector<StoredRun> make_stored_runs(const Replica& replica);
// The files of the runs of replicas.
FileNameSet list_file_names(const std::vector<ReplicaPointer>& replicas);

// On the apply loop.
ServerCheckpoint make_checkpoint(ReplicaStore& store);
// Blocks. Makes the names of the segment files durable first. Returns the checkpoint's checksum.
Result<uint64_t> write_checkpoint(DataDirectory& directory, const ServerCheckpoint& checkpoint);
// Blocks.
Result<uint64_t> read_checkpoint_checksum(DataDirectory& directory);
// A missing or corrupt checkpoint yields the state of an empty server, and a missing or corrupt segment file
// an incomplete replica.
Task<Result<RecoveredState>> recover_state(DataDirectory& directory, Executor& pool);

}  // namespace sidedb
