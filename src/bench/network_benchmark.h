// Measures the network between a cluster's machines with requests that do no work, as the roofline of commits, loads
// and scans.
#pragma once

#include "bench/night_report.h"

namespace sidedb {

struct NetworkOptions {
  double rate = 3'000;  // messages per second to each log node
  size_t message_bytes = 5'000;
  double seconds = 10;    // of each measurement
  double relay_rate = 0;  // transactions per second; unless it is 0, only the relay runs
};

// Blocks. Round trips start at the calling machine. docs/benchmarks.md describes the keys.
Result<NightFigures> measure_network(const ClusterConfig& cluster, const NetworkOptions& options, EventLoop& loop);

}  // namespace sidedb
