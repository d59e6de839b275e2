// Routes reads to page servers: batching, hedging, failover between replicas and shard-map refresh.
#pragma once

#include <functional>

#include "common/cluster_config.h"
#include "protocol/load_confirmation_messages.h"
#include "protocol/load_preview_messages.h"
#include "protocol/row_export_messages.h"
#include "runtime/task.h"

namespace sidedb {

class ReadCoalescer;

// Returns the newest catalog that the caller can get, for routing to map. is_stale is true after page servers refused
// a read under the previous result. For a dropped map it may return an older catalog that still has it.
using RoutingCatalogSource = std::function<Task<CatalogPointer>(MapId map, bool is_stale)>;

// Belongs to the event loop that created it and lives as long as its node. Reads are retried on any replica until they
// succeed, fail for a reason that a retry cannot remove, or have been failing for 30 s. An unknown map is
// kUndefinedTable.
class PageClient {
 public:
  virtual ~PageClient() = default;
  static std::unique_ptr<PageClient> create(const ClusterConfig& cluster, RoutingCatalogSource catalog_source,
                                            ReadCoalescer* coalescer = nullptr);

  // Reads started in one loop iteration share one message per server. The result has no error field set.
  virtual Task<Result<RowReadResult>> read_row(RowRead read) = 0;
  virtual Task<Result<RangeReadResult>> read_range(ReadRange read) = 0;
  // Continue at resume_key until it is empty.
  virtual Task<Result<ScanResponse>> scan_range(ScanRange scan) = 0;
  // range is inside one shard.
  virtual Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict request) = 0;
  virtual Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad request) = 0;
  virtual Task<Result<GetLoadKeyFilters::Response>> get_load_key_filters(GetLoadKeyFilters request) = 0;
  virtual Task<Result<PreviewBatch>> preview_load(PreviewLoad request) = 0;
  virtual Task<Result<RangeReadResult>> export_rows(ExportRows request) = 0;
  virtual Task<Result<MapSample>> sample_map(SampleMap request) = 0;
  virtual Task<Result<DuplicateSearch>> find_duplicate_entry(FindDuplicateEntry request) = 0;

  // One attempt, on one server.
  virtual Task<Result<MissingRanges>> confirm_load(NodeName server, ConfirmLoad request, Duration timeout) = 0;

  // The catalog at exactly lsn, from any page server.
  virtual Task<Result<CatalogPointer>> read_catalog_at(Lsn lsn) = 0;

  // Renews holder's lease on every page server and returns the progress of those that answer within timeout.
  virtual Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease lease, Duration timeout) = 0;
  // The same for every page server's report.
  virtual Task<std::map<NodeName, Result<ServerReport>>> read_server_reports(GetServerReport request,
                                                                             Duration timeout) = 0;
};

}  // namespace sidedb
