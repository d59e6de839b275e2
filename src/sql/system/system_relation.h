// The built-in relations of pg_catalog and information_schema. They are immutable, and shared by all threads.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/name_resolution.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

class SystemCatalog;
struct RelationEntry;
struct SystemValue;

constexpr std::string_view kCatalogSchemaName = "pg_catalog";
constexpr std::string_view kInformationSchemaName = "information_schema";

// Takes one value for each column of the relation that has no constant.
using SystemRowSink = absl::FunctionRef<void(std::initializer_list<SystemValue> values)>;

// A virtual table, whose rows functions generate, or a view. A table without a generator is empty.
struct SystemRelation {
  uint32_t oid = 0;  // PostgreSQL's, where that is fixed
  std::string_view name;
  // "NAME TYPE [CONSTANT], ...". CONSTANT is the column's value in every row: NULL, '' or its text form.
  std::string_view column_declarations;
  // Both run at most once for each reference in a statement. Joins and correlated subqueries hash the rows.
  void (*generate_rows)(const SystemCatalog& catalog, SystemRowSink add_row) = nullptr;
  void (*generate_relation_rows)(const SystemCatalog& catalog, const RelationEntry& relation,
                                 SystemRowSink add_row) = nullptr;
  std::string_view relation_column;  // if set, every row has the OID of the relation for which it was generated here
  std::string_view view_query;       // a SELECT of system relations
  std::string_view schema_name = kCatalogSchemaName;
  // For rows that are not in the catalog.
  Task<Status> (*generate_live_rows)(ExecutionContext& context, SystemRowSink add_row) = nullptr;

  // Parsed from column_declarations, so a view has none.
  std::vector<ResultColumn> columns;
  std::vector<std::optional<Value>> constants;
};

std::span<const SystemRelation> list_system_relations();
// Null if there is none, or if a relation of catalog comes first. search_path implicitly starts with pg_catalog.
const SystemRelation* find_system_relation(const Catalog& catalog, const QualifiedName& name,
                                           const SearchPath& search_path);
// Whether name could denote one of PostgreSQL's catalogs that SideDB lacks.
bool may_name_system_catalog(const QualifiedName& name);

// The parts of list_system_relations(), without their parsed columns.
std::vector<SystemRelation> define_builtin_catalogs();
std::vector<SystemRelation> define_client_catalogs();
std::vector<SystemRelation> define_empty_catalogs();
std::vector<SystemRelation> define_information_schema_views();
std::vector<SystemRelation> define_relation_catalogs();
std::vector<SystemRelation> define_system_views();

}  // namespace sidedb
