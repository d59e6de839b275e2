#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

Status generate_catalog_name(const Catalog& /*catalog*/, ExecutionContext& context, SystemRowSink add_row) {
  return add_row({Value::make_string(context.session->connection.get_startup_request().database)});
}

}  // namespace

std::span<const SystemRelation> list_system_relations() {
  static const std::vector<SystemRelation> relations = {{"information_schema",
                                                         "information_schema_catalog_name",
                                                         {{"catalog_name", {TypeId::kName}}},
                                                         generate_catalog_name}};
  return relations;
}

const SystemRelation* find_system_relation(const QualifiedName& name, const SearchPath& search_path) {
  for (const SystemRelation& relation : list_system_relations()) {
    if (relation.name != name.name) continue;
    const bool is_on_path =
        relation.schema_name == "pg_catalog" || std::ranges::count(search_path, relation.schema_name) > 0;
    if (name.schema_name.empty() ? is_on_path : relation.schema_name == name.schema_name) return &relation;
  }
  return nullptr;
}

}  // namespace sidedb
