// The page server role: it applies the log to its shard replicas, adopts published loads, and serves reads at an LSN.
#pragma once

#include "log_client/log_reader.h"
#include "runtime/node.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_page_server(const ClusterConfig& cluster, const NodeConfig& config);

// Is called once, on the loop that will use the reader.
using LogReaderFactory = std::function<std::unique_ptr<LogReader>()>;

// As start_page_server(), with another source of the log than the cluster's log nodes.
Task<Result<std::unique_ptr<Node>>> start_page_server_with_log(const ClusterConfig& cluster, const NodeConfig& config,
                                                               LogReaderFactory create_log_reader);

}  // namespace sidedb
