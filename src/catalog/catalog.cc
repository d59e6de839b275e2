#include "catalog/catalog.h"

#include <algorithm>

namespace sidedb {
namespace {

template <typename Map>
const typename Map::mapped_type* find_value(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

template <typename Map, typename Predicate>
const typename Map::mapped_type* find_value_if(const Map& map, Predicate matches) {
  const auto entry = std::ranges::find_if(map, [&](const auto& candidate) { return matches(candidate.second); });
  return entry == map.end() ? nullptr : &entry->second;
}

}  // namespace

VersionStamp OpenLoad::get_stamp(MapId map, Lsn publish_lsn) const {
  // Index entries always take the publish LSN: an entry may be surplus, but must never lose to an older tombstone.
  if (std::ranges::count(begin.tables, map) == 0) return {publish_lsn, publish_lsn};
  if (begin.policy == ConflictPolicy::kKeepNewer) return {begin.since_lsn, publish_lsn};
  // No record ends one byte before another, so this loses only to the mutations of the publish record.
  return {begin.is_corrected ? Lsn(publish_lsn.value - 1) : publish_lsn, publish_lsn};
}

std::shared_ptr<const Table> Catalog::find_table(std::string_view name) const {
  const auto* table = find_value_if(tables, [&](const auto& candidate) {
    return candidate->name == name && candidate->schema_name == kDefaultSchemaName && candidate->database == database &&
           !candidate->is_staging;
  });
  return table ? *table : nullptr;
}

std::shared_ptr<const Table> Catalog::find_table(MapId id) const {
  const auto* table = find_value(tables, id);
  return table ? *table : nullptr;
}

std::shared_ptr<const Table> Catalog::find_table(ObjectId id) const {
  const auto* table = find_value(tables, MapId(id.value));
  if (table != nullptr && (*table)->get_object_id() == id) return *table;
  if (id.value > last_object_id) return nullptr;  // so that creating a table takes no search through all others
  table = find_value_if(tables, [&](const auto& candidate) { return candidate->object_id == id; });
  return table ? *table : nullptr;
}

std::shared_ptr<const View> Catalog::find_view(ObjectId id) const {
  const auto* view = find_value(views, id);
  return view ? *view : nullptr;
}

const Schema* Catalog::find_schema(std::string_view name) const {
  const auto schema = std::ranges::find_if(
      schemas, [&](const Schema& candidate) { return candidate.name == name && candidate.database == database; });
  return schema == schemas.end() ? nullptr : &*schema;
}

std::shared_ptr<const Table> Catalog::find_table_of_index(std::string_view index_name) const {
  const auto* table = find_value_if(
      tables, [&](const auto& candidate) { return std::ranges::count(candidate->indexes, index_name, &Index::name); });
  return table ? *table : nullptr;
}

const Sequence* Catalog::find_sequence(std::string_view name) const {
  return find_value_if(sequences, [&](const Sequence& sequence) {
    return sequence.name == name && sequence.schema_name == kDefaultSchemaName && sequence.database == database;
  });
}

const ShardMap* Catalog::find_map(MapId id) const {
  const auto* map = find_value(maps, id);
  return map ? map->get() : nullptr;
}

const OpenLoad* Catalog::find_open_load(LoadId id) const { return find_value(open_loads, id); }

const OpenLoad* Catalog::find_open_load(std::string_view label) const {
  return find_value_if(open_loads, [&](const OpenLoad& load) { return load.begin.label == label; });
}

const PublishedLoad* Catalog::find_published_load(std::string_view label) const {
  const PublishedLoad* load = published_loads.find_load(label);
  return load ? load : expiring_loads.find_load(label);
}

const RecentPublish* Catalog::find_recent_publish(LoadId id) const {
  const auto publish = std::ranges::find(recent_publishes, id, &RecentPublish::load);
  return publish == recent_publishes.end() ? nullptr : &*publish;
}

bool Catalog::has_relation(std::string_view name) const {
  return find_table(name) || find_table_of_index(name) || find_sequence(name) ||
         find_value_if(tables, [&](const auto& table) { return table->primary_key_name == name; });
}

size_t Catalog::count_under_replicated_shards() const {
  size_t shard_count = 0;
  for (const auto& [id, map] : maps) shard_count += map->count_under_replicated_shards();
  return shard_count;
}

Catalog make_expression_catalog(const Table& table) {
  Catalog catalog{.character_rules = table.environment.character_rules};
  for (const UserObjectPointer& object : table.environment.objects) catalog.user_objects[object->id] = object;
  return catalog;
}

void add_recent_publish(Catalog& catalog, RecentPublish publish) {
  constexpr size_t kMaximumRecentPublishes = 128;
  std::vector<RecentPublish>& recent = catalog.recent_publishes;
  if (recent.size() >= kMaximumRecentPublishes) recent.erase(recent.begin());
  recent.push_back(publish);
}

CatalogPointer omit_labels(const CatalogPointer& catalog) {
  if (catalog->omits_labels) return catalog;
  const auto copy = std::make_shared<Catalog>(*catalog);
  copy->published_loads.clear();
  copy->expiring_loads.clear();
  copy->omits_labels = true;
  return copy;
}

}  // namespace sidedb
