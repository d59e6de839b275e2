#include "gateway/backend_pool.h"

#include <algorithm>
#include <set>

#include "protocol/scan_metrics.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeInterval = 200ms;
constexpr Duration kRetryInterval = 20ms;

}  // namespace

Task<> BackendPool::probe_members() {
  std::set<NodeName> probed_nodes;
  for (;;) {
    const Lsn version = cluster_.members.get_version();
    for (const NodeConfig* node : cluster_.list_nodes(Role::kScanWorker)) {
      if (probed_nodes.insert(node->name).second) spawn(probe_periodically(backends_.emplace_back(*node)));
    }
    while (cluster_.members.get_version() == version) co_await sleep_for(kProbeInterval);
  }
}

Task<BackendPool::Reservation> BackendPool::reserve_backend(Duration timeout) {
  Backoff backoff({kRetryInterval, kRetryInterval, timeout});
  while (true) {
    if (Backend* backend = find_least_busy_backend()) {
      ++backend->connection_count;
      Reservation reservation(backend);
      co_await probe_backend(*backend);
      if (backend->is_serving) co_return reservation;
    } else {
      if (backoff.has_expired()) co_return nullptr;
      co_await backoff.wait_for_retry();
    }
  }
}

Task<> BackendPool::probe_backend(Backend& backend) const {
  Result<NodeStatus> status = co_await backend.channel.call(GetNodeStatus{}, kProbeTimeout);
  backend.is_serving = status && !status->is_recovering;
  if (status) backend.active_query_count = status->metrics[kActiveQueriesMetric];
}

Task<> BackendPool::probe_periodically(Backend& backend) const {
  while (cluster_.get_state(backend.config.name) != MemberState::kRemoved) {
    co_await probe_backend(backend);
    // A node that becomes ready must get its share of the next burst of connections.
    co_await sleep_for(backend.is_serving ? kProbeInterval : kRetryInterval);
  }
  backend.is_serving = false;
}

Backend* BackendPool::find_least_busy_backend() {
  // Connections count too: a burst of them arrives before any shows up as an active query.
  const auto get_load = [&](const Backend& backend) {
    return std::tuple(!backend.is_serving, cluster_.get_state(backend.config.name),
                      backend.connection_count + backend.active_query_count);
  };
  const auto backend = std::ranges::min_element(backends_, {}, get_load);
  return backend != backends_.end() && backend->is_serving ? &*backend : nullptr;
}

}  // namespace sidedb
