#include "log_node/restart_proof.h"

namespace sidedb {

RestartProof::RestartProof(const ClusterConfig& cluster, uint64_t start_token) : start_token_(start_token) {
  update_candidates(cluster);
}

void RestartProof::update_candidates(const ClusterConfig& cluster) {
  awaited_candidates_.clear();
  for (const NodeConfig* candidate : cluster.list_primary_candidates()) {
    if (!reported_candidates_.contains(candidate->name)) awaited_candidates_.insert(candidate->name);
  }
}

void RestartProof::add_report(const CandidateReport& report) {
  if (std::ranges::count(report.start_tokens, start_token_) == 0) return;
  awaited_candidates_.erase(report.name);
  if (reported_candidates_.insert(report.name).second) highest_term_ = std::max(highest_term_, report.highest_term);
  if (report.end.term > primary_end_.term) primary_end_ = report.end;
}

bool RestartProof::is_log_current(LogPosition flushed) const {
  return awaited_candidates_.empty() && primary_end_.term && primary_end_.term >= highest_term_ &&
         flushed >= primary_end_;
}

}  // namespace sidedb
