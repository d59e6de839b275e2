// Calls to several log nodes at once, and the rules by which their responses form a quorum.
#pragma once

#include <deque>

#include "common/log_configuration.h"
#include "protocol/log_messages.h"
#include "runtime/rpc.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Indexed by log node.
using LogNodeStates = std::vector<std::optional<LogNodeState>>;

// A channel to each log node of a configuration. It belongs to one loop. References to channels stay valid.
class LogNodeChannels {
 public:
  LogNodeChannels(const ClusterConfig& cluster, Address (NodeConfig::*get_address)() const);

  // Moves to the latest configuration that the process has learned. Returns true if that is a change.
  bool refresh_configuration();
  // Gives the process the configuration of state, which must be from a log node of its cluster.
  void learn_configuration(const LogNodeState& state) const {
    cluster_.members.update_quorum_members(state.quorum_members);
  }
  const LogConfiguration& get_configuration() const { return configuration_; }
  RpcChannel& get_channel(const NodeConfig& node);
  RpcChannel& operator[](size_t index) { return get_channel(*configuration_.nodes[index]); }
  size_t size() const { return configuration_.get_index_count(); }

 private:
  const ClusterConfig& cluster_;
  Address (NodeConfig::*get_address_)() const;
  LogConfiguration configuration_;
  std::map<const NodeConfig*, RpcChannel> channels_;
};

LogNodeChannels create_log_node_channels(const ClusterConfig& cluster, Address (NodeConfig::*get_address)() const);

constexpr size_t get_majority(size_t node_count) { return node_count / 2 + 1; }

// Majorities of different numbers of nodes need not overlap. kConfigFileError unless the node that has reported state
// counts node_count log nodes too.
Status check_log_node_count(const LogNodeState& state, size_t node_count);

// The indexes of the states that may be counted together. It omits nodes that do not vote, are recovering or have a
// later configuration, and nodes of which another state knows a later incarnation: such a node may have lost its disk,
// and been rebuilt without what it reported here.
std::vector<size_t> select_quorum_members(const LogConfiguration& configuration, const LogNodeStates& states);

// The greatest LSN that a majority has flushed in term, while term was their current one; zero if there is none.
Lsn compute_commit_lsn(const LogConfiguration& configuration, const LogNodeStates& states, Term term);

// True if a majority has stored configuration while term was their current one, and none of them has lost it since.
bool is_configuration_installed(const LogConfiguration& configuration, const LogNodeStates& states, Term term);

// Yields the results of calls in the order of their completion. It belongs to one loop. Calls that are pending when it
// is destroyed run to their end unobserved.
template <typename Response>
class ConcurrentCalls {
 public:
  struct NodeResponse {
    size_t node_index = 0;
    Result<Response> result;
  };

  ConcurrentCalls() = default;
  // Sends request to every node.
  template <typename Request>
  ConcurrentCalls(LogNodeChannels& channels, const Request& request, Duration timeout) {
    for (const size_t index : channels.get_configuration().list_member_indexes()) {
      add_call(index, channels[index].call(request, timeout));
    }
  }

  void add_call(size_t node_index, Task<Result<Response>> call) {
    ++pending_count_;
    spawn(await_call(queue_, node_index, std::move(call)));
  }

  size_t get_pending_count() const { return pending_count_; }

  // Returns null if no response has arrived.
  std::unique_ptr<NodeResponse> take_response() {
    if (queue_->responses.empty()) return nullptr;
    std::unique_ptr<NodeResponse> response = std::move(queue_->responses.front());
    queue_->responses.pop_front();
    --pending_count_;
    return response;
  }

  // Returns null if no call is pending, or after timeout.
  Task<std::unique_ptr<NodeResponse>> wait_for_response(Duration timeout = 1h) {
    if (pending_count_ == 0) co_return nullptr;
    while (queue_->responses.empty()) {
      if (!co_await queue_->arrival.wait_for(timeout)) co_return nullptr;
    }
    co_return take_response();
  }

 private:
  struct ResponseQueue {
    std::deque<std::unique_ptr<NodeResponse>> responses;
    Notifier arrival;
  };

  static Task<> await_call(std::shared_ptr<ResponseQueue> queue, size_t node_index, Task<Result<Response>> call) {
    Result<Response> result = co_await call;
    queue->responses.push_back(std::make_unique<NodeResponse>(node_index, std::move(result)));
    queue->arrival.notify();
  }

  std::shared_ptr<ResponseQueue> queue_ = std::make_shared<ResponseQueue>();
  size_t pending_count_ = 0;
};

}  // namespace sidedb
