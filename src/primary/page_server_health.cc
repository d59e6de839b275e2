#include "primary/page_server_health.h"

namespace sidedb {

PageServerHealth::PageServerHealth(const std::vector<NodeName>& servers, uint64_t replica_count)
    : replica_count_(std::min<size_t>(replica_count, servers.size())) {
  for (const NodeName& server : servers) states_.try_emplace(server);
}

void PageServerHealth::record_responses(const std::map<NodeName, Result<ServerProgress>>& responses) {
  const std::scoped_lock lock(mutex_);
  for (auto& [server, state] : states_) {
    const auto response = responses.find(server);
    state.is_responsive = response != responses.end() && response->second.is_ok();
    if (state.is_responsive) state.progress = *response->second;
  }
}

PageServerStates PageServerHealth::get_states() const {
  const std::scoped_lock lock(mutex_);
  return states_;
}

void PageServerHealth::assign_replicas(const Catalog& catalog, PutTable& change) const {
  const PageServerStates states = get_states();
  change.replica_count = replica_count_;
  change.initial_replicas.clear();
  for (const bool is_responsive : {true, false}) {
    std::vector<NodeName> candidates;
    for (const auto& [server, state] : states) {
      if (state.is_responsive == is_responsive) candidates.push_back(server);
    }
    const size_t missing_count = replica_count_ - change.initial_replicas.size();
    for (NodeName& server : choose_page_servers(catalog, change.table.id, std::move(candidates), missing_count)) {
      change.initial_replicas.push_back(std::move(server));
    }
  }
}

}  // namespace sidedb
