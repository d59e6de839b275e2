// Serves read leases, catalogs and replica reports.
#pragma once

#include "page_server/checkpointer.h"
#include "page_server/messages.h"
#include "page_server/prepared_loads.h"
#include "page_server/replica_verifier.h"

namespace sidedb {

// Belongs to the apply loop.
class MetadataService {
 public:
  MetadataService(ReplicaStore& store, const Checkpointer& checkpointer, const PreparedLoads& prepared_loads,
                  Executor& verification_pool)
      : store_(store),
        checkpointer_(checkpointer),
        prepared_loads_(prepared_loads),
        verifier_(store, verification_pool) {}

  Task<Result<ServerProgress>> renew_read_lease(RenewReadLease request);
  Task<Result<std::optional<CatalogPointer>>> get_catalog_at(GetCatalogAt request);
  Task<Result<ServerReport>> get_server_report(GetServerReport request);
  Task<Result<GetSharedSymbols::Response>> get_shared_symbols(GetSharedSymbols request);

 private:
  ServerProgress get_progress() const { return {store_.get_applied_lsn(), checkpointer_.get_flushed_lsn()}; }
  // After a disk loss a seal may still count on this replica, whose peer then has the only copy of the load.
  bool lacks_sealed_load(const Catalog& catalog, const Replica& replica) const;

  ReplicaStore& store_;
  const Checkpointer& checkpointer_;
  const PreparedLoads& prepared_loads_;
  ReplicaVerifier verifier_;
};

}  // namespace sidedb
