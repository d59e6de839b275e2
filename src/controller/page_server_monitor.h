// Polls every page server for its replicas, and judges which servers are alive.
#pragma once

#include "controller/placement_planner.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class PageServerMonitor {
 public:
  PageServerMonitor(const ClusterConfig& cluster, Duration death_timeout);

  // Asks for reports at or after minimum_lsn. Waits only briefly, and only for the servers that were responsive.
  Task<PageServerViews> poll_servers(Lsn minimum_lsn);

  // Restarts every server's timeout, after a period in which this node could not observe them.
  void reset_timeouts();

 private:
  struct Server {
    explicit Server(Address address) : channel(std::move(address)) {}

    RpcChannel channel;
    PageServerView view;
    TimePoint last_response;
    bool is_polling = false;
  };

  static Task<Ok> poll_server(Server& server, Lsn minimum_lsn);

  Duration death_timeout_;
  std::map<NodeName, Server> servers_;
};

}  // namespace sidedb
