// The primary's requests to the nodes that do the bulk work of DDL.
#pragma once

#include <mutex>

#include "catalog/table_copy.h"
#include "common/cluster_config.h"
#include "protocol/scan_messages.h"
#include "runtime/task.h"

namespace sidedb {

class LoadDriver;

// Thread-safe. It works on an event loop of its own, which its first call starts, and lives as long as its node.
class BulkDdlClient {
 public:
  explicit BulkDdlClient(const ClusterConfig& cluster);
  ~BulkDdlClient();

  // Runs the load that fills copy.target. Setting is_canceled aborts it.
  Task<Status> copy_table(TableCopy copy, std::shared_ptr<const std::atomic<bool>> is_canceled);
  // Asks each scan worker until one is available.
  Task<Result<FindFirstRow::Response>> find_first_row(FindFirstRow request) const;
  const ClusterConfig& get_cluster() const { return cluster_; }
  bool has_loaders() const { return !cluster_.list_nodes(Role::kLoader).empty(); }

 private:
  const ClusterConfig& cluster_;
  std::once_flag loop_creation_;
  EventLoop* loop_ = nullptr;
  std::unique_ptr<LoadDriver> driver_;  // belongs to loop_
};

}  // namespace sidedb
