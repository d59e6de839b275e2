#include "sql/system/relation_sizes.h"

#include "catalog/databases.h"
#include "sql/functions/function.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

MapSize get_map_size(const MapSizes& sizes, MapId map) {
  const auto size = sizes.find(map);
  return size == sizes.end() ? MapSize() : size->second;
}

Task<Result<Value>> compute_relation_size(FunctionCall call) {
  const std::string_view fork = call.arguments.size() > 1 ? call.get_string(1) : "main";
  if (fork != "main" && fork != "fsm" && fork != "vm" && fork != "init")
    co_return Error{ErrorCode::kInvalidParameterValue, "invalid fork name"};
  SIDEDB_CO_ASSIGN(const MapSizes* const sizes, co_await get_map_sizes(call.context));
  const Computation computation(call.context.session->control);
  const RelationEntry* relation =
      get_system_catalog(call.context).find_relation(get_object_reference(call.arguments[0]).oid);
  if (relation == nullptr) co_return Value();
  const std::string_view name = call.expression.function->name;
  uint64_t size_bytes = 0;
  if (name != "pg_indexes_size" && fork == "main")
    size_bytes = find_relation_size(*sizes, *relation).value_or(MapSize()).size_bytes;
  if ((name == "pg_indexes_size" || name == "pg_total_relation_size") && relation->is_user_table()) {
    for (const Index& index : relation->table->indexes) size_bytes += get_map_size(*sizes, index.id).size_bytes;
  }
  co_return Value::make_integer(static_cast<int64_t>(size_bytes));
}

// Of the default database's names, only those in pg_database are known.
Result<ObjectId> read_database_argument(const FunctionCall& call) {
  const AccessControl& access = *call.context.get_engine().get_catalog()->access;
  if (call.get_argument_type(0) == TypeId::kOid) {
    if (const std::optional<ObjectId> database = find_database_by_oid(access, call.get_integer(0))) return *database;
    return make_error(ErrorCode::kUndefinedObject, "database with OID {} does not exist", call.get_integer(0));
  }
  return resolve_database(access, call.get_string(0));
}

Task<Result<Value>> compute_database_size(FunctionCall call) {
  SIDEDB_CO_ASSIGN(const ObjectId database, read_database_argument(call));
  EngineSession& engine = call.context.get_engine();
  if (database != engine.get_catalog()->database && engine.get_cluster_catalog() == engine.get_catalog())
    co_return Error{ErrorCode::kFeatureNotSupported, "the size of another database is available only on the primary"};
  SIDEDB_CO_ASSIGN(const MapSizes* const sizes, co_await get_map_sizes(call.context));
  uint64_t size_bytes = 0;
  for (const auto& [id, table] : engine.get_cluster_catalog()->tables) {
    if (table->database != database) continue;
    for (const MapId map : table->list_maps()) size_bytes += get_map_size(*sizes, map).size_bytes;
  }
  co_return Value::make_integer(static_cast<int64_t>(size_bytes));
}

}  // namespace

Task<Result<const MapSizes*>> get_map_sizes(ExecutionContext& context) {
  static constexpr char kStateOwner = 0;
  if (!context.get_node_state<std::optional<MapSizes>>(&kStateOwner)) {
    SIDEDB_CO_ASSIGN(MapSizes sizes, co_await context.get_engine().read_map_sizes());
    auto& state = context.get_node_state<std::optional<MapSizes>>(&kStateOwner);
    if (!state) state = std::move(sizes);
  }
  co_return &*context.get_node_state<std::optional<MapSizes>>(&kStateOwner);
}

std::optional<MapSize> find_relation_size(const MapSizes& sizes, const RelationEntry& relation) {
  if (relation.is_user_table()) return get_map_size(sizes, relation.table->id);
  if (relation.kind != ClassKind::kIndex) return std::nullopt;
  if (relation.index != nullptr) return get_map_size(sizes, relation.index->id);
  return MapSize{0, get_map_size(sizes, relation.table->id).row_count};
}

void register_size_functions(FunctionRegistry& registry) {
  using enum TypeId;
  const auto add_function = [&](std::string_view name, std::vector<TypeId> types, auto* compute) {
    registry.add_function({name, std::move(types), kBigint, nullptr, Function::kStable, compute});
  };
  for (const std::string_view name : {"pg_table_size", "pg_indexes_size", "pg_relation_size", "pg_total_relation_size"})
    add_function(name, {kRegclass}, compute_relation_size);
  add_function("pg_relation_size", {kRegclass, kText}, compute_relation_size);
  for (const TypeId type : {kName, kOid}) add_function("pg_database_size", {type}, compute_database_size);
}

}  // namespace sidedb
