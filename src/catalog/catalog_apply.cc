// Catalog::apply(): the state machine that every follower of the log runs. Stored logs are replayed through it, so a
// change that a release accepted must stay accepted, with the same effect.
#include <algorithm>
#include <chrono>
#include <set>

#include "catalog/access_change.h"
#include "catalog/backup_changes.h"
#include "catalog/default_positions.h"
#include "catalog/extract_order.h"
#include "catalog/hold_changes.h"
#include "catalog/legacy_extracts.h"
#include "catalog/load_holds.h"
#include "catalog/placement_summary.h"
#include "catalog/released_names.h"
#include "catalog/replica_count_change.h"
#include "catalog/sequence_change.h"
#include "common/cluster_config.h"
#include "common/election_number.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumOpenLoads = 128;

constexpr int64_t kTombstoneRetentionMicroseconds = std::chrono::microseconds(std::chrono::hours(48)).count();

bool loads_table(const OpenLoad& load, MapId table) { return std::ranges::count(load.begin.tables, table) > 0; }

Error make_load_not_open_error(LoadId load) { return make_error(ErrorCode::kLoadAborted, "load {} is not open", load); }

Status check_label_size(const std::string& label) {
  if (!label.empty() && label.size() <= kMaximumLabelBytes) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "a label has 1 to {} bytes, not {}", kMaximumLabelBytes,
                    label.size());
}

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
    if (!catalog_.cluster_version && change.version) add_default_positions_of_open_loads(catalog_);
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
    for (auto& [id, load] : catalog_.open_loads) load.seal_lsn = {};
    const auto is_staging = [](const auto& table) { return table->is_staging; };
    for (const MapId table : catalog_.tables.list_keys_if(is_staging)) SIDEDB_TRY(apply(DropTable{table}));
    return drop_temporary_schemas();
  }

  Status drop_temporary_schemas() {
    if (std::erase_if(catalog_.schemas, [](const Schema& schema) { return is_temporary_schema(schema.name); }) == 0)
      return Ok{};
    const auto is_temporary = [](const auto& object) { return is_temporary_schema(object->schema_name); };
    for (const MapId table : catalog_.tables.list_keys_if(is_temporary)) SIDEDB_TRY(apply(DropTable{table}));
    for (const ObjectId id : catalog_.user_objects.list_keys_if(is_temporary)) catalog_.user_objects.erase(id);
    for (const SequenceId id :
         catalog_.sequences.list_keys_if([&](const Sequence& sequence) { return is_temporary(&sequence); }))
      catalog_.sequences.erase(id);
    std::erase_if(catalog_.views, [&](const auto& entry) { return is_temporary(entry.second); });
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const PutTable& change) {
    const Table& definition = change.table;
    const std::vector<MapId> map_ids = definition.list_maps();
    const uint32_t previous_last_id = definition.is_staging ? catalog_.last_staging_map.value : catalog_.last_object_id;
    const std::shared_ptr<const Table> previous = catalog_.find_table(definition.get_object_id());
    std::set<MapId> replaced_tables;
    for (const MapId id : map_ids) {
      const ShardMap* existing = catalog_.find_map(id);
      if (existing && existing->table == definition.id) continue;
      if (const auto owner = existing ? catalog_.find_table(existing->table) : nullptr; owner && owner->is_staging) {
        replaced_tables.insert(existing->table);
        edit_map(id).table = definition.id;
      } else {
        SIDEDB_TRY(create_map(id, previous_last_id, change));
      }
    }
    // An index that becomes pending is being dropped. A staging table keeps its map for the remaining readers.
    for (const Index& index : definition.pending_indexes) {
      const ShardMap* map = catalog_.find_map(index.id);
      if (map == nullptr || map->table != definition.id || std::ranges::count(map_ids, index.id) > 0) continue;
      edit_map(index.id).table = index.id;
      catalog_.tables[index.id] = std::make_shared<Table>(
          Table{.id = index.id, .name = index.name, .schema_lsn = catalog_.lsn, .schema_name = "", .is_staging = true});
    }
    uint32_t replica_count = 0;
    if (previous) {
      replica_count = catalog_.find_map(previous->id)->replica_count;
      replaced_tables.insert(previous->id);
      if (previous->id != definition.id) {
        edit_map(definition.id).rewrite_lsn = catalog_.lsn;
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
    if (!catalog_.sequences.contains(id) &&
        (id.value <= catalog_.last_object_id || change.part != SequencePart::kAll)) {
      return make_error(ErrorCode::kPreconditionFailed, "sequence id {} was used before or does not exist", id);
    }
    record_object_id(change.sequence.get_object_id());
    apply_sequence_change(catalog_.sequences[id], change);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const PutSchema& change) {
    std::erase_if(catalog_.schemas, [&](const Schema& schema) {
      return schema.name == change.schema.name && schema.database == change.schema.database;
    });
    catalog_.schemas.push_back(change.schema);
    record_object_id(change.schema.id);
    ++catalog_.schema_version;
    return Ok{};
  }

  Status apply(const DropSchema& change) {
    std::erase_if(catalog_.schemas, [&](const Schema& schema) {
      return schema.name == change.name && schema.database == change.database;
    });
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

  Status apply(const SplitShard& change) {
    SIDEDB_ASSIGN(const auto location, edit_shard(change.map, change.shard));
    auto [map, shard] = location;
    std::vector<Shard> children(change.split_keys.size() + 1, *shard);
    for (size_t i = 0; i < children.size(); ++i) {
      children[i].id = allocate_shard_id();
      children[i].version = catalog_.lsn;
      if (i > 0) children[i].range.begin = change.split_keys[i - 1];
      if (i < change.split_keys.size()) children[i].range.end = change.split_keys[i];
      if (children[i].range.is_empty() || (i > 0 && children[i].range.begin.empty())) {
        return make_error(ErrorCode::kInvalidParameterValue, "split_keys do not ascend inside shard {}", change.shard);
      }
    }
    map->shards.replace_shard(change.shard, children);
    return Ok{};
  }

  Status apply(const ChangeReplicas& change) {
    SIDEDB_ASSIGN(const auto location, edit_shard(change.map, change.shard));
    auto [map, shard] = location;
    if (shard->version != change.expected_version) {
      return make_error(ErrorCode::kPreconditionFailed, "shard {} has version {}, not {}", shard->id, shard->version,
                        change.expected_version);
    }
    SIDEDB_TRY(check_servers_are_not_removed(change.joining));
    std::set<NodeName> servers(change.replicas.begin(), change.replicas.end());
    servers.insert(change.joining.begin(), change.joining.end());
    if (servers.size() != change.replicas.size() + change.joining.size() ||
        std::ranges::find_first_of(change.replicas, shard->replicas) == change.replicas.end()) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "shard {} would repeat a server or keep none of its replicas", shard->id);
    }
    const bool is_ready = change.ready_lsn >= std::max(shard->version, map->last_publish_lsn);
    for (const NodeName& server : change.replicas) {
      if (!shard->has_replica(server) && !(shard->has_joining_replica(server) && is_ready)) {
        return make_error(ErrorCode::kPreconditionFailed, "{} is not known to hold all of shard {}", server, shard->id);
      }
    }
    const Shard changed{shard->id, shard->range, change.replicas, change.joining, catalog_.lsn};
    map->shards.replace_shard(change.shard, {&changed, 1});
    map->placement_lsn = catalog_.lsn;
    if (has_seals_by_shard()) return Ok{};
    for (auto& [id, load] : catalog_.open_loads) {
      if (loads_table(load, map->table)) load.seal_lsn = {};
    }
    return Ok{};
  }

  Status apply(const RecordTime& change) {
    if (change.unix_microseconds < 0) {
      return make_error(ErrorCode::kInvalidParameterValue, "unix_microseconds {} is negative",
                        change.unix_microseconds);
    }
    auto& times = catalog_.recorded_times;
    times[catalog_.lsn] = change.unix_microseconds;
    const auto is_expired = [&](const auto& time) {
      return time.second < change.unix_microseconds - kTombstoneRetentionMicroseconds;
    };
    // A reading of a clock that was far ahead would hold back the horizon. Releases without a cluster version kept it
    // in terms without a salt, and their records must be replayed with the same result.
    const bool keeps_future_times =
        !catalog_.cluster_version && get_election_number(catalog_.term) == catalog_.term.value;
    if (!keeps_future_times && std::ranges::any_of(times, is_expired)) {
      std::erase_if(times, [&](const auto& time) {
        return time.second - kTombstoneRetentionMicroseconds > change.unix_microseconds;
      });
    }
    Lsn horizon;
    while (is_expired(*times.begin())) horizon = times.extract(times.begin()).key();
    for (const auto& [id, load] : catalog_.open_loads) {
      horizon = std::min(horizon, load.begin.since_lsn);
      // Another seal may lower the precedence.
      if (orders_extract_by_position(load)) horizon = std::min(horizon, get_extract_position(load).lower_lsn);
    }
    catalog_.tombstone_horizon = std::max(catalog_.tombstone_horizon, horizon);
    if (catalog_.cluster_version >= kClusterVersion1) expire_extracts(catalog_);
    expire_labels(change.unix_microseconds - std::chrono::microseconds(kGeneratedLabelRetention).count());
    return Ok{};
  }

  Status apply(const RecordDefaultPosition& change) {
    SIDEDB_TRY(check_label_size(change.label));
    add_default_position(catalog_, change);
    return Ok{};
  }

  Status apply(const BeginLoad& change) {
    SIDEDB_TRY(check_label_size(change.label));
    if (change.tables.empty() || change.tables.size() > kMaximumTablesPerLoad) {
      return make_error(ErrorCode::kProgramLimitExceeded, "a load has 1 to {} tables, not {}", kMaximumTablesPerLoad,
                        change.tables.size());
    }
    for (const MapId id : change.tables) {
      const std::shared_ptr<const Table> table = catalog_.find_table(id);
      if (!table || std::ranges::none_of(table->triggers, &Trigger::is_enabled)) continue;
      return Error{ErrorCode::kFeatureNotSupported,
                   fmt::format("a load cannot fire the triggers of table \"{}\"", table->name), "",
                   "Use COPY on the primary, or run ALTER TABLE ... DISABLE TRIGGER USER first."};
    }
    if (change.label_check_term && change.label_check_term != catalog_.term) {
      return make_error(ErrorCode::kPreconditionFailed, "label \"{}\" was checked in term {}, not in term {}",
                        change.label, change.label_check_term, catalog_.term);
    }
    if (catalog_.find_published_load(change.label)) {
      return make_error(ErrorCode::kDuplicateObject, "label \"{}\" is already published", change.label);
    }
    if (catalog_.find_open_load(change.label)) {
      return make_error(ErrorCode::kObjectInUse, "label \"{}\" belongs to an open load", change.label);
    }
    const bool takes_upper_bound = change.since_upper_lsn && change.ambiguity_policy == AmbiguityPolicy::kOverwrite;
    const Lsn since_lsn = takes_upper_bound ? change.since_upper_lsn : change.since_lsn;
    for (const MapId table : change.tables) {
      if (!catalog_.find_table(table)) {
        return make_error(ErrorCode::kUndefinedTable, "table with id {} does not exist", table);
      }
      if (const auto definition = catalog_.find_table(table); !definition->pending_indexes.empty()) {
        return make_error(ErrorCode::kLockNotAvailable, R"(index "{}" of table "{}" is being built)",
                          definition->pending_indexes.front().name, definition->name);
      }
      if (const Lsn lsn = catalog_.find_map(table)->rewrite_lsn; since_lsn && since_lsn < lsn) {
        return make_error(ErrorCode::kInvalidParameterValue,
                          "table \"{}\" was truncated or rewritten, or another table had its name, at position {}, so "
                          "its changes since extract position {} are unknown",
                          catalog_.find_table(table)->name, lsn, since_lsn);
      }
    }
    if (catalog_.open_loads.size() >= kMaximumOpenLoads) {
      return make_error(ErrorCode::kInsufficientResources, "{} loads are open, which is the maximum",
                        kMaximumOpenLoads);
    }
    OpenLoad load{LoadId(catalog_.lsn.value), change};
    load.extract_lsn = change.since_lsn;
    if (!change.reverted_label.empty()) {
      SIDEDB_ASSIGN(load.begin.since_lsn, get_revert_precedence(catalog_, change));
    } else if (orders_extract_by_position(load)) {
      load.begin.since_lsn = get_extract_position(load).lower_lsn;
    } else {
      SIDEDB_ASSIGN(load.begin.since_lsn, choose_legacy_precedence(catalog_, change));
    }
    if (!change.since_lsn && change.reverted_label.empty()) load.begin.since_lsn = catalog_.lsn;
    if (load.begin.since_lsn > catalog_.lsn || load.begin.since_lsn < catalog_.tombstone_horizon) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "extract position {} is not between the tombstone horizon {} and the current position {}",
                        change.since_lsn, catalog_.tombstone_horizon, catalog_.lsn);
    }
    catalog_.open_loads.emplace(load.id, load);
    return Ok{};
  }

  Status apply(const ResumeLoad& change) {
    SIDEDB_ASSIGN(OpenLoad * load, get_open_load(change.load));
    if (load->begin.driver_token != change.previous_driver_token) {
      return make_error(ErrorCode::kObjectInUse, "another driver has resumed load \"{}\"", load->begin.label);
    }
    load->begin.driver_token = change.driver_token;
    ++load->resume_count;
    return Ok{};
  }

  Status apply(const SealLoad& change) {
    SIDEDB_ASSIGN(OpenLoad * load, get_open_load(change.load));
    for (const auto& [id, map] : catalog_.maps) {
      if (!loads_table(*load, map->table)) continue;
      if (map->placement_lsn > change.prepared_lsn && !has_seals_by_shard()) {
        return make_error(ErrorCode::kLoadNotSealed, "replicas of map {} changed at {}, after prepared_lsn {}", id,
                          map->placement_lsn, change.prepared_lsn);
      }
      if (map->count_under_replicated_shards() > 0) {
        return make_error(ErrorCode::kLoadNotSealed, "{} shards of table \"{}\" have fewer than {} replicas",
                          map->count_under_replicated_shards(), catalog_.find_table(map->table)->name,
                          map->replica_count);
      }
    }
    if (orders_extract_by_position(*load)) load->begin.since_lsn = choose_extract_precedence(catalog_, *load);
    load->seal = change;
    load->seal_lsn = catalog_.lsn;
    return Ok{};
  }

  Status apply(const PublishLoad& change) {
    SIDEDB_ASSIGN(const OpenLoad* load, get_open_load(change.load));
    if (!load->seal_lsn || load->seal_lsn != change.seal_lsn || load->seal.manifest_hash != change.manifest_hash ||
        load->begin.tables != change.tables) {
      return make_error(ErrorCode::kLoadNotSealed, "load {} has no valid seal at {}", change.load, change.seal_lsn);
    }
    for (const MapId table : change.tables) {
      if (!load->begin.snapshot_lsn || catalog_.find_map(table)->last_publish_lsn <= load->begin.snapshot_lsn) continue;
      return make_error(ErrorCode::kSerializationFailure,
                        "could not serialize access due to a concurrent load of table \"{}\"",
                        catalog_.find_table(table)->name);
    }
    record_publish(*load);
    add_load_hold(catalog_, *load);
    catalog_.open_loads.erase(change.load);
    for (const MapId table : change.tables) {
      for (const MapId map : catalog_.find_table(table)->list_maps()) edit_map(map).last_publish_lsn = catalog_.lsn;
      if (change.keeps_seals) continue;
      for (auto& [id, other] : catalog_.open_loads) {
        if (other.begin.policy == ConflictPolicy::kFail && loads_table(other, table)) other.seal_lsn = {};
      }
    }
    return Ok{};
  }

  Status apply(const AbortLoad& change) {
    if (catalog_.open_loads.erase(change.load) == 0) return make_load_not_open_error(change.load);
    return Ok{};
  }

  Status apply(const ChangeBackup& change) { return apply_backup_change(catalog_, change); }
  Status apply(const RestoreCatalog& change) { return apply_backup_change(catalog_, change); }
  Status apply(const CreateHold& change) { return apply_hold_change(catalog_, change); }
  Status apply(const ReleaseHold& change) { return apply_hold_change(catalog_, change); }

  Status apply(const ChangeReplicaCount& change) { return apply_replica_count_change(catalog_, change); }

  Status apply(const OverrideSetting& change) {
    apply_setting_change(catalog_.settings, change, catalog_.lsn);
    return Ok{};
  }

  Status apply(const PutMember& change) {
    const auto member = std::make_shared<Member>(change.member);
    if (is_quorum_role(member->role) != (member->configuration_number > 0)) {
      return make_error(ErrorCode::kProtocolViolation, "{} has an invalid configuration_number", member->name);
    }
    if (const auto entry = catalog_.members->find(member->name); entry != catalog_.members->end()) {
      const Member& existing = *entry->second;
      if (existing.state == MemberState::kRemoved && member->state != MemberState::kRemoved) {
        return make_error(ErrorCode::kDuplicateObject, "{} was removed, and its name cannot be used again",
                          existing.name);
      }
      if (std::tie(existing.role, existing.host, existing.port) != std::tie(member->role, member->host, member->port)) {
        return make_error(ErrorCode::kDuplicateObject, "{} has another role or address", existing.name);
      }
      if (existing.state == member->state && !is_quorum_role(member->role)) return Ok{};
    }
    if (member->state == MemberState::kRemoved && count_replicas_by_server(catalog_).contains(member->name)) {
      return make_error(ErrorCode::kObjectInUse, "{} still holds replicas", member->name);
    }
    member->version = catalog_.lsn;
    auto members = std::make_shared<Members>(*catalog_.members);
    members->insert_or_assign(member->name, member);
    catalog_.members = std::move(members);
    return Ok{};
  }

 private:
  // The primary then has the new replicas of a shard confirm a sealed load. Earlier releases sealed it again.
  bool has_seals_by_shard() const { return catalog_.cluster_version >= kClusterVersion1; }

  // The servers were chosen under an earlier catalog.
  Status check_servers_are_not_removed(const std::vector<NodeName>& servers) const {
    for (const NodeName& server : servers) {
      if (is_removed_member(*catalog_.members, server)) {
        return make_error(ErrorCode::kSerializationFailure, "page server {} was removed concurrently", server);
      }
    }
    return Ok{};
  }

  bool orders_extract_by_position(const OpenLoad& load) const {
    return catalog_.cluster_version >= kClusterVersion1 && load.begin.policy == ConflictPolicy::kKeepNewer &&
           load.begin.reverted_label.empty();
  }

  void record_publish(const OpenLoad& load) {
    const SealLoad& seal = load.seal;
    add_recent_publish(catalog_, {load.id, catalog_.lsn, seal.row_count});
    if (orders_extract_by_position(load)) {
      record_published_extract(catalog_, load);
    } else if (load.begin.reverted_label.empty()) {
      record_legacy_extract(catalog_, load);
    }
    catalog_.default_positions.erase(load.begin.label);
    if (catalog_.omits_labels) return;
    // Format 1 promised to keep every label.
    const bool expires = seal.identity && is_generated_label(load.begin.label);
    PublishedLoads& loads = expires ? catalog_.expiring_loads : catalog_.published_loads;
    loads.insert(loads.end(),
                 {load.begin.label,
                  {load.id, catalog_.lsn, seal.row_count, seal.input_fingerprint, load.begin.tables, seal.identity,
                   seal.unix_microseconds, seal.unix_microseconds != 0 ? load.begin.mode : LoadMode(),
                   !load.begin.reverted_label.empty()}});
  }

  // Erases the labels that were generated before a time.
  void expire_labels(int64_t unix_microseconds) {
    PublishedLoads& loads = catalog_.expiring_loads;
    const std::string first_kept_label = format_generated_label(unix_microseconds, 0);
    expire_default_positions(catalog_, first_kept_label);
    const PublishedLoads::Iterator first_kept = loads.find_lower_bound(first_kept_label);
    if (first_kept == loads.begin()) return;
    catalog_.last_expired_label = std::max(catalog_.last_expired_label, std::prev(first_kept)->first);
    loads.erase_before(first_kept_label);
  }

  ShardId allocate_shard_id() { return ShardId(++catalog_.last_shard_id.value); }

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
    SIDEDB_TRY(check_servers_are_not_removed(change.initial_replicas));
    uint32_t& last_id = change.table.is_staging ? catalog_.last_staging_map.value : catalog_.last_object_id;
    last_id = std::max(last_id, id.value);
    const Shard shard{.id = allocate_shard_id(), .replicas = change.initial_replicas, .version = catalog_.lsn};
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

  Result<OpenLoad*> get_open_load(LoadId id) {
    if (!catalog_.open_loads.contains(id)) return make_load_not_open_error(id);
    return &catalog_.open_loads.at(id);
  }

  // Replaces an existing map by a copy, which earlier catalogs do not share.
  ShardMap& edit_map(MapId id) {
    const auto copy = std::make_shared<ShardMap>(*catalog_.maps.at(id));
    catalog_.maps[id] = copy;
    return *copy;
  }

  Result<std::pair<ShardMap*, const Shard*>> edit_shard(MapId map_id, ShardId shard_id) {
    if (!catalog_.find_map(map_id) || !catalog_.find_map(map_id)->find_shard(shard_id)) {
      return make_error(ErrorCode::kPreconditionFailed, "map {} has no shard {}", map_id, shard_id);
    }
    ShardMap& map = edit_map(map_id);
    return std::pair(&map, map.find_shard(shard_id));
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
  if (next->schema_version != schema_version) update_held_maps(*next);
  request_image_of_unlogged_rows(*this, changes, *next);
  return next;
}

}  // namespace sidedb
