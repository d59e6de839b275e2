// The primary and standby roles. A node is a standby until it wins an election; only then does it listen on its SQL
// address, so a client with several hosts moves on to the next one.
#pragma once

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "sql/engine.h"

namespace sidedb {

class PrimaryNode : public Node {
 public:
  // A session without SQL, for the calling event loop of this node. Null while the node is a standby.
  virtual std::unique_ptr<EngineSession> create_engine_session() = 0;
};

// See runtime/node.h. The node is a PrimaryNode.
Task<Result<std::unique_ptr<Node>>> start_primary(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
