// What pg_catalog reports about users' types, functions and extensions.
#pragma once

#include <set>

#include "sql/system/system_catalog.h"

namespace sidedb {

constexpr uint32_t kPgTypeOid = 1247;
constexpr uint32_t kPgProcOid = 1255;
constexpr uint32_t kPgExtensionOid = 3079;

// pg_enum, pg_extension and the like.
std::vector<SystemRelation> define_user_object_catalogs();

// The rows of pg_description and pg_depend for these objects.
void generate_user_object_comments(const SystemCatalog& catalog, SystemRowSink add_row);
void generate_user_object_dependencies(const SystemCatalog& catalog, SystemRowSink add_row);
// The rows of pg_depend from an object of another catalog, or from its column, to used_oids.
void add_usage_dependencies(const Catalog& catalog, uint32_t class_oid, uint32_t oid, int64_t column_number,
                            const std::set<uint32_t>& used_oids, SystemRowSink add_row);

}  // namespace sidedb
