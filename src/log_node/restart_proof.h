// Proves that a restarted log node has lost nothing, although some of its peers do not respond. Its own files cannot:
// an old copy of them is as consistent as the newest. Only a candidate obtains votes and creates entries, so the node
// is current once it has the whole log of a running primary, and no candidate can have won a later term.
#pragma once

#include <set>

#include "common/cluster_config.h"
#include "protocol/log_messages.h"

namespace sidedb {

// Not thread-safe.
class RestartProof {
 public:
  RestartProof(const ClusterConfig& cluster, uint64_t start_token);

  uint64_t get_start_token() const { return start_token_; }
  // Call it when the LogConfiguration has changed.
  void update_candidates(const ClusterConfig& cluster);
  // Ignores a report that may be older than this process.
  void add_report(const CandidateReport& report);
  // True if every candidate has reported, and a log that is durable up to flushed lacks nothing.
  bool is_log_current(LogPosition flushed) const;

 private:
  const uint64_t start_token_;
  std::set<NodeName> awaited_candidates_;
  std::set<NodeName> reported_candidates_;
  Term highest_term_;        // among the first reports; later elections had no vote from an earlier process
  LogPosition primary_end_;  // the first that was reported in the latest term
};

}  // namespace sidedb
