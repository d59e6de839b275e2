// The clients of a simulated cluster. Each runs on the calling loop until its machine ends, and records what it does in
// the workload's history.
#pragma once

#include <deque>

#include "bulk_load/load_driver.h"
#include "primary/primary.h"
#include "simulation/cluster/workload_schema.h"

namespace sidedb {

// Runs on the machine of node, whenever that is the primary. Creates the tables if they do not exist. A read-only
// client keeps running on a deposed primary, where the others wait for their commits.
Task<> run_transaction_client(Workload& workload, PrimaryNode& node, std::function<bool()> is_read_only);

// Runs one load at a time. After a restart it first repeats the unfinished load under its label.
Task<> run_load_client(Workload& workload, LoadDriver& driver, std::optional<size_t>& unfinished_load);

Task<> run_scan_client(Workload& workload, const ClusterConfig& cluster);

struct NodeReplacement {
  NodeConfig new_node;
  NodeName old_node;
};

// Adds the new node, then drains and removes the old one, and takes the replacement off the queue.
Task<> run_membership_client(Workload& workload, const ClusterConfig& cluster,
                             std::deque<NodeReplacement>& replacements);

// Follows the log into History::log, Workload::catalog and Workload::log_start_lsn.
Task<> run_log_observer(Workload& workload, const ClusterConfig& cluster);

// Reads every replica of the data tables directly at lsn, as scans of one copy each, and checks that every replica of
// their indexes has an entry for each row. catalog is the one at lsn.
Task<Status> read_every_replica(Workload& workload, const ClusterConfig& cluster, const Catalog& catalog, Lsn lsn);

}  // namespace sidedb
