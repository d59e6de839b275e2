// The stored sizes of tables and indexes, for the system catalogs.
#pragma once

#include <map>

#include "catalog/schema.h"

namespace sidedb {

// Of one copy, with its old versions and memtables.
struct MapSize {
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;  // an upper bound, which merges narrow
};
// A map is absent if page servers do not have it yet.
using MapSizes = std::map<MapId, MapSize>;

}  // namespace sidedb
