// Resolves the names that users write to the catalog's relations, for both SQL endpoints and for loads.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// The schemas in which an unqualified name is searched, in order. They need not exist.
using SearchPath = std::vector<std::string>;

// Only the default schema.
const SearchPath& get_default_search_path();
// Parses a value of the search_path parameter, in which "$user" stands for user_name. kInvalidParameterValue if the
// list's syntax is invalid.
Result<SearchPath> parse_search_path(std::string_view value, std::string_view user_name);

struct QualifiedName {
  std::string schema_name;  // empty if the name is not qualified
  std::string name;

  bool operator==(const QualifiedName&) const = default;
  // As PostgreSQL's messages show it, without quotes.
  friend std::string format_as(const QualifiedName& qualified) {
    return qualified.schema_name.empty() ? qualified.name : qualified.schema_name + "." + qualified.name;
  }
};

// Parses SQL's spelling, such as sales."Orders": unquoted letters fold to lower case. kInvalidName if it is malformed.
Result<QualifiedName> parse_qualified_name(std::string_view text);

// These share one namespace per schema.
enum class RelationKind : uint8_t { kNone, kTable, kView, kSequence, kIndex, kPrimaryKey };

// sequence is valid as long as the catalog, and index as long as table.
struct CatalogRelation {
  RelationKind kind = RelationKind::kNone;
  std::shared_ptr<const Table> table;  // kTable; also the table of a kIndex or kPrimaryKey
  std::shared_ptr<const View> view;
  const Sequence* sequence = nullptr;
  const Index* index = nullptr;

  explicit operator bool() const { return kind != RelationKind::kNone; }
  // These two require a relation. A primary key has the id of its table.
  ObjectId get_object_id() const;
  QualifiedName get_qualified_name() const;
};

// kNone if there is no such relation. The relations of pg_catalog are not in the catalog.
CatalogRelation find_relation(const Catalog& catalog, const QualifiedName& name,
                              const SearchPath& search_path = get_default_search_path());
// The same, but kUndefinedTable instead of kNone.
Result<CatalogRelation> resolve_relation(const Catalog& catalog, const QualifiedName& name,
                                         const SearchPath& search_path = get_default_search_path());
// The same, and kWrongObjectType for anything but a table. It includes check_relation_session().
Result<std::shared_ptr<const Table>> resolve_table(const Catalog& catalog, const QualifiedName& name,
                                                   const SearchPath& search_path = get_default_search_path());
// The table, view or sequence with this id, or kNone.
CatalogRelation find_relation(const Catalog& catalog, ObjectId id);

// kFeatureNotSupported if relation is in a temporary schema that search_path lacks, which is that of another session.
Status check_relation_session(const CatalogRelation& relation, const SearchPath& search_path);

// For pg_temp, the temporary schema in search_path, if it has one; otherwise schema_name.
std::string_view resolve_schema_alias(std::string_view schema_name, const SearchPath& search_path);

// The first permanent schema of search_path that exists, as current_schema(); null if there is none.
const Schema* find_current_schema(const Catalog& catalog, const SearchPath& search_path);

}  // namespace sidedb
