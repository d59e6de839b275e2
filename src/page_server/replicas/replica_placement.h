// Derives a page server's replicas from catalog changes. Pure functions, without I/O.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/replicas/replica.h"

namespace sidedb {

struct CatalogTransition {
  const Catalog& old_catalog;
  const Catalog& new_catalog;
  Lsn from_lsn;    // a record boundary before the record, and not before old_catalog's last change
  Lsn record_lsn;  // of the record that made the change
};

// True if changes only advance sequences, or split or move shards that server has neither before nor after them, as in
// most records of a large cluster. It spares reconcile_replicas(), which visits every shard.
bool concerns_only_other_servers(const NodeName& server, const ServerView& view,
                                 std::span<const CatalogChange> changes);

// The replicas of server after the transition. The shards of a new map start complete, the children of a split inherit
// their parent's data, any other new shard starts incomplete, and the replicas of a dropped map get their drop_lsn.
std::vector<ReplicaPointer> reconcile_replicas(const NodeName& server, const ServerView& view,
                                               const CatalogTransition& transition);

// An incomplete replica without data for each shard of server in catalog, which follows the log after lsn.
std::vector<Replica> make_incomplete_replicas(const NodeName& server, const Catalog& catalog, Lsn lsn);

// The replicas of a server that cannot read the log between applied_lsn and lsn, but whose view reflects the catalog
// changes there. Only those that may lack a mutation of that part become incomplete, and they keep their runs.
std::vector<ReplicaPointer> skip_mutations(const ServerView& view, Lsn applied_lsn, Lsn lsn);
// The same if the catalog changes are lost too: an incomplete replica for each shard of server in catalog, which is the
// catalog at lsn, and the replicas of the maps that had been dropped already.
std::vector<ReplicaPointer> skip_catalog_changes(const NodeName& server, const ServerView& view, Lsn applied_lsn,
                                                 const Catalog& catalog, Lsn lsn);

// Adds a published load to each replica of its tables, as one run. A replica that lacks the manifest or an object
// becomes incomplete.
void adopt_load(std::vector<ReplicaPointer>& replicas, const Result<PreparedLoadPointer>& prepared,
                const OpenLoad& load, const CatalogTransition& transition);

}  // namespace sidedb
