// The status requests with which callers detect the failure of a node while they wait for it.
#pragma once

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {

// All coroutines of one event loop that wait for a node share one object, and so one connection.
class HealthCheck {
 public:
  struct Failure {
    Error error;
    std::optional<TimePoint> crash_time;
  };

  static std::shared_ptr<HealthCheck> acquire_instance(const NodeConfig& node);
  explicit HealthCheck(const NodeConfig& node);

  // Sends the next request if it is due. After a failure, acquire_instance() returns another object.
  Task<std::optional<Failure>> poll_failure();

 private:
  const std::string node_name_;
  RpcChannel channel_;
  TimePoint next_request_time_;
  std::optional<Future<Result<NodeStatus>>> response_;
  std::optional<Failure> failure_;
};

}  // namespace sidedb
