#include "page_server/reports/report_tracker.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr uint64_t kSizeResolutionDivisor = 16;
constexpr uint64_t kRateResolutionDivisor = 4;

uint64_t compute_distance(uint64_t left, uint64_t right) { return std::max(left, right) - std::min(left, right); }

}  // namespace

ReplicaChanges ReportTracker::extract_changes(ServerReport current, uint64_t previous_token, uint64_t new_token) {
  ReplicaChanges changes{current.progress, new_token};
  changes.is_reset = std::exchange(token_, new_token) != previous_token || previous_token == 0;
  if (changes.is_reset) sent_reports_.clear();
  const auto has_room = [&] {
    changes.has_more = changes.changed.size() + changes.removed.size() == kMaximumReplicaChanges;
    return !changes.has_more;
  };

  std::ranges::sort(current.replicas, {}, &ReplicaReport::shard);
  std::erase_if(sent_reports_, [&](const auto& sent) {
    if (std::ranges::binary_search(current.replicas, sent.first, {}, &ReplicaReport::shard) || !has_room())
      return false;
    changes.removed.push_back(sent.first);
    return true;
  });
  for (ReplicaReport& report : current.replicas) {
    const auto sent = sent_reports_.find(report.shard);
    if (sent != sent_reports_.end() && !has_changed(sent->second, report)) continue;
    if (!has_room()) break;
    sent_reports_[report.shard] = report;
    changes.changed.push_back(std::move(report));
  }
  return changes;
}

bool ReportTracker::has_changed(const ReplicaReport& sent, const ReplicaReport& current) const {
  const uint64_t rate_resolution = std::max(rate_resolution_, sent.requests_per_second / kRateResolutionDivisor);
  return sent.is_complete != current.is_complete || sent.middle_key.empty() != current.middle_key.empty() ||
         compute_distance(sent.size_bytes, current.size_bytes) > sent.size_bytes / kSizeResolutionDivisor ||
         compute_distance(sent.requests_per_second, current.requests_per_second) > rate_resolution ||
         (sent.requests_per_second > 0 && current.requests_per_second == 0);
}

}  // namespace sidedb
