// Passes the health reports of standbys to a primary that they cannot reach. See journal/bug-isolated-primary.md.
#pragma once

#include "protocol/failover_messages.h"
#include "runtime/task.h"

namespace sidedb {

// Belongs to the loop that serves the node's RPC address.
class StandbyReportRelay {
 public:
  Task<Result<Ok>> store_report(ReportStandbyHealth report) {
    remove_expired_reports();
    reports_[report.standby] = {std::move(report.health), get_monotonic_time() + kReportLifetime};
    co_return Ok{};
  }

  Task<Result<std::vector<ReportStandbyHealth>>> list_reports() {
    remove_expired_reports();
    std::vector<ReportStandbyHealth> reports;
    reports.reserve(reports_.size());
    for (const auto& [standby, stored] : reports_) reports.push_back({standby, stored.health});
    co_return reports;
  }

 private:
  // Longer than the interval of a standby's reports.
  static constexpr Duration kReportLifetime = 750ms;

  struct StoredReport {
    CandidateHealth health;
    TimePoint expiration_time;
  };

  void remove_expired_reports() {
    std::erase_if(reports_, [](const auto& entry) { return entry.second.expiration_time <= get_monotonic_time(); });
  }

  std::map<NodeName, StoredReport> reports_;
};

}  // namespace sidedb
