#include "catalog/backup_changes.h"

#include <algorithm>

#include "catalog/access_change.h"
#include "catalog/hold_changes.h"
#include "catalog/name_resolution.h"
#include "catalog/user_object_lookup.h"
#include "common/serialization.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumPendingImageCount = 256;
constexpr size_t kMaximumClaimIdCount = 64;

std::string format_image_hold_name(Lsn lsn) { return fmt::format("{}backup-{}", kSystemHoldPrefix, lsn); }

class BackupEditor {
 public:
  explicit BackupEditor(Catalog& catalog) : catalog_(catalog), state_(std::make_shared<BackupState>(*catalog.backup)) {
    catalog_.backup = state_;
  }

  Status apply(const ConfigureBackup& action) {
    if (action.url.empty()) {
      remove_images([](const PendingImage&) { return true; });
      *state_ = {};
      return Ok{};
    }
    if (!state_->url.empty() && state_->url != action.url) {
      return make_error(ErrorCode::kObjectInUse, "a backup to {} is on; stop it first", state_->url);
    }
    state_->url = action.url;
    state_->retention_seconds = action.retention_seconds;
    return Ok{};
  }

  Status apply(const ClaimArchiver& action) {
    state_->archiver = action.archiver;
    state_->epoch = catalog_.lsn;
    if (action.id) state_->claim_ids.push_back(action.id);
    if (state_->claim_ids.size() > kMaximumClaimIdCount) state_->claim_ids.erase(state_->claim_ids.begin());
    return Ok{};
  }

  Status apply(const BeginTimeline& action) {
    if (action.timeline <= state_->timeline) {
      return make_error(ErrorCode::kPreconditionFailed, "timeline {} does not follow timeline {}", action.timeline,
                        state_->timeline);
    }
    remove_images([](const PendingImage&) { return true; });
    state_->timeline = action.timeline;
    state_->base_lsn = state_->archived_lsn = catalog_.lsn;
    state_->gap_lsn = {};
    state_->follows_gap = action.follows_gap;
    add_image({catalog_.lsn, list_full_layers([](MapId) { return true; })});
    return Ok{};
  }

  Status apply(const RequestFullLayers& action) {
    if (std::ranges::any_of(state_->pending_images, &PendingImage::is_optional)) {
      return make_error(ErrorCode::kPreconditionFailed, "an optional image is pending");
    }
    const auto is_requested = [&](MapId table) { return std::ranges::count(action.tables, table) > 0; };
    add_image({catalog_.lsn, list_full_layers(is_requested), /*is_optional=*/true});
    return Ok{};
  }

  Status apply(const RecordBackupProgress& action) {
    state_->archived_lsn = std::max(state_->archived_lsn, action.archived_lsn);
    state_->error = action.error;
    state_->has_other_writer |= action.has_other_writer;
    remove_images([&](const PendingImage& image) { return std::ranges::count(action.finished_images, image.lsn) > 0; });
    return Ok{};
  }

  void add_required_image(PendingImage image) {
    if (state_->pending_images.size() < kMaximumPendingImageCount) return add_image(std::move(image));
    state_->gap_lsn = image.lsn;
  }

 private:
  std::map<MapId, LayerKind> list_full_layers(const auto& is_selected) const {
    std::map<MapId, LayerKind> tables;
    for (const auto& [id, table] : catalog_.tables) {
      if (!table->is_staging && is_selected(id)) tables[id] = LayerKind::kFull;
    }
    return tables;
  }

  void add_image(PendingImage image) {
    RetentionHold hold{
        .definition = {format_image_hold_name(image.lsn), "backup"}, .lsn = image.lsn, .last_lsn = image.lsn};
    for (const auto& [table, kind] : image.tables) {
      hold.maps.push_back(table);
      // The tombstones of a load are certain to exist only while the rows that they delete do.
      if (kind == LayerKind::kLoad) hold.lsn = Lsn(image.lsn.value - 1);
    }
    catalog_.holds[hold.definition.name] = std::make_shared<RetentionHold>(hold);
    state_->pending_images.push_back(std::move(image));
  }

  void remove_images(const auto& is_removed) {
    std::erase_if(state_->pending_images, [&](const PendingImage& image) {
      if (!is_removed(image)) return false;
      catalog_.holds.erase(format_image_hold_name(image.lsn));
      return true;
    });
  }

  Catalog& catalog_;
  const std::shared_ptr<BackupState> state_;
};

// Positions of the source mean nothing in this log, so each label counts as published by the restore.
void restore_labels(Catalog& catalog, const PublishedLoads& source, const RestoreCatalog& change,
                    PublishedLoads& target) {
  for (auto [label, load] : source) {
    if (catalog.find_published_load(label) != nullptr) continue;
    load.id = LoadId(catalog.lsn.value);
    load.publish_lsn = catalog.lsn;
    for (MapId& table : load.tables) table = change.tables.contains(table) ? change.tables.at(table) : MapId();
    target.insert(target.end(), {std::move(label), std::move(load)});
  }
}

// The target keeps the settings that it has overridden itself, and replica_count, which depends on its page servers.
void restore_settings(Catalog& catalog, const SettingOverrides& source) {
  const SettingOverrides own = catalog.settings;
  for (const auto& [key, value] : source.values) {
    const auto has_same_name = [&](const auto& entry) { return entry.first.name == key.name; };
    if (key.name == "replica_count" || std::ranges::any_of(own.values, has_same_name)) continue;
    catalog.settings.values.emplace(key, value);
    catalog.settings.version = catalog.lsn;
  }
}

}  // namespace

Status apply_backup_change(Catalog& catalog, const ChangeBackup& change) {
  if (!std::holds_alternative<ConfigureBackup>(change.action) &&
      (catalog.backup->url.empty() || catalog.backup->epoch != change.epoch)) {
    return make_error(ErrorCode::kPreconditionFailed, "no backup with epoch {} is on", change.epoch);
  }
  BackupEditor editor(catalog);
  return std::visit([&](const auto& action) { return editor.apply(action); }, change.action);
}

Status apply_backup_change(Catalog& catalog, const RestoreCatalog& change) {
  SIDEDB_ASSIGN(const Catalog source, deserialize<Catalog>(change.source));
  for (const auto& [source_id, id] : change.tables) {
    if (!catalog.find_table(id)) return make_error(ErrorCode::kUndefinedTable, "table with id {} does not exist", id);
    const auto map = std::make_shared<ShardMap>(*catalog.maps.at(id));
    map->rewrite_lsn = catalog.lsn;
    catalog.maps[id] = map;
  }
  for (const auto& [id, sequence] : source.sequences) {
    const auto owner = change.tables.find(sequence.owner_table);
    Sequence& restored = catalog.sequences[id] = sequence;
    restored.owner_table = owner == change.tables.end() ? MapId() : owner->second;
  }
  if (catalog.cluster_version >= kClusterVersion2) restore_settings(catalog, source.settings);
  catalog.schemas = source.schemas;
  catalog.views = source.views;
  catalog.user_objects = source.user_objects;
  catalog.character_rules = source.character_rules;
  catalog.last_object_id = std::max(catalog.last_object_id, source.last_object_id);
  // Earlier positions of this log had other objects under the same ids, so no present grant applies to them.
  const auto access = std::make_shared<AccessControl>(*source.access);
  access->last_role = std::max(access->last_role, catalog.access->last_role);
  access->revocation_lsns.clear();
  access->role_revocation_lsns.clear();
  access->forgotten_revocation_lsn = catalog.lsn;
  catalog.access = access;
  catalog.access = apply_access_change(catalog, {}, 0);
  ++catalog.schema_version;

  add_recent_publish(catalog, {LoadId(catalog.lsn.value), catalog.lsn});
  catalog.last_expired_label = std::max(catalog.last_expired_label, source.last_expired_label);
  if (catalog.omits_labels) return Ok{};
  restore_labels(catalog, source.published_loads, change, catalog.published_loads);
  restore_labels(catalog, source.expiring_loads, change, catalog.expiring_loads);
  return Ok{};
}

void request_image_of_unlogged_rows(const Catalog& previous, std::span<const CatalogChange> changes, Catalog& next) {
  if (!next.backup->timeline || next.backup->gap_lsn) return;
  PendingImage image{next.lsn};
  for (const CatalogChange& change : changes) {
    if (const auto* put = std::get_if<PutTable>(&change)) {
      const std::shared_ptr<const Table> owner = previous.find_table(put->table.id);
      if (owner && owner->is_staging) image.tables[put->table.id] = LayerKind::kFull;
    }
    const auto* publish = std::get_if<PublishLoad>(&change);
    if (publish == nullptr) continue;
    const OpenLoad* load = previous.find_open_load(publish->load);
    const bool is_partial = load != nullptr && load->begin.mode != LoadMode::kReplaceTable;
    for (const MapId table : publish->tables) {
      if (is_partial) image.tables.try_emplace(table, LayerKind::kLoad);
      if (!is_partial) image.tables[table] = LayerKind::kFull;
    }
  }
  std::erase_if(image.tables, [&](const auto& entry) {
    const std::shared_ptr<const Table> table = next.find_table(entry.first);
    return !table || table->is_staging;
  });
  if (!image.tables.empty()) BackupEditor(next).add_required_image(std::move(image));
}

Status check_catalog_is_empty(const Catalog& catalog) {
  const auto make_occupied_error = [](std::string_view kind, std::string_view name) {
    Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                             "a full restore needs an empty cluster, but this one has {} \"{}\"", kind, name);
    error.hint = "Create a new cluster, or restore one table with --table.";
    return error;
  };
  for (const auto& [id, table] : catalog.tables) {
    if (!table->is_staging) return make_occupied_error("table", table->name);
  }
  for (const auto& [id, view] : catalog.views) return make_occupied_error("view", view->name);
  for (const auto& [id, sequence] : catalog.sequences) return make_occupied_error("sequence", sequence.name);
  for (const auto& [id, object] : catalog.user_objects) return make_occupied_error("type or function", object->name);
  for (const Schema& schema : catalog.schemas) {
    if (schema.name != kDefaultSchemaName) return make_occupied_error("schema", schema.name);
  }
  for (const auto& [id, role] : catalog.access->roles) {
    if (id > kLastBuiltInRole) return make_occupied_error("role", role.name);
  }
  return Ok{};
}

Status check_table_can_be_added(const Catalog& catalog, const Table& table, std::span<const Sequence> sequences) {
  if (catalog.find_schema(table.schema_name) == nullptr)
    return make_error(ErrorCode::kInvalidSchemaName, "schema \"{}\" does not exist", table.schema_name);
  for (const UserObjectPointer& object : table.environment.objects) {
    if (!catalog.user_objects.contains(object->id) ||
        serialize(catalog.user_objects.at(object->id)) != serialize(object))
      return make_error(ErrorCode::kUndefinedObject, "table \"{}\" needs \"{}\", which is missing or has changed",
                        table.name, object->name);
  }
  if (find_user_type(catalog, QualifiedName{table.schema_name, table.name}, {}))
    return make_error(ErrorCode::kDuplicateObject, "type \"{}\" already exists", table.name);
  std::vector<std::string> names{table.name};
  if (!table.primary_key.empty()) names.push_back(table.primary_key_name);
  for (const Index& index : table.indexes) names.push_back(index.name);
  for (const Sequence& sequence : sequences) names.push_back(sequence.name);
  for (const std::string& name : names) {
    if (find_relation(catalog, QualifiedName{table.schema_name, name}) || std::ranges::count(names, name) > 1)
      return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
  }
  return Ok{};
}

}  // namespace sidedb
