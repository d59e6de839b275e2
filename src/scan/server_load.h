// What a worker has observed of the page servers that it scans.
#pragma once

#include "runtime/environment.h"
#include "scan/scan_schedule.h"

namespace sidedb {

// Not thread-safe.
class ServerLoads {
 public:
  // The shard's preferred replica, unless that is busy and much slower than another, which has not cached the shard.
  uint32_t choose_replica(const ScannedShard& shard) {
    const Load& preferred = loads_[shard.replicas[shard.replica_index]];
    if (preferred.request_count == 0 || preferred.mean_latency < kMinimumSlowLatency) return shard.replica_index;
    for (uint32_t i = 0; i < shard.replicas.size(); ++i) {
      const Load& other = loads_[shard.replicas[i]];
      if (other.request_count == 0 && other.mean_latency * kSlowLatencyFactor < preferred.mean_latency) return i;
    }
    return shard.replica_index;
  }

  size_t count_requests(const ScannedShard& shard) {
    return loads_[shard.replicas[choose_replica(shard)]].request_count;
  }

  void record_start(const NodeName& server) { ++loads_[server].request_count; }
  void record_end(const NodeName& server, Duration latency) {
    Load& load = loads_[server];
    --load.request_count;
    load.mean_latency += (latency - load.mean_latency) / kLatencySmoothingSamples;
  }

 private:
  static constexpr Duration kMinimumSlowLatency = 200ms;
  static constexpr int kSlowLatencyFactor = 4;
  static constexpr int kLatencySmoothingSamples = 8;

  struct Load {
    size_t request_count = 0;  // in flight
    Duration mean_latency{};
  };

  std::map<NodeName, Load> loads_;
};

}  // namespace sidedb
