#include "catalog/released_names.h"

#include <algorithm>
#include <set>

#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReleasedNames = 1024;

std::optional<uint64_t> hash_name(const std::shared_ptr<const Table>& table) {
  if (!table || table->is_staging) return std::nullopt;
  return compute_checksum(table->name, compute_checksum(table->schema_name) + table->database.value);
}

// No other table than table has had the name after the result.
Lsn find_last_release(const std::vector<ReleasedName>& names, uint64_t name_hash, ObjectId table) {
  Lsn lsn = names.size() >= kMaximumReleasedNames ? names.front().lsn : Lsn();
  for (const ReleasedName& name : names) {
    if (name.name_hash == name_hash && name.table != table) lsn = name.lsn;
  }
  return lsn;
}

}  // namespace

void track_table_names(const Catalog& previous, std::span<const CatalogChange> changes, Catalog& next) {
  std::set<ObjectId> tables;
  for (const CatalogChange& change : changes) {
    if (const auto* put = std::get_if<PutTable>(&change)) tables.insert(put->table.get_object_id());
    if (const auto* drop = std::get_if<DropTable>(&change); drop != nullptr && previous.tables.contains(drop->table))
      tables.insert(previous.tables.at(drop->table)->get_object_id());
  }
  std::vector<ReleasedName>& names = next.released_names;
  std::vector<std::shared_ptr<const Table>> named_tables;
  for (const ObjectId id : tables) {
    const std::shared_ptr<const Table> table = next.find_table(id);
    const std::optional<uint64_t> old_hash = hash_name(previous.find_table(id));
    if (old_hash == hash_name(table)) continue;
    if (old_hash) names.push_back({*old_hash, id, next.lsn});
    if (hash_name(table)) named_tables.push_back(table);
  }
  for (const std::shared_ptr<const Table>& table : named_tables) {
    const Lsn lsn = find_last_release(names, *hash_name(table), table->get_object_id());
    if (lsn <= next.maps.at(table->id)->rewrite_lsn) continue;
    const auto map = std::make_shared<ShardMap>(*next.maps.at(table->id));
    map->rewrite_lsn = lsn;
    next.maps[table->id] = map;
  }
  if (names.size() > kMaximumReleasedNames) names.erase(names.begin(), names.end() - kMaximumReleasedNames);
}

}  // namespace sidedb
