// Finds the node that serves as the primary.
#pragma once

#include <deque>

#include "runtime/rpc.h"
#include "runtime/synchronization.h"

namespace sidedb {

struct PrimaryLocation {
  const NodeConfig* node = nullptr;
  Term term;
};

// Belongs to the event loop that created it and lives as long as its node.
class PrimaryLocator {
 public:
  // handle_new_term is called whenever another term is found to be served.
  PrimaryLocator(const ClusterConfig& cluster, std::function<void(Term)> handle_new_term);

  // The primary with the latest term, once it has answered a probe that was sent at or after probe_time. The probe is
  // needed because the kernel accepts connections for a stopped process.
  Task<std::optional<PrimaryLocation>> wait_for_primary(TimePoint probe_time, Duration timeout);
  // The last one that was found. Its node is null before that.
  PrimaryLocation get_primary() const { return primary_; }

 private:
  struct Candidate {
    const NodeConfig& config;
    Term term;  // that it served at its last probe, or zero
    Notifier probe_request;
  };

  Task<> probe_new_candidates();
  Task<> probe_candidate(Candidate& candidate);

  const ClusterConfig& cluster_;
  std::function<void(Term)> handle_new_term_;
  std::deque<Candidate> candidates_;
  PrimaryLocation primary_;
  TimePoint confirmed_probe_time_ = TimePoint::min();
  std::multimap<TimePoint, Future<>> waiters_;  // by probe_time
};

}  // namespace sidedb
