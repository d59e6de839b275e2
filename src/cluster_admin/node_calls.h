// Sends one request to several nodes at once, on new connections.
#pragma once

#include "runtime/rpc.h"

namespace sidedb {

constexpr Duration kResponseTimeout = 1s;

template <typename Request>
Task<Result<typename Request::Response>> call_node(const NodeConfig& node, Request request) {
  RpcChannel channel(node.get_rpc_address());
  co_return co_await channel.call(request, kResponseTimeout);
}

template <typename Request, typename Response = Result<typename Request::Response>>
Task<std::map<NodeName, Response>> call_nodes(const std::vector<NodeConfig>& nodes, Request request) {
  std::vector<Task<Response>> calls;
  calls.reserve(nodes.size());
  for (const NodeConfig& node : nodes) calls.push_back(call_node(node, request));
  std::vector<Response> responses = co_await wait_for_all(std::move(calls));
  std::map<NodeName, Response> responses_by_node;
  for (size_t i = 0; i < nodes.size(); ++i) responses_by_node.emplace(nodes[i].name, std::move(responses[i]));
  co_return responses_by_node;
}

// Omits the nodes that do not answer or that refuse.
template <typename Request, typename Response = typename Request::Response>
Task<std::map<NodeName, Response>> collect_answers(const std::vector<NodeConfig>& nodes, Request request) {
  auto responses = co_await call_nodes(nodes, request);
  std::map<NodeName, Response> answers;
  for (auto& [name, response] : responses) {
    if (response) answers.emplace(name, *std::move(response));
  }
  co_return answers;
}

}  // namespace sidedb
