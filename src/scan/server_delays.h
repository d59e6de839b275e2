// Tracks how long the page servers take for one worker's batches, and diverts requests from those that are far behind.
// See journal/scan-balancing.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "runtime/environment.h"
#include "scan/scan_schedule.h"

namespace sidedb {

using HostLookup = std::function<std::string(const NodeName& server)>;

// Not thread-safe.
class ServerDelays {
 public:
  explicit ServerDelays(HostLookup get_host) : get_host_(std::move(get_host)) {}

  void record_start(const NodeName& server, TimePoint now) { servers_[server].start_times.insert(now); }
  void record_end(const NodeName& server, TimePoint start_time, TimePoint now);
  size_t count_requests(const NodeName& server) const;

  // The preferred replica, unless another is much faster and on another machine. The other has not cached the shard's
  // columns, and servers on one machine share its disk and its bulk budget.
  uint32_t choose_replica(const ScannedShard& shard, TimePoint now) const;

 private:
  struct Server {
    // The wait of the oldest request in flight, or the latest latency, which decays with its age.
    Duration estimate_delay(TimePoint now) const;

    std::multiset<TimePoint> start_times;  // of the requests in flight
    Duration latency{};
    TimePoint response_time;
  };

  HostLookup get_host_;
  std::map<NodeName, Server> servers_;
};

}  // namespace sidedb
