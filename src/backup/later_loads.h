// What the loads that were published after a load mean for its revert.
#pragma once

#include <set>

#include "bulk_load/driver/cluster_clients.h"
#include "bulk_load/input/table_split.h"

namespace sidedb {

struct LaterLoads {
  // Those of a replace-table load that is not reverted. It has written every key, but left no version for absent ones.
  std::set<MapId> replaced_tables;
  // By table: the labels of the reverts and the reverted loads, by publish LSN.
  std::map<MapId, std::map<Lsn, std::string>> reverted_publishes;
};

using LoadsByLabel = std::map<std::string, PublishedLoad>;

// The publishes up to lsn. The cached catalog of clients includes lsn.
Task<Result<LoadsByLabel>> read_published_loads(ClusterClients& clients, Lsn lsn);
bool is_load_reverted(const LoadsByLabel& loads, const std::string& label);
LaterLoads find_later_loads(const LoadsByLabel& loads, Lsn reverted_lsn);

// Fails if a key of split has the reverted load's value again, because a later load was reverted. That version has the
// later load's precedence, so the revert would leave it.
Task<Status> check_no_value_has_returned(PageClient& pages, const TableSplit& split, const LaterLoads& later_loads);

}  // namespace sidedb
