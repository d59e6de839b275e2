// The databases of a cluster share one catalog, in which each schema and object has the id of its database. The default
// database has id zero, and the names of is_default_database_name().
#pragma once

#include "catalog/catalog.h"
#include "catalog/privileges.h"

namespace sidedb {

// No object has this database, so a session whose database has been dropped sees none.
constexpr ObjectId kMissingDatabase{(uint32_t{1} << 31) - 1};

// In pg_database.
inline uint32_t compute_database_oid(ObjectId database) { return database ? compute_oid(database) + 1 : 5; }

// "sidedb", and the names with which PostgreSQL's tools connect in order to create other databases.
bool is_default_database_name(std::string_view name);
// kMissingDatabase if no database has the name.
ObjectId find_database_id(const AccessControl& access, std::string_view name);
// The same, but kInvalidCatalogName instead.
Result<ObjectId> resolve_database(const AccessControl& access, std::string_view name);
// Finds no dropped database.
std::optional<ObjectId> find_database_by_oid(const AccessControl& access, int64_t oid);
NamedObject describe_database(ObjectId database, std::string_view name);

int32_t get_database_connection_limit(const AccessControl& access, ObjectId database);
SettingValues get_database_settings(const LoginOptions& options, ObjectId database);
void set_database_settings(LoginOptions& options, ObjectId database, SettingValues values);

// catalog without the schemas and objects of other databases. Concurrent callers share the result.
CatalogPointer select_database(const CatalogPointer& catalog, ObjectId database);
// Gives database to the schema or object of change, unless it has one.
void assign_database(CatalogChange& change, ObjectId database);

// select_database() for a series of catalogs, most of which equal the previous one.
class DatabaseSelector {
 public:
  // Precedes select_objects().
  void set_database(ObjectId database) { database_ = database; }
  ObjectId get_database() const { return database_; }

  const CatalogPointer& select_objects(const CatalogPointer& catalog) {
    if (!database_ && catalog->access->databases.empty())
      return catalog;  // NOLINT(bugprone-return-const-ref-from-parameter)
    if (catalog != source_) selection_ = select_database(source_ = catalog, database_);
    return selection_;
  }
  void release_selection_unless_of(const CatalogPointer& catalog) {
    if (catalog != source_) source_ = selection_ = nullptr;
  }

 private:
  ObjectId database_;
  CatalogPointer source_;
  CatalogPointer selection_;
};

}  // namespace sidedb
