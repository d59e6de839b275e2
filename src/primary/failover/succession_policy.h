// Decides when a running primary gives up its role, and to which standby. See journal/degraded-primary.md.
#pragma once

#include "catalog/catalog.h"
#include "protocol/failover_messages.h"
#include "runtime/environment.h"

namespace sidedb {

struct RoleTransfer {
  NodeName successor;
  std::string reason;
  uint32_t stall_transfer_count = 0;  // see TakeOver
  bool requires_contact = true;       // otherwise the role passes even if the primary cannot reach successor
};

// Not thread-safe.
class SuccessionPolicy {
 public:
  // stall_transfer_count is from the TakeOver that led to the term, which began at start_time.
  SuccessionPolicy(Duration observation_period, uint32_t stall_transfer_count, TimePoint start_time)
      : observation_period_(observation_period), stall_transfer_count_(stall_transfer_count), start_time_(start_time) {}

  // Returns a transfer if the reporting standby is clearly and lastingly better than the primary.
  std::optional<RoleTransfer> add_report(ReportStandbyHealth report, const CandidateHealth& primary,
                                         const Catalog& catalog, TimePoint now);
  void remove_standby(const NodeName& name) { standbys_.erase(name); }
  // For a switchover to requested_successor, or to any standby if that is empty.
  Result<NodeName> choose_successor(const NodeName& requested_successor, const CandidateHealth& primary,
                                    const Catalog& catalog, TimePoint now) const;

 private:
  struct Standby {
    CandidateHealth health;
    TimePoint report_time;
    std::optional<TimePoint> reaches_more_since;
  };

  const Duration observation_period_;
  const uint32_t stall_transfer_count_;
  const TimePoint start_time_;
  std::map<NodeName, Standby> standbys_;
};

}  // namespace sidedb
