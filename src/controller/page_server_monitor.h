// Polls every page server for the changes of its replicas, and judges which servers are alive.
#pragma once

#include "placement/placement_input.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class PageServerMonitor {
 public:
  PageServerMonitor(const ClusterConfig& cluster, const Settings& settings) : cluster_(cluster), settings_(settings) {}

  // Asks for reports at or after minimum_lsn. Waits only briefly, and only for the servers that were responsive.
  Task<> poll_servers(Lsn minimum_lsn);
  // The cluster's page servers as of the last poll. Late responses change the views at any suspension point.
  const PageServerViews& get_views() const { return views_; }
  const ShardRates& get_shard_rates() const { return shard_rates_; }

  // Restarts every server's timeout, after a period in which this node could not observe them.
  void reset_timeouts();
  void set_lagging_servers(const std::set<NodeName>& servers);

 private:
  struct Connection {
    explicit Connection(Address address) : channel(std::move(address)) {}

    RpcChannel channel;
    TimePoint last_response = get_monotonic_time();
    uint64_t report_token = 0;
    bool is_polling = false;
  };

  void update_membership();
  Task<Ok> poll_server(Connection& connection, PageServerView& view, Lsn minimum_lsn) const;
  static Task<Status> fetch_changes(Connection& connection, PageServerView& view, Lsn minimum_lsn);
  Liveness judge_silent_server(const Connection& connection) const;
  void update_shard_rates();

  const ClusterConfig& cluster_;
  const Settings& settings_;
  std::map<NodeName, Connection> connections_;
  PageServerViews views_;  // has the same keys
  ShardRates shard_rates_;
  TimePoint rate_update_time_ = get_monotonic_time();
};

}  // namespace sidedb
