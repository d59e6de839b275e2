// The part of Catalog::apply() that maintains open loads, their labels, and the tombstone horizon.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

Status apply_load_change(Catalog& catalog, const RecordTime& change);
Status apply_load_change(Catalog& catalog, const BeginLoad& change);
Status apply_load_change(Catalog& catalog, const ResumeLoad& change);
Status apply_load_change(Catalog& catalog, const SealLoad& change);
Status apply_load_change(Catalog& catalog, const PublishLoad& change);
Status apply_load_change(Catalog& catalog, const AbortLoad& change);

inline bool loads_table(const OpenLoad& load, MapId table) { return std::ranges::count(load.begin.tables, table) > 0; }
// The primary then has the new replicas of a shard confirm a sealed load. Earlier releases sealed it again.
inline bool has_seals_by_shard(const Catalog& catalog) { return catalog.cluster_version >= kClusterVersion1; }

}  // namespace sidedb
