// Serves read leases, catalogs and replica reports.
#pragma once

#include "page_server/history/catalog_files.h"
#include "page_server/loads/prepared_loads.h"
#include "page_server/persistence/checkpointer.h"
#include "page_server/repair/replica_verifier.h"
#include "page_server/reports/report_tracker.h"
#include "protocol/page_server_messages.h"

namespace sidedb {

// Belongs to the apply loop.
class MetadataService {
 public:
  MetadataService(ReplicaStore& store, DataDirectory& directory, CatalogFiles& catalog_files,
                  Checkpointer& checkpointer, const PreparedLoads& prepared_loads, Executor& verification_pool)
      : store_(store),
        catalog_files_(catalog_files),
        checkpointer_(checkpointer),
        prepared_loads_(prepared_loads),
        verifier_(store, directory, checkpointer, verification_pool),
        report_tracker_(store.get_config().settings.hot_shard_requests_per_second / kRateResolutionDivisor) {}

  Task<Result<ServerProgress>> renew_read_lease(RenewReadLease request);
  Task<Result<CatalogUpdate>> get_catalog_at(GetCatalogAt request);
  Task<Result<ServerReport>> get_server_report(GetServerReport request);
  Task<Result<ReplicaChanges>> poll_replica_changes(PollReplicaChanges request);
  Task<Result<IncompleteReplicas>> list_incomplete_replicas(ListIncompleteReplicas request);
  Task<Result<ListDroppedReplicas::Response>> list_dropped_replicas(ListDroppedReplicas request);
  Task<Result<GetSharedSymbols::Response>> get_shared_symbols(GetSharedSymbols request);

 private:
  // What a report says of a replica's runs, which change far less often than the controller polls.
  struct RunEstimates {
    std::vector<std::weak_ptr<const SortedRun>> runs;
    SizeEstimate size;
    std::pair<uint64_t, uint64_t> row_bounds;
    std::string middle_key;
  };

  const RunEstimates& get_run_estimates(const Replica& replica);
  std::vector<DroppedReplica> describe_dropped_replicas() const;
  static constexpr uint64_t kRateResolutionDivisor = 64;

  ServerProgress get_progress() const { return {store_.get_applied_lsn(), checkpointer_.get_flushed_lsn()}; }
  // As ReplicaReport::is_complete.
  bool is_complete_copy(const Catalog& catalog, const Replica& replica) const;
  bool is_joining(const Catalog& catalog, const Replica& replica) const;
  // After a disk loss a seal may still count on this replica, whose peer then has the only copy of the load.
  bool lacks_sealed_load(const Catalog& catalog, const Replica& replica) const;

  ReplicaStore& store_;
  CatalogFiles& catalog_files_;
  const Checkpointer& checkpointer_;
  const PreparedLoads& prepared_loads_;
  absl::flat_hash_map<ShardId, RunEstimates> run_estimates_;
  ReplicaVerifier verifier_;
  ReportTracker report_tracker_;
};

}  // namespace sidedb
