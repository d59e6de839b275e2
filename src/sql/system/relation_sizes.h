// The sizes of relations: pg_table_size and the like, and pg_class.reltuples.
#pragma once

#include "sql/statistics/map_sizes.h"
#include "sql/system/system_catalog.h"

namespace sidedb {

// The engine is asked once per statement, which owns the result.
Task<Result<const MapSizes*>> get_map_sizes(ExecutionContext& context);
// nullopt for a relation that is not stored. A primary key has its table's rows, and no bytes of its own.
std::optional<MapSize> find_relation_size(const MapSizes& sizes, const RelationEntry& relation);

void register_size_functions(FunctionRegistry& registry);

}  // namespace sidedb
