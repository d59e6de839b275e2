#include "scan/server_delays.h"

#include <cmath>

namespace sidedb {
namespace {

// A request is diverted if the delay of its server exceeds the other's by this factor and this margin.
constexpr int kSlowServerFactor = 3;
constexpr Duration kSlowServerMargin = 500ms;
constexpr std::chrono::duration<double> kLatencyHalfLife = 2s;
// A server that has been idle for longer says nothing about the others.
constexpr Duration kSampleLifetime = 30s;

}  // namespace

Duration ServerDelays::Server::estimate_delay(TimePoint now) const {
  const auto decayed =
      std::chrono::duration_cast<Duration>(latency * std::exp2((response_time - now) / kLatencyHalfLife));
  return start_times.empty() ? decayed : std::max(decayed, now - *start_times.begin());
}

void ServerDelays::record_end(const NodeName& server, TimePoint start_time, TimePoint now) {
  Server& state = servers_.at(server);
  state.start_times.erase(state.start_times.find(start_time));
  state.latency = now - start_time;
  state.response_time = now;
}

size_t ServerDelays::count_requests(const NodeName& server) const {
  const auto state = servers_.find(server);
  return state == servers_.end() ? 0 : state->second.start_times.size();
}

uint32_t ServerDelays::choose_replica(const ScannedShard& shard, TimePoint now) const {
  const auto preferred = servers_.find(shard.get_server());
  if (preferred == servers_.end()) return shard.replica_index;
  const Duration delay_limit = (preferred->second.estimate_delay(now) - kSlowServerMargin) / kSlowServerFactor;
  if (delay_limit <= 0s) return shard.replica_index;
  // If all servers in use are slow, the cause is probably this worker or a limit of all, and an unused one is slow too.
  const auto is_fast = [&](const auto& entry) { return entry.second.estimate_delay(now) < delay_limit; };
  const auto is_slow_or_unused = [&](const auto& entry) {
    return !is_fast(entry) || now - entry.second.response_time > kSampleLifetime;
  };
  if (std::ranges::all_of(servers_, is_slow_or_unused)) return shard.replica_index;
  for (uint32_t index = 0; index < shard.replicas.size(); ++index) {
    const auto other = servers_.find(shard.replicas[index]);
    if ((other == servers_.end() || is_fast(*other)) && get_host_(shard.replicas[index]) != get_host_(preferred->first))
      return index;
  }
  return shard.replica_index;
}

}  // namespace sidedb
