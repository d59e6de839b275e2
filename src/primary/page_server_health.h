// What the primary last heard from each page server.
#pragma once

#include <mutex>

#include "common/cluster_config.h"
#include "protocol/page_server_messages.h"

namespace sidedb {

struct PageServerState {
  bool is_responsive = true;               // it answered the last request, or none has ended yet
  std::optional<ServerProgress> progress;  // from its last answer in this term
};

using PageServerStates = std::map<NodeName, PageServerState>;

// Thread-safe.
class PageServerHealth {
 public:
  PageServerHealth(const ClusterConfig& cluster, const OnlineSetting& replica_count);

  void record_responses(const std::map<NodeName, Result<ServerProgress>>& responses);
  PageServerStates get_states() const;
  // Sets the replicas of the maps that change creates: in different hosts and zones if there are enough, and
  // among those on responsive, active and little used servers. An existing table keeps its replica count. A staging
  // table gets that of target, the table that will take over its maps.
  void assign_replicas(const Catalog& catalog, PutTable& change, ObjectId target = {}) const;
  // Calls assign_replicas() again for the changes that name a server which catalog has removed since.
  void replace_removed_servers(const Catalog& catalog, std::vector<CatalogChange>& changes) const;

 private:
  const ClusterConfig& cluster_;
  const OnlineSetting& replica_count_;
  mutable std::mutex mutex_;
  PageServerStates states_;
};

}  // namespace sidedb
