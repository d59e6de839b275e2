// Sums the page servers' reports of their replicas.
#pragma once

#include "page_client/page_client.h"
#include "sql/statistics/map_sizes.h"

namespace sidedb {

// The servers wait briefly for lsn. It fails if one does not answer and no other has a copy of one of catalog's shards.
Task<Result<MapSizes>> read_reported_sizes(PageClient& page_client, const Catalog& catalog, Lsn lsn);

}  // namespace sidedb
