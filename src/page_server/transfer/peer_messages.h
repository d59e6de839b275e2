// The RPCs between page servers, with which one copies a shard or a load's objects from another.
#pragma once

#include "page_server/persistence/server_checkpoint.h"
#include "storage/segment/segment_salvage.h"

namespace sidedb {

// ---- On the RPC address ----

// The runs of a replica. They hold every load published up to lsn, every mutation up to the requested
// flushed_lsn, and nothing after lsn.
struct ReplicaExport {
  uint64_t export_id = 0;
  Lsn lsn;
  Lsn history_horizon;
  std::vector<StoredRun> runs;  // newest first
  LsnSet history_gaps;
};

// Flushes the replica if necessary, and keeps its files until ReleaseExport or a timeout. kWrongServer unless the
// replica is complete, or is damaged only outside the requested ranges.
struct ExportReplica {
  static constexpr std::string_view kMethod = "page_server.export_replica";
  using Response = ReplicaExport;
  ShardId shard;
  Lsn minimum_lsn;
  Lsn flushed_lsn;   // at most minimum_lsn
  KeyRanges ranges;  // unless it is empty, the runs are new files with only the keys in these ranges
};

struct ReleaseExport {
  static constexpr std::string_view kMethod = "page_server.release_export";
  using Response = Ok;
  uint64_t export_id = 0;
  std::string corrupt_file_name;  // a file whose copy failed verification, if any
};

// The catalogs of a last range of positions. kWrongServer if the server has none of them.
struct ExportCatalogHistory {
  static constexpr std::string_view kMethod = "page_server.export_catalog_history";
  using Response = CatalogHistoryPart;
  LsnSet positions;
};

struct CollectedHistory {
  RetentionHorizons server;                       // the positions for which the server refuses a lease
  std::map<ShardId, RetentionHorizons> replicas;  // of its complete replicas among the requested shards
};

struct GetCollectedHistory {
  static constexpr std::string_view kMethod = "page_server.get_collected_history";
  using Response = CollectedHistory;
  std::vector<ShardId> shards;  // ascending
};

// ---- On the repair address ----

// Returns up to kUploadPartBytes of a segment file. kUndefinedFile if the server does not have it.
struct ReadFilePart {
  static constexpr std::string_view kMethod = "page_server.read_file_part";
  using Response = std::string;
  std::string file_name;
  uint32_t part_index = 0;
};

}  // namespace sidedb
