// Serves ForwardRead: the primary's reads from this page server's group, which then share packets.
#pragma once

#include "page_server/reads/row_service.h"
#include "page_server/replicas/log_binding.h"
#include "protocol/forwarded_read_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Thread-safe. It lives as long as its node.
class ReadForwarder {
 public:
  ReadForwarder(const ClusterConfig& cluster, const NodeConfig& config, const LogBinding& binding, RowService& rows)
      : cluster_(cluster), config_(config), binding_(binding), rows_(rows) {}

  // loops are those on which server will listen.
  void add_handlers(RpcServer& server, const std::vector<EventLoop*>& loops);

 private:
  template <typename Read>
  Task<Result<typename ForwardRead<Read>::Response>> forward_read(ForwardRead<Read> request);

  Task<Result<ReadRows::Response>> serve_read(ReadRows read) { return rows_.read_rows(std::move(read)); }
  Task<Result<ReadRange::Response>> serve_read(ReadRange read) { return rows_.read_range(std::move(read)); }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  const LogBinding& binding_;
  RowService& rows_;
  std::map<const EventLoop*, RpcChannelPool> channels_;
};

}  // namespace sidedb
