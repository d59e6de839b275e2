// The views of pg_catalog.
#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

constexpr std::pair<std::string_view, std::string_view> kViews[] = {
    {"pg_tables", R"(
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner,
       NULL::name AS tablespace,
       relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers, false AS rowsecurity
FROM pg_class, pg_namespace WHERE pg_namespace.oid = relnamespace AND relkind = 'r')"},
    {"pg_views", R"(
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
       pg_get_viewdef(pg_class.oid) AS definition
FROM pg_class, pg_namespace WHERE pg_namespace.oid = relnamespace AND relkind = 'v')"},
    {"pg_matviews", R"(
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner,
       NULL::name AS tablespace, relhasindex AS hasindexes, relispopulated AS ispopulated,
       pg_get_viewdef(pg_class.oid) AS definition
FROM pg_class, pg_namespace WHERE pg_namespace.oid = relnamespace AND relkind = 'm')"},
    {"pg_indexes", R"(
SELECT nspname AS schemaname, tables.relname AS tablename, indexes.relname AS indexname, NULL::name AS tablespace,
       pg_get_indexdef(indexrelid) AS indexdef
FROM pg_index, pg_class tables, pg_class indexes, pg_namespace
WHERE tables.oid = indrelid AND indexes.oid = indexrelid AND pg_namespace.oid = tables.relnamespace)"},
    {"pg_sequences", R"(
SELECT nspname AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner,
       seqtypid::regtype AS data_type,
       seqstart AS start_value, seqmin AS min_value, seqmax AS max_value, seqincrement AS increment_by,
       seqcycle AS cycle, seqcache AS cache_size,
       CASE WHEN has_sequence_privilege(seqrelid, 'SELECT,USAGE') THEN pg_sequence_last_value(seqrelid::regclass) END
         AS last_value
FROM pg_sequence, pg_class, pg_namespace WHERE pg_class.oid = seqrelid AND pg_namespace.oid = relnamespace)"},
    {"pg_user", R"(
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
       rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd,
       rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles WHERE rolcanlogin)"},
};

}  // namespace

std::vector<SystemRelation> define_system_views() {
  std::vector<SystemRelation> views;
  for (const auto& [name, query] : kViews) views.push_back({.name = name, .view_query = query});
  return views;
}

}  // namespace sidedb
