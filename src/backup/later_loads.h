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

// The publishes after reverted_lsn, up to lsn. The cached catalog of clients includes lsn.
Task<Result<LaterLoads>> read_later_loads(ClusterClients& clients, Lsn reverted_lsn, Lsn lsn);

// Fails if a key of split has the reverted load's value again, because a later load was reverted. That version has the
// later load's precedence, so the revert would leave it.
Task<Status> check_no_value_has_returned(PageClient& pages, const TableSplit& split, const LaterLoads& later_loads);

}  // namespace sidedb
