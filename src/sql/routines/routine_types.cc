#include "sql/routines/routine_types.h"

#include <fmt/ranges.h>

#include "sql/access/access_checks.h"
#include "sql/binder/bind_context.h"
#include "sql/functions/function_records.h"
#include "types/record.h"

namespace sidedb {
namespace {

constexpr std::pair<std::string_view, TypeId> kRoutinePseudoTypes[] = {
    {"void", TypeId::kVoid},
    {"trigger", kTriggerType},
    {"anyelement", TypeId::kAnyElement},
    {"anyarray", TypeId::kAnyArray},
    {"anynonarray", TypeId::kAnyNonArray},
    {"anyenum", TypeId::kAnyEnum},
    {"anycompatible", TypeId::kAnyCompatible},
    {"anycompatiblearray", TypeId::kAnyCompatibleArray}};

std::vector<std::string_view> list_type_name_parts(const PgQuery__TypeName& type_name) {
  std::vector<std::string_view> parts;
  for (const ParseNode* part : SIDEDB_NODE_LIST(type_name, names)) parts.push_back(get_string(*part));
  return parts;
}

}  // namespace

Result<SqlType> resolve_routine_type(const PgQuery__TypeName& type_name, const Catalog& catalog,
                                     const SearchPath& search_path) {
  const std::vector<std::string_view> parts = list_type_name_parts(type_name);
  if (type_name.pct_type != 0) return resolve_copied_type(parts, false, catalog, search_path);
  for (const auto& [name, type] : kRoutinePseudoTypes) {
    if (parts.back() == name && type_name.n_array_bounds == 0 && (parts.size() == 1 || parts[0] == "pg_catalog"))
      return SqlType{type};
  }
  PgQuery__TypeName element_name = type_name;
  element_name.setof = 0;
  Result<SqlType> type = resolve_type(element_name, catalog, search_path);
  if (type || type_name.n_array_bounds != 0) return type;
  const Result<SqlType> row_type = resolve_copied_type(parts, true, catalog, search_path);
  return row_type ? row_type : type;
}

Result<SqlType> resolve_copied_type(std::span<const std::string_view> parts, bool is_row_type, const Catalog& catalog,
                                    const SearchPath& search_path) {
  const auto name_parts = parts.first(parts.size() - (is_row_type ? 0 : 1));
  if (name_parts.empty() || name_parts.size() > 2)
    return make_error(ErrorCode::kUndefinedObject, "\"{}\" is not a variable or a column", fmt::join(parts, "."));
  const QualifiedName name{std::string(name_parts.size() == 2 ? name_parts[0] : ""), std::string(name_parts.back())};
  SIDEDB_ASSIGN(const CatalogRelation relation, resolve_relation(catalog, name, search_path));
  if (relation.kind != RelationKind::kTable && !relation.view)
    return make_error(ErrorCode::kWrongObjectType, "relation \"{}\" does not have a composite type", name);
  const SqlType row_type = make_row_type(compute_oid(relation.get_object_id(), OidKind::kRowType));
  if (is_row_type) return row_type;
  for (const ResultColumn& column : list_row_type_columns(catalog, row_type)) {
    if (column.name == parts.back()) return column.type;
  }
  return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", parts.back(), name);
}

Result<SqlType> resolve_permitted_type(const SessionState& session, const PgQuery__TypeName& type_name) {
  if (type_name.pct_type != 0) return resolve_permitted_type(session, list_type_name_parts(type_name), false);
  SIDEDB_ASSIGN(const SqlType type, resolve_routine_type(type_name, *session.engine.get_catalog(),
                                                         session.connection.get_settings().get_search_path()));
  SIDEDB_TRY(check_type_usage(session, type));
  return type;
}

Result<SqlType> resolve_permitted_type(const SessionState& session, std::span<const std::string_view> parts,
                                       bool is_row_type) {
  SIDEDB_ASSIGN(const SqlType type, resolve_copied_type(parts, is_row_type, *session.engine.get_catalog(),
                                                        session.connection.get_settings().get_search_path()));
  if (is_row_type) {
    SIDEDB_TRY(check_type_usage(session, type));
  } else {
    SIDEDB_TRY(resolve_permitted_type(session, parts.first(parts.size() - 1), true));
  }
  return type;
}

}  // namespace sidedb
