// Reduces a page server's replica reports to what has changed since the controller's previous poll.
#pragma once

#include "protocol/page_server_messages.h"

namespace sidedb {

// It remembers one poller. Any other gets the reports from the start. Not thread-safe.
class ReportTracker {
 public:
  // A request rate counts as changed only if it differs by more than rate_resolution.
  explicit ReportTracker(uint64_t rate_resolution) : rate_resolution_(rate_resolution) {}

  // current describes all replicas. new_token is not zero and was never used before.
  ReplicaChanges extract_changes(ServerReport current, uint64_t previous_token, uint64_t new_token);

 private:
  bool has_changed(const ReplicaReport& sent, const ReplicaReport& current) const;

  uint64_t rate_resolution_;
  uint64_t token_ = 0;
  std::map<ShardId, ReplicaReport> sent_reports_;  // what the holder of token_ knows
};

}  // namespace sidedb
