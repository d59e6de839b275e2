#include "catalog/replica_count_change.h"

namespace sidedb {

void set_table_replica_count(Catalog& catalog, MapId table, uint32_t replica_count) {
  for (const MapId id : catalog.find_table(table)->list_maps()) {
    if (catalog.find_map(id)->replica_count == replica_count) continue;
    const auto map = std::make_shared<ShardMap>(*catalog.find_map(id));
    map->replica_count = replica_count;
    catalog.maps[id] = map;
  }
}

Status apply_replica_count_change(Catalog& catalog, const ChangeReplicaCount& change) {
  const std::shared_ptr<const Table> table = catalog.find_table(change.table);
  if (!table) return make_error(ErrorCode::kUndefinedTable, "table with id {} does not exist", change.table);
  if (change.replica_count == 0) return make_error(ErrorCode::kInvalidParameterValue, "replica_count must be positive");
  // A seal states that the load's files have the table's number of copies.
  for (const auto& [id, load] : catalog.open_loads) {
    if (std::ranges::count(load.begin.tables, table->id) == 0) continue;
    return make_error(ErrorCode::kLockNotAvailable, R"(table "{}" has the open load "{}")", table->name,
                      load.begin.label);
  }
  set_table_replica_count(catalog, table->id, change.replica_count);
  return Ok{};
}

}  // namespace sidedb
