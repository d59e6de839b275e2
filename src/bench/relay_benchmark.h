// A primary that does no work: it sends the messages of the bookings to the cluster's nodes, which only echo them. Its
// latency is what the machines and their network allow.
#pragma once

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// In milliseconds. A transaction with a failed read, or whose commit no majority has answered, is infinitely slow.
struct RelayLatencies {
  std::vector<float> transactions;  // from the scheduled arrival
  std::vector<float> commits;
};

// Runs Poisson arrivals at transaction_rate for seconds, on the calling loop.
Task<RelayLatencies> run_relay(const ClusterConfig& cluster, double transaction_rate, double seconds);

}  // namespace sidedb
