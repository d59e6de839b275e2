// Samples the nodes that serve transactions once a second, so that the report can explain each second's tail.
#pragma once

#include <thread>

#include "bench/booking_night.h"

namespace sidedb {

// Polls from a thread of its own, from construction to stop(). Not thread-safe.
class TimelineSampler {
 public:
  TimelineSampler(const NightState& night, const ClusterConfig& cluster, EventLoop& loop);

  // The samples have the statuses of the primaries, and the usage of those, the log nodes and the page servers.
  std::vector<ClusterSample> stop();

 private:
  std::vector<ClusterSample> samples_;
  std::jthread thread_;
};

}  // namespace sidedb
