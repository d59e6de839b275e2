// What the primary last heard from each page server.
#pragma once

#include <mutex>

#include "page_server/messages.h"

namespace sidedb {

struct PageServerState {
  bool is_responsive = true;               // it answered the last request, or none has ended yet
  std::optional<ServerProgress> progress;  // from its last answer in this term
};

using PageServerStates = std::map<NodeName, PageServerState>;

// Thread-safe.
class PageServerHealth {
 public:
  PageServerHealth(const std::vector<NodeName>& servers, uint64_t replica_count);

  void record_responses(const std::map<NodeName, Result<ServerProgress>>& responses);
  PageServerStates get_states() const;
  // Sets the replicas of the maps that change creates: responsive servers if there are enough.
  void assign_replicas(const Catalog& catalog, PutTable& change) const;

 private:
  const size_t replica_count_;
  mutable std::mutex mutex_;
  PageServerStates states_;
};

}  // namespace sidedb
