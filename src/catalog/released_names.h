// A load names its table. A table that takes the name of another lacks that one's versions and tombstones, as after a
// TRUNCATE, so an extract from before that must not be loaded into it with keep-newer.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// next is previous after changes. Records the names that tables have lost, and raises ShardMap::rewrite_lsn of each
// table that has taken one. It takes a whole record, because tables may swap their names in any order.
void track_table_names(const Catalog& previous, std::span<const CatalogChange> changes, Catalog& next);

}  // namespace sidedb
