// Runs the requests of loader_tasks.h on a cluster's loaders.
#pragma once

#include "bench/loader_tasks.h"

namespace sidedb {

// The functions block, and repeat the tasks of a failed loader on others. Not thread-safe.
class TaskDispatcher {
 public:
  TaskDispatcher(const ClusterConfig& cluster, EventLoop& loop);

  // Loaders with the same host and first import directory share a disk.
  size_t count_input_disks() const { return loaders_by_disk_.size(); }
  // Spreads one batch of the rows over the disks, in proportion to their loaders. nullopt means voyages.
  Status write_input(const std::optional<ShipmentSet>& shipments, Part batch = {});
  Status remove_input();

  Result<BaseTotals> compute_base_totals(const ShipmentSet& last_refresh);
  // Of every row that the scan workers return for shipments.
  Result<TableChecksum> checksum_shipments(uint64_t table_rows);
  // The bytes per second of one loader per disk, all at once.
  Result<double> measure_bandwidth(const MeasureBandwidth& request);

 private:
  template <typename Request>
  struct Assignment {
    Request request;
    std::vector<NodeName> candidates;  // empty: any loader
  };

  // Calls add_response on loop_ for each task.
  template <typename Request>
  Status run_tasks(const std::vector<Assignment<Request>>& assignments, const auto& add_response);
  template <typename Request>
  Status run_on_each_disk(const Request& request, const auto& add_response);
  std::vector<Part> divide_keys(uint64_t table_rows) const;

  EventLoop& loop_;
  std::vector<const NodeConfig*> loaders_;
  std::map<std::pair<std::string, std::string>, std::vector<NodeName>> loaders_by_disk_;
};

}  // namespace sidedb
