// Tracks how page servers respond to one class of requests, to order a shard's replicas and to time hedged requests.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "runtime/environment.h"

namespace sidedb {

// True if the server is likely to fail other requests too.
inline bool is_server_failure(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kReplicaBehind;
}

// Not thread-safe.
class ReplicaSelector {
 public:
  // With a latency_margin, a server also loses its requests to one that is several times as fast, and faster by at
  // least that margin. It is for requests of similar cost.
  ReplicaSelector(Duration minimum_hedge_delay, Duration maximum_hedge_delay,
                  std::optional<Duration> latency_margin = std::nullopt)
      : minimum_hedge_delay_(minimum_hedge_delay),
        maximum_hedge_delay_(maximum_hedge_delay),
        latency_margin_(latency_margin) {}

  // The server that affinity selects, unless it has recently failed, has stopped responding or is slow.
  const NodeName& choose_server(const std::vector<NodeName>& servers, uint64_t affinity, TimePoint now);
  // That server, the other responsive ones, and then the rest. tried_server, if any, is the last of its group.
  std::vector<NodeName> order_servers(std::vector<NodeName> servers, uint64_t affinity, TimePoint now,
                                      std::string_view tried_server = {});

  // False after a recent failure, or if the server has left all requests unanswered for the hedge delay.
  bool is_responsive(const NodeName& server, TimePoint now);

  // A multiple of the mean latency, so that overload, which slows every request, does not double the load.
  Duration get_hedge_delay() const;
  // Whether a request that has exceeded the hedge delay may be repeated now, as request_count requests. Hedges are a
  // bounded share of all requests, because a backlog delays every request and hedges would add to it. A request that
  // has waited very long is exempt.
  bool try_start_hedge(size_t request_count, Duration waited_time);

  void record_start(const NodeName& server, TimePoint now);
  // has_failed: the server was unreachable or behind, so other requests would probably fail too.
  void record_end(const NodeName& server, TimePoint start, TimePoint now, bool has_failed);

 private:
  struct ServerState {
    size_t pending_count = 0;
    TimePoint waiting_since;  // the last response, or the start of the first request after an idle period
    TimePoint avoided_until;
    double mean_squared_seconds = 0;  // of the latency; the square makes a long tail count
    TimePoint response_time;
    TimePoint request_time;
    uint64_t diverted_count = 0;  // of the requests since then
  };

  // Null if the request should go to preferred.
  const NodeName* find_faster_server(const std::vector<NodeName>& servers, const NodeName& preferred, TimePoint now);

  Duration minimum_hedge_delay_;
  Duration maximum_hedge_delay_;
  std::optional<Duration> latency_margin_;
  Duration mean_latency_{};
  double hedge_debt_ = 0;  // hedges add to it, and every request repays a fraction
  absl::node_hash_map<NodeName, ServerState> servers_;
};

}  // namespace sidedb
