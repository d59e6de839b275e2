#include "catalog/databases.h"

namespace sidedb {

ObjectId find_database_id(const AccessControl& access, std::string_view name) {
  const auto entry = access.databases.find(std::string(name));
  return entry == access.databases.end() ? ObjectId() : entry->second.id;
}

Status check_database_exists(const AccessControl& access, std::string_view name) {
  const auto entry = access.databases.find(std::string(name));
  if (entry == access.databases.end() || !entry->second.is_dropped) return Ok{};
  return make_error(ErrorCode::kInvalidCatalogName, "database \"{}\" does not exist", name);
}

CatalogPointer select_database(const CatalogPointer& catalog, ObjectId database) {
  if (!database && catalog->access->databases.empty()) return catalog;
  const auto selection = std::make_shared<Catalog>(*catalog);
  selection->database = database;
  const auto is_foreign = [&](const auto& object) { return object->database != database; };
  const auto erase_entries = [](auto& map, const auto& predicate) {
    for (const auto id : map.list_keys_if(predicate)) map.erase(id);
  };
  erase_entries(selection->tables, [&](const auto& table) { return !table->is_staging && is_foreign(table); });
  erase_entries(selection->sequences, [&](const Sequence& sequence) { return is_foreign(&sequence); });
  erase_entries(selection->user_objects, is_foreign);
  std::erase_if(selection->views, [&](const auto& entry) { return is_foreign(entry.second); });
  std::erase_if(selection->schemas, [&](const Schema& schema) { return is_foreign(&schema); });
  return selection;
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
