// The part of Catalog::apply() that keeps one replica count for a table and its indexes.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// Gives the count to each map of table. The controller then adds or drops replicas.
void set_table_replica_count(Catalog& catalog, MapId table, uint32_t replica_count);
Status apply_replica_count_change(Catalog& catalog, const ChangeReplicaCount& change);

}  // namespace sidedb
