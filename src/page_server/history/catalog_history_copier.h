// A server that has skipped a truncated part of the log copies that part's catalogs from a peer, as its replicas copy
// the rows, so that the snapshots there stay usable. It replaces a damaged file of catalogs likewise.
#pragma once

#include "page_server/history/catalog_files.h"
#include "page_server/persistence/checkpointer.h"
#include "page_server/transfer/peer_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the apply loop.
class CatalogHistoryCopier {
 public:
  CatalogHistoryCopier(const ClusterConfig& cluster, ReplicaStore& store, CatalogFiles& files,
                       Checkpointer& checkpointer);

  // Never returns.
  Task<> restore_history();
  Task<Result<CatalogHistoryPart>> export_history(ExportCatalogHistory request);
  // Whether a hold or a lease needs catalogs that a peer may have, and that are not durable on this server yet.
  bool is_recovering() const;

 private:
  // Those that may still be read, and whose catalogs the server lacks.
  LsnSet list_missing_positions() const;
  // kWrongServer once peer has none of the remaining positions.
  Task<Status> copy_history(const NodeConfig& peer);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  CatalogFiles& files_;
  Checkpointer& checkpointer_;
  RpcChannelPool channels_;
  Notifier view_notifier_;
  LsnSet unavailable_positions_;      // missing ones that no peer has either
  uint64_t required_checkpoint_ = 0;  // lists the last copied file that has a reader
};

}  // namespace sidedb
