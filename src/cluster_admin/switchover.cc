#include "cluster_admin/switchover.h"

#include "log_client/quorum.h"

namespace sidedb {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeInterval = 20ms;
constexpr Duration kPrimaryTimeout = 15s;

}  // namespace

Task<Result<ServingPrimary>> wait_for_primary(const ClusterConfig& cluster, Term previous_term) {
  const std::vector<const NodeConfig*> candidates = cluster.list_primary_candidates();
  RpcChannelPool channels;
  for (const TimePoint deadline = get_monotonic_time() + kPrimaryTimeout; get_monotonic_time() < deadline;) {
    ConcurrentCalls<Term> calls;
    for (size_t index = 0; index < candidates.size(); ++index) {
      calls.add_call(index,
                     channels.get_channel(candidates[index]->get_rpc_address()).call(GetServedTerm{}, kProbeTimeout));
    }
    while (const auto response = co_await calls.wait_for_response()) {
      if (response->result && *response->result > previous_term) {
        co_return ServingPrimary{candidates[response->node_index], *response->result};
      }
    }
    co_await sleep_for(kProbeInterval);
  }
  co_return make_error(ErrorCode::kUnavailable, "no primary is available after {} s", kPrimaryTimeout / 1s);
}

Task<Result<SwitchoverResult>> switch_primary(const ClusterConfig& cluster, NodeName successor, Duration grace_period) {
  if (!successor.empty() && std::ranges::count(cluster.list_primary_candidates(), successor, &NodeConfig::name) == 0) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "the cluster has no primary or standby \"{}\"", successor);
  }
  SIDEDB_CO_ASSIGN(const ServingPrimary previous, co_await wait_for_primary(cluster, Term()));
  if (previous.node->name == successor) co_return SwitchoverResult{successor, successor};
  RpcChannel channel(previous.node->get_rpc_address());
  const SwitchOver request{previous.term, successor, static_cast<uint32_t>(grace_period / 1ms)};
  SIDEDB_CO_ASSIGN(SwitchoverResult result, co_await channel.call(request, grace_period + kPrimaryTimeout));
  SIDEDB_CO_ASSIGN(const ServingPrimary current, co_await wait_for_primary(cluster, previous.term));
  if (current.node->name == result.successor) co_return result;
  co_return make_error(ErrorCode::kUnavailable, "{} did not take over; the primary is {}", result.successor,
                       current.node->name);
}

}  // namespace sidedb
