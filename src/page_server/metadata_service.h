// Serves read leases, catalogs and replica reports.
#pragma once

#include "page_server/checkpointer.h"
#include "page_server/messages.h"

namespace sidedb {

// Belongs to the apply loop.
class MetadataService {
 public:
  MetadataService(ReplicaStore& store, const Checkpointer& checkpointer) : store_(store), checkpointer_(checkpointer) {}

  Task<Result<ServerProgress>> renew_read_lease(RenewReadLease request);
  Task<Result<std::optional<CatalogPointer>>> get_catalog_at(GetCatalogAt request);
  Task<Result<ServerReport>> get_server_report(GetServerReport request);

 private:
  ServerProgress get_progress() const { return {store_.get_applied_lsn(), checkpointer_.get_flushed_lsn()}; }

  ReplicaStore& store_;
  const Checkpointer& checkpointer_;
};

}  // namespace sidedb
