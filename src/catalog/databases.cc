#include "catalog/databases.h"

#include <absl/base/no_destructor.h>

#include "common/weak_cache.h"

namespace sidedb {
namespace {

void remove_other_databases(Catalog& selection, ObjectId database) {
  selection.database = database;
  const auto is_foreign = [&](const auto& object) { return object->database != database; };
  const auto erase_entries = [](auto& map, const auto& predicate) {
    for (const auto id : map.list_keys_if(predicate)) map.erase(id);
  };
  erase_entries(selection.tables, [&](const auto& table) { return !table->is_staging && is_foreign(table); });
  erase_entries(selection.sequences, [&](const Sequence& sequence) { return is_foreign(&sequence); });
  erase_entries(selection.user_objects, is_foreign);
  selection.views.erase_if([&](const auto& entry) { return is_foreign(entry.second); });
  selection.schemas.erase_if([&](const Schema& schema) { return is_foreign(&schema); });
}

}  // namespace

bool is_default_database_name(std::string_view name) {
  return name == kAdministratorName || name == "postgres" || name == "template0" || name == "template1";
}

ObjectId find_database_id(const AccessControl& access, std::string_view name) {
  if (is_default_database_name(name)) return {};
  const auto entry = access.databases.find(std::string(name));
  return entry == access.databases.end() || entry->second.is_dropped ? kMissingDatabase : entry->second.id;
}

Result<ObjectId> resolve_database(const AccessControl& access, std::string_view name) {
  if (const ObjectId database = find_database_id(access, name); database != kMissingDatabase) return database;
  return make_error(ErrorCode::kInvalidCatalogName, "database \"{}\" does not exist", name);
}

std::optional<ObjectId> find_database_by_oid(const AccessControl& access, int64_t oid) {
  for (const auto& [name, database] : access.databases) {
    if (!database.is_dropped && compute_database_oid(database.id) == oid) return database.id;
  }
  return oid == compute_database_oid(ObjectId()) ? std::optional(ObjectId()) : std::nullopt;
}

NamedObject describe_database(ObjectId database, std::string_view name) {
  return {ObjectKind::kDatabase, get_database_object(database), std::string(name)};
}

int32_t get_database_connection_limit(const AccessControl& access, ObjectId database) {
  for (const auto& [name, entry] : access.databases) {
    if (entry.id == database) return entry.connection_limit;
  }
  return get_login_options(access, kPublicRole).connection_limit;
}

SettingValues get_database_settings(const LoginOptions& options, ObjectId database) {
  if (!database) return options.database_settings;
  const auto entry = options.created_database_settings.find(database);
  return entry == options.created_database_settings.end() ? SettingValues() : entry->second;
}

void set_database_settings(LoginOptions& options, ObjectId database, SettingValues values) {
  if (database && values.empty()) {
    options.created_database_settings.erase(database);
  } else {
    (database ? options.created_database_settings[database] : options.database_settings) = std::move(values);
  }
}

CatalogPointer select_database(const CatalogPointer& catalog, ObjectId database) {
  if (!database && catalog->access->databases.empty()) return catalog;
  static absl::NoDestructor<WeakCache<std::pair<const Catalog*, ObjectId>, const Catalog>> selections;
  return selections->find_or_create_value({catalog.get(), database}, [&] {
    // A selection keeps its source, so that no other catalog gets the address in its key.
    const auto owner = std::make_shared<std::pair<CatalogPointer, Catalog>>(catalog, *catalog);
    remove_other_databases(owner->second, database);
    return CatalogPointer(owner, &owner->second);
  });
}

void assign_database(CatalogChange& change, ObjectId database) {
  const auto assign = [&](auto& object) {
    if (!object.database) object.database = database;
  };
  if (auto* put = std::get_if<PutTable>(&change)) assign(put->table);
  if (auto* put = std::get_if<PutView>(&change)) assign(put->view);
  if (auto* put = std::get_if<PutSequence>(&change)) assign(put->sequence);
  if (auto* put = std::get_if<PutUserObject>(&change)) assign(put->object);
  if (auto* put = std::get_if<PutSchema>(&change)) assign(put->schema);
  if (auto* drop = std::get_if<DropSchema>(&change)) assign(*drop);
}

}  // namespace sidedb
