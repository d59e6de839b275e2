// Catalog::apply(): the state machine that every follower of the log runs. Stored logs are replayed through it, so a
// change that a release accepted must stay accepted, with the same effect.
#include <algorithm>
#include <set>

#include "catalog/access_change.h"
#include "catalog/backup_changes.h"
#include "catalog/extract_order.h"
#include "catalog/hold_changes.h"
#include "catalog/load_changes.h"
#include "catalog/placement_changes.h"
#include "catalog/released_names.h"
#include "catalog/replica_count_change.h"
#include "catalog/sequence_change.h"
#include "catalog/skipped_positions.h"

namespace sidedb {
namespace {

// Applies changes to a private copy of the catalog, which the caller discards after an error.
class ChangeApplier {
 public:
  explicit ChangeApplier(Catalog& catalog) : catalog_(catalog) {}

  template <typename Change>
  Status check_version_and_apply(const Change& change) {
    if constexpr (requires { Change::kRequiredVersion; }) {
      if (catalog_.cluster_version < Change::kRequiredVersion) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          "this change needs cluster version {}, but the cluster has version {}; run `sidedb cluster "
                          "finalize-upgrade`",
                          Change::kRequiredVersion, catalog_.cluster_version);
      }
    }
    return apply(change);
  }

  Status apply(const RaiseClusterVersion& change) {
    catalog_.obsolete_default_positions = {};
    catalog_.cluster_version = std::max(catalog_.cluster_version, change.version);
    return Ok{};
  }

  Status apply(const StartTerm& change) {
    SIDEDB_TRY(apply(RaiseClusterVersion{change.minimum_version}));
    catalog_.character_rules = change.character_rules.value_or(catalog_.character_rules);
    catalog_.term = change.term;
    catalog_.primary = change.primary;
    if (catalog_.access->forgotten_revocation_lsn > catalog_.lsn) {
      auto access = std::make_shared<AccessControl>(*catalog_.access);
      access->forgotten_revocation_lsn = catalog_.lsn;
      catalog_.access = std::move(access);
    }
    std::erase_if(catalog_.open_loads, [](const auto& entry) { return entry.second.begin.statement.has_value(); });
    for (auto& [id, load] : catalog_.open_loads) load.seal_lsn = {};
    const auto is_staging = [](const auto& table) { return table->is_staging; };
    for (const MapId table : catalog_.tables.list_keys_if(is_staging)) SIDEDB_TRY(apply(DropTable{table}));
    return drop_temporary_schemas();
  }

  Status drop_temporary_schemas() {
    if (catalog_.schemas.erase_if([](const Schema& schema) { return is_temporary_schema(schema.name); }) == 0)
      return Ok{};
    const auto is_temporary = [](const auto& object) { return is_temporary_schema(object->schema_name); };
    for (const MapId table : catalog_.tables.list_keys_if(is_temporary)) SIDEDB_TRY(apply(DropTable{table}));
    for (const ObjectId id : catalog_.user_objects.list_keys_if(is_temporary)) catalog_.user_objects.erase(id);
    for (const SequenceId id :
         catalog_.sequences.list_keys_if([&](const Sequence& sequence) { return is_temporary(&sequence); }))
      catalog_.sequences.erase(id);
    catalog_.views.erase_if([&](const auto& entry) { return is_temporary(entry.second); });
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const PutTable& change) {
    const Table& definition = change.table;
    const std::vector<MapId> map_ids = definition.list_maps();
    // Transactions commit their ids in any order.
    const uint32_t previous_last_id = definition.is_staging ? catalog_.last_staging_map.value : 0;
    const std::shared_ptr<const Table> previous = catalog_.find_table(definition.get_object_id());
    std::set<MapId> replaced_tables;
    for (const MapId id : map_ids) {
      const ShardMap* existing = catalog_.find_map(id);
      if (existing && existing->table == definition.id) continue;
      if (const auto owner = existing ? catalog_.find_table(existing->table) : nullptr; owner && owner->is_staging) {
        replaced_tables.insert(existing->table);
        edit_map(catalog_, id).table = definition.id;
      } else {
        SIDEDB_TRY(create_map(id, previous_last_id, change));
      }
    }
    // An index that becomes pending is being dropped. A staging table keeps its map for the remaining readers.
    for (const Index& index : definition.pending_indexes) {
      const ShardMap* map = catalog_.find_map(index.id);
      if (map == nullptr || map->table != definition.id || std::ranges::count(map_ids, index.id) > 0) continue;
      edit_map(catalog_, index.id).table = index.id;
      catalog_.tables[index.id] = std::make_shared<Table>(
          Table{.id = index.id, .name = index.name, .schema_lsn = catalog_.lsn, .schema_name = "", .is_staging = true});
    }
    uint32_t replica_count = 0;
    if (previous) {
      replica_count = catalog_.find_map(previous->id)->replica_count;
      replaced_tables.insert(previous->id);
      if (previous->id != definition.id) {
        edit_map(catalog_, definition.id).rewrite_lsn = catalog_.lsn;
        for (const SequenceId id : list_owned_sequences(previous->id))
          catalog_.sequences[id].owner_table = definition.id;
      }
    }
    replaced_tables.insert(definition.id);
    for (const MapId replaced_table : replaced_tables) {
      if (catalog_.tables.erase(replaced_table) > 0) {
        retire_definition(replaced_table, map_ids);
      } else {
        ++catalog_.schema_version;
      }
    }
    if (!definition.is_staging) record_object_ids(definition);
    auto table = std::make_shared<Table>(definition);
    table->schema_lsn = catalog_.lsn;
    catalog_.tables[definition.id] = std::move(table);
    // The count may have changed since the transaction created its maps.
    if (replica_count > 0 && catalog_.cluster_version) set_table_replica_count(catalog_, definition.id, replica_count);
    return Ok{};
  }

  Status apply(const DropTable& change) {
    if (catalog_.tables.erase(change.table) == 0) {
      return make_error(ErrorCode::kUndefinedTable, "table with id {} does not exist", change.table);
    }
    retire_definition(change.table, {});
    for (const SequenceId id : list_owned_sequences(change.table)) catalog_.sequences.erase(id);
    const auto has_pending_index = [&](const auto& table) {
      return std::ranges::count(table->pending_indexes, change.table, &Index::id) > 0;
    };
    for (const MapId id : catalog_.tables.list_keys_if(has_pending_index)) {
      auto copy = std::make_shared<Table>(*catalog_.tables.at(id));
      std::erase_if(copy->pending_indexes, [&](const Index& index) { return index.id == change.table; });
      copy->schema_lsn = catalog_.lsn;
      catalog_.tables[id] = std::move(copy);
    }
    return Ok{};
  }

  Status apply(const PutSequence& change) {
    const SequenceId id = change.sequence.id;
    if (!catalog_.sequences.contains(id) && change.part != SequencePart::kAll) {
      return make_error(ErrorCode::kPreconditionFailed, "sequence id {} does not exist", id);
    }
    record_object_id(change.sequence.get_object_id());
    apply_sequence_change(catalog_.sequences[id], change);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const PutSchema& change) {
    catalog_.schemas.erase_if([&](const Schema& schema) {
      return schema.name == change.schema.name && schema.database == change.schema.database;
    });
    catalog_.schemas.push_back(change.schema);
    record_object_id(change.schema.id);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const DropSchema& change) {
    catalog_.schemas.erase_if(
        [&](const Schema& schema) { return schema.name == change.name && schema.database == change.database; });
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const PutView& change) {
    catalog_.views[change.view.id] = std::make_shared<View>(change.view);
    record_object_id(change.view.id);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const DropView& change) {
    catalog_.views.erase(change.view);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const PutUserObject& change) {
    catalog_.user_objects[change.object.id] = std::make_shared<UserObject>(change.object);
    record_object_id(change.object.id);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const DropUserObject& change) {
    catalog_.user_objects.erase(change.object);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const ChangeAccess& change) {
    catalog_.access = apply_access_change(catalog_, change, kMaximumDroppedAccessCount);
    return Ok{};
  }

  Status apply(const DropSequence& change) {
    SIDEDB_TRY(get_sequence(change.sequence));
    catalog_.sequences.erase(change.sequence);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const ReserveSequenceValues& change) {
    SIDEDB_ASSIGN(Sequence * sequence, get_sequence(change.sequence));
    if (__builtin_add_overflow(sequence->reserved_count, change.count, &sequence->reserved_count)) {
      return make_error(ErrorCode::kSequenceLimitExceeded, "sequence \"{}\" has no values left", sequence->name);
    }
    return Ok{};
  }

  Status apply(const ClaimController& change) {
    catalog_.controller = change.controller;
    catalog_.controller_epoch = catalog_.lsn;
    return Ok{};
  }

  Status apply(const SplitShard& change) { return apply_placement_change(catalog_, change); }
  Status apply(const ChangeReplicas& change) { return apply_placement_change(catalog_, change); }
  Status apply(const PutMember& change) { return apply_placement_change(catalog_, change); }
  Status apply(const RecordTime& change) { return apply_load_change(catalog_, change); }
  static Status apply(const RecordDefaultPosition& /*change*/) { return Ok{}; }
  Status apply(const SkipPositions& change) { return apply_position_skip(catalog_, change); }
  Status apply(const BeginLoad& change) { return apply_load_change(catalog_, change); }
  Status apply(const ResumeLoad& change) { return apply_load_change(catalog_, change); }
  Status apply(const SealLoad& change) { return apply_load_change(catalog_, change); }
  Status apply(const PublishLoad& change) { return apply_load_change(catalog_, change); }
  Status apply(const AbortLoad& change) { return apply_load_change(catalog_, change); }
  Status apply(const ChangeBackup& change) { return apply_backup_change(catalog_, change); }
  Status apply(const RestoreCatalog& change) { return apply_backup_change(catalog_, change); }
  Status apply(const CreateHold& change) { return apply_hold_change(catalog_, change); }
  Status apply(const ReleaseHold& change) { return apply_hold_change(catalog_, change); }

  Status apply(const ChangeReplicaCount& change) { return apply_replica_count_change(catalog_, change); }

  Status apply(const OverrideSetting& change) {
    apply_setting_change(catalog_.settings, change, catalog_.lsn);
    return Ok{};
  }

 private:
  void record_object_id(ObjectId id) { catalog_.last_object_id = std::max(catalog_.last_object_id, id.value); }

  void record_object_ids(const Table& table) {
    record_object_id(table.object_id);  // a new table may take over a staging map
    for (const Index& index : table.indexes) record_object_id(index.object_id);
    for (const CheckConstraint& check : table.checks) record_object_id(check.id);
    for (const Trigger& trigger : table.triggers) record_object_id(trigger.id);
    for (const ForeignKey& foreign_key : table.foreign_keys) record_object_id(foreign_key.id);
  }

  Status create_map(MapId id, uint32_t previous_last_id, const PutTable& change) {
    if (id.value <= previous_last_id || catalog_.find_map(id) != nullptr || change.initial_replicas.empty()) {
      return make_error(ErrorCode::kPreconditionFailed, "map id {} was used before or has no replicas", id);
    }
    SIDEDB_TRY(check_servers_are_not_removed(catalog_, change.initial_replicas));
    uint32_t& last_id = change.table.is_staging ? catalog_.last_staging_map.value : catalog_.last_object_id;
    last_id = std::max(last_id, id.value);
    const Shard shard{.id = allocate_shard_id(catalog_), .replicas = change.initial_replicas, .version = catalog_.lsn};
    catalog_.maps[id] =
        std::make_shared<ShardMap>(change.table.id, ShardList{shard}, change.replica_count, catalog_.lsn);
    return Ok{};
  }

  // Removes what depends on the table's previous definition: its open loads, and its maps other than kept_maps.
  void retire_definition(MapId table, const std::vector<MapId>& kept_maps) {
    for (const MapId id : catalog_.maps.list_keys_if([&](const auto& map) { return map->table == table; })) {
      if (std::ranges::count(kept_maps, id) == 0) catalog_.maps.erase(id);
    }
    std::erase_if(catalog_.open_loads, [&](const auto& entry) { return loads_table(entry.second, table); });
    ++catalog_.schema_version;
  }

  std::vector<SequenceId> list_owned_sequences(MapId table) const {
    return catalog_.sequences.list_keys_if([&](const Sequence& sequence) { return sequence.owner_table == table; });
  }

  Result<Sequence*> get_sequence(SequenceId id) {
    if (!catalog_.sequences.contains(id)) {
      return make_error(ErrorCode::kUndefinedTable, "sequence with id {} does not exist", id);
    }
    return &catalog_.sequences[id];
  }

  Catalog& catalog_;
};

}  // namespace

Result<CatalogPointer> Catalog::apply(std::span<const CatalogChange> changes, Lsn record_lsn) const {
  auto next = std::make_shared<Catalog>(*this);
  next->lsn = record_lsn;
  ChangeApplier applier(*next);
  for (const CatalogChange& change : changes) {
    SIDEDB_TRY(
        std::visit([&](const auto& alternative) { return applier.check_version_and_apply(alternative); }, change));
  }
  if (next->cluster_version >= kClusterVersion1) track_table_names(*this, changes, *next);
  if (next->cluster_version >= kClusterVersion2 && !next->access->has_definer_entries) upgrade_access_control(*next);
  if (next->schema_version != schema_version) update_held_maps(*next);
  request_image_of_unlogged_rows(*this, changes, *next);
  return next;
}

}  // namespace sidedb
