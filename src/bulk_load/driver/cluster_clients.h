// A driver's connections to the log, the primary, the controller and the page servers.
#pragma once

#include "log_client/log_reader.h"
#include "page_client/page_client.h"
#include "protocol/primary_messages.h"
#include "runtime/failover_channel.h"

namespace sidedb {

// Belongs to the event loop that created it and lives as long as its node.
class ClusterClients {
 public:
  explicit ClusterClients(const ClusterConfig& cluster);

  const ClusterConfig& get_cluster() const { return cluster_; }
  FailoverChannel& get_controller() { return controller_; }
  PageClient& get_page_client();
  RpcChannel& get_bulk_channel(const NodeConfig& node) { return bulk_channels_.get_channel(node.get_bulk_address()); }

  // These two include every record acknowledged before the call.
  Task<Result<Lsn>> read_latest_lsn();
  Task<Result<CatalogPointer>> read_latest_catalog();
  // The newest catalog read so far. Requires an earlier successful read.
  const CatalogPointer& get_cached_catalog() const { return catalog_; }

  // Up to limit published loads from first_label on. They are at least as new as get_cached_catalog().
  Task<Result<LabelPage>> read_labels(std::string first_label, uint32_t limit);
  // Considers every record acknowledged before this call.
  Task<Result<LsnBounds>> find_lsn_at_time(int64_t unix_microseconds);

  // Returns once the record is durable.
  Task<Result<ProposalResult>> append_empty_record();
  // The change may commit more than once, and may have committed after any retryable error.
  Task<Result<ProposalResult>> propose_change(CatalogChange change);

 private:
  const ClusterConfig& cluster_;
  std::unique_ptr<LogReader> log_reader_;
  std::unique_ptr<PageClient> page_client_;
  FailoverChannel primary_;
  FailoverChannel controller_;
  RpcChannelPool bulk_channels_;
  CatalogPointer catalog_;
};

}  // namespace sidedb
