#include "sql/system/system_relation.h"

#include <absl/strings/str_split.h>

#include "sql/system/role_catalogs.h"
#include "sql/system/routine_catalogs.h"
#include "sql/system/session_activity.h"
#include "sql/system/user_object_catalogs.h"

namespace sidedb {
namespace {

void parse_column_declarations(SystemRelation& relation) {
  for (const std::string_view declaration : absl::StrSplit(relation.column_declarations, ',', absl::SkipEmpty())) {
    const std::vector<std::string_view> words = absl::StrSplit(declaration, absl::ByAnyChar(" \n"), absl::SkipEmpty());
    const SqlType type = *resolve_type_name(words[1]);
    relation.columns.push_back({std::string(words[0]), type});
    std::optional<Value>& constant = relation.constants.emplace_back();
    if (words.size() == 2) continue;
    constant = words[2] == "NULL" ? Value() : *parse_text_value(type.id, words[2] == "''" ? "" : words[2]);
  }
}

}  // namespace

std::span<const SystemRelation> list_system_relations() {
  static const std::vector<SystemRelation> relations = [] {
    std::vector<SystemRelation> result;
    for (const auto define_relations :
         {define_builtin_catalogs, define_routine_catalogs, define_user_object_catalogs, define_relation_catalogs,
          define_role_catalogs, define_empty_catalogs, define_system_views, define_information_schema_views,
          define_client_catalogs, define_activity_catalogs})
      std::ranges::move(define_relations(), std::back_inserter(result));
    uint32_t next_oid = 12000;  // in the range from which PostgreSQL numbers its views
    for (SystemRelation& relation : result) {
      if (relation.oid == 0) relation.oid = next_oid++;
      parse_column_declarations(relation);
    }
    return result;
  }();
  return relations;
}

bool may_name_system_catalog(const QualifiedName& name) {
  return name.name.starts_with("pg_") && (name.schema_name.empty() || name.schema_name.starts_with("pg_"));
}

const SystemRelation* find_system_relation(const Catalog& catalog, const QualifiedName& name,
                                           const SearchPath& search_path) {
  for (const SystemRelation& relation : list_system_relations()) {
    if (relation.name != name.name) continue;
    if (!name.schema_name.empty()) return relation.schema_name == name.schema_name ? &relation : nullptr;
    const auto position = std::ranges::find(search_path, relation.schema_name);
    if (position == search_path.end()) return relation.schema_name == kCatalogSchemaName ? &relation : nullptr;
    return find_relation(catalog, name, {search_path.begin(), position}) ? nullptr : &relation;
  }
  return nullptr;
}

}  // namespace sidedb
