// A server that has skipped a truncated part of the log copies that part's catalogs from a peer, as its replicas copy
// the rows, so that the snapshots there stay usable.
#pragma once

#include "page_server/persistence/checkpointer.h"
#include "page_server/transfer/peer_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the apply loop.
class CatalogHistoryCopier {
 public:
  CatalogHistoryCopier(const ClusterConfig& cluster, ReplicaStore& store, Checkpointer& checkpointer);

  // Never returns.
  Task<> restore_history();
  Task<Result<StoredCatalogHistory>> export_history(ExportCatalogHistory request);

 private:
  // True if a position that may still be read precedes the catalogs.
  bool lacks_history() const;
  Task<Status> copy_history(const NodeConfig& peer);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  Checkpointer& checkpointer_;
  RpcChannelPool channels_;
  Notifier view_notifier_;
};

}  // namespace sidedb
