#include "catalog/load_changes.h"

#include <chrono>

#include "catalog/extract_order.h"
#include "catalog/legacy_extracts.h"
#include "catalog/load_holds.h"
#include "catalog/placement_changes.h"
#include "common/election_number.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumOpenLoads = 128;

constexpr int64_t kTombstoneRetentionMicroseconds = std::chrono::microseconds(std::chrono::hours(48)).count();

Error make_load_not_open_error(LoadId load) { return make_error(ErrorCode::kLoadAborted, "load {} is not open", load); }

Status check_label_size(const std::string& label) {
  if (!label.empty() && label.size() <= kMaximumLabelBytes) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "a label has 1 to {} bytes, not {}", kMaximumLabelBytes,
                    label.size());
}

bool orders_extract_by_position(const Catalog& catalog, const OpenLoad& load) {
  return catalog.cluster_version >= kClusterVersion1 && load.begin.policy == ConflictPolicy::kKeepNewer &&
         load.begin.reverted_label.empty();
}

void record_publish(Catalog& catalog, const OpenLoad& load) {
  const SealLoad& seal = load.seal;
  add_recent_publish(catalog, {load.id, catalog.lsn, seal.row_count});
  if (orders_extract_by_position(catalog, load)) {
    record_published_extract(catalog, load);
  } else if (load.begin.reverted_label.empty()) {
    record_legacy_extract(catalog, load);
  }
  if (catalog.omits_labels) return;
  // Format 1 promised to keep every label.
  const bool expires = seal.identity && is_generated_label(load.begin.label);
  PublishedLoads& loads = expires ? catalog.expiring_loads : catalog.published_loads;
  loads.insert(loads.end(),
               {load.begin.label,
                {load.id, catalog.lsn, seal.row_count, seal.input_fingerprint, load.begin.tables, seal.identity,
                 seal.unix_microseconds, seal.unix_microseconds != 0 ? load.begin.mode : LoadMode(),
                 !load.begin.reverted_label.empty()}});
}

// Erases the labels that were generated before a time.
void expire_labels(Catalog& catalog, int64_t unix_microseconds) {
  PublishedLoads& loads = catalog.expiring_loads;
  const std::string first_kept_label = format_generated_label(unix_microseconds, 0);
  const PublishedLoads::Iterator first_kept = loads.find_lower_bound(first_kept_label);
  if (first_kept == loads.begin()) return;
  catalog.last_expired_label = std::max(catalog.last_expired_label, std::prev(first_kept)->first);
  loads.erase_before(first_kept_label);
}

Result<OpenLoad*> get_open_load(Catalog& catalog, LoadId id) {
  if (!catalog.open_loads.contains(id)) return make_load_not_open_error(id);
  return &catalog.open_loads.at(id);
}

}  // namespace

Status apply_load_change(Catalog& catalog, const RecordTime& change) {
  if (change.unix_microseconds < 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "unix_microseconds {} is negative", change.unix_microseconds);
  }
  auto& times = catalog.recorded_times;
  times[catalog.lsn] = change.unix_microseconds;
  const auto is_expired = [&](const auto& time) {
    return time.second < change.unix_microseconds - kTombstoneRetentionMicroseconds;
  };
  // A reading of a clock that was far ahead would hold back the horizon. Releases without a cluster version kept it
  // in terms without a salt, and their records must be replayed with the same result.
  const bool keeps_future_times = !catalog.cluster_version && get_election_number(catalog.term) == catalog.term.value;
  if (!keeps_future_times && std::ranges::any_of(times, is_expired)) {
    std::erase_if(times, [&](const auto& time) {
      return time.second - kTombstoneRetentionMicroseconds > change.unix_microseconds;
    });
  }
  Lsn horizon;
  while (is_expired(*times.begin())) horizon = times.extract(times.begin()).key();
  for (const auto& [id, load] : catalog.open_loads) {
    horizon = std::min(horizon, load.begin.since_lsn);
    // Another seal may lower the precedence.
    if (orders_extract_by_position(catalog, load)) horizon = std::min(horizon, get_extract_position(load).lower_lsn);
  }
  catalog.tombstone_horizon = std::max(catalog.tombstone_horizon, horizon);
  if (catalog.cluster_version >= kClusterVersion1) expire_extracts(catalog);
  expire_labels(catalog, change.unix_microseconds - std::chrono::microseconds(kGeneratedLabelRetention).count());
  return Ok{};
}

Status apply_load_change(Catalog& catalog, const BeginLoad& change) {
  SIDEDB_TRY(check_label_size(change.label));
  if (change.tables.empty() || change.tables.size() > kMaximumTablesPerLoad) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a load has 1 to {} tables, not {}", kMaximumTablesPerLoad,
                      change.tables.size());
  }
  for (const MapId id : change.tables) {
    const std::shared_ptr<const Table> table = catalog.find_table(id);
    if (!table || std::ranges::none_of(table->triggers, &Trigger::is_enabled)) continue;
    return Error{ErrorCode::kFeatureNotSupported,
                 fmt::format("a load cannot fire the triggers of table \"{}\"", table->name), "",
                 "Use COPY on the primary, or run ALTER TABLE ... DISABLE TRIGGER USER first."};
  }
  if (change.statement && change.statement->term != catalog.term) {
    return make_error(ErrorCode::kLoadAborted, "the statement of load \"{}\" ran in term {}, not in term {}",
                      change.label, change.statement->term, catalog.term);
  }
  if (change.label_check_term && change.label_check_term != catalog.term) {
    return make_error(ErrorCode::kPreconditionFailed, "label \"{}\" was checked in term {}, not in term {}",
                      change.label, change.label_check_term, catalog.term);
  }
  if (catalog.find_published_load(change.label)) {
    return make_error(ErrorCode::kDuplicateObject, "label \"{}\" is already published", change.label);
  }
  if (catalog.find_open_load(change.label)) {
    return make_error(ErrorCode::kObjectInUse, "label \"{}\" belongs to an open load", change.label);
  }
  const bool takes_upper_bound = change.since_upper_lsn && change.ambiguity_policy == AmbiguityPolicy::kOverwrite;
  const Lsn since_lsn = takes_upper_bound ? change.since_upper_lsn : change.since_lsn;
  for (const MapId table : change.tables) {
    if (!catalog.find_table(table)) {
      return make_error(ErrorCode::kUndefinedTable, "table with id {} does not exist", table);
    }
    if (const auto definition = catalog.find_table(table); !definition->pending_indexes.empty()) {
      // A statement was planned without that index, so DDL has changed its table.
      return make_error(change.statement ? ErrorCode::kLoadAborted : ErrorCode::kLockNotAvailable,
                        R"(index "{}" of table "{}" is being built)", definition->pending_indexes.front().name,
                        definition->name);
    }
    if (const Lsn lsn = catalog.find_map(table)->rewrite_lsn; since_lsn && since_lsn < lsn) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "table \"{}\" was truncated or rewritten, or another table had its name, at position {}, so "
                        "its changes since extract position {} are unknown",
                        catalog.find_table(table)->name, lsn, since_lsn);
    }
  }
  if (catalog.open_loads.size() >= kMaximumOpenLoads) {
    return make_error(ErrorCode::kInsufficientResources, "{} loads are open, which is the maximum", kMaximumOpenLoads);
  }
  OpenLoad load{LoadId(catalog.lsn.value), change};
  load.extract_lsn = change.since_lsn;
  if (!change.reverted_label.empty()) {
    SIDEDB_ASSIGN(load.begin.since_lsn, get_revert_precedence(catalog, change));
  } else if (orders_extract_by_position(catalog, load)) {
    load.begin.since_lsn = get_extract_position(load).lower_lsn;
  } else {
    SIDEDB_ASSIGN(load.begin.since_lsn, choose_legacy_precedence(catalog, change));
  }
  if (!change.since_lsn && change.reverted_label.empty()) load.begin.since_lsn = catalog.lsn;
  if (load.begin.since_lsn > catalog.lsn || load.begin.since_lsn < catalog.tombstone_horizon) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "extract position {} is not between the tombstone horizon {} and the current position {}",
                      change.since_lsn, catalog.tombstone_horizon, catalog.lsn);
  }
  catalog.open_loads.emplace(load.id, load);
  return Ok{};
}

Status apply_load_change(Catalog& catalog, const ResumeLoad& change) {
  SIDEDB_ASSIGN(OpenLoad * load, get_open_load(catalog, change.load));
  if (load->begin.driver_token != change.previous_driver_token) {
    return make_error(ErrorCode::kObjectInUse, "another driver has resumed load \"{}\"", load->begin.label);
  }
  load->begin.driver_token = change.driver_token;
  ++load->resume_count;
  return Ok{};
}

Status apply_load_change(Catalog& catalog, const SealLoad& change) {
  SIDEDB_ASSIGN(OpenLoad * load, get_open_load(catalog, change.load));
  for (const auto& [id, map] : catalog.maps) {
    if (!loads_table(*load, map->table)) continue;
    if (map->placement_lsn > change.prepared_lsn && !has_seals_by_shard(catalog)) {
      return make_error(ErrorCode::kLoadNotSealed, "replicas of map {} changed at {}, after prepared_lsn {}", id,
                        map->placement_lsn, change.prepared_lsn);
    }
    if (map->count_under_replicated_shards() > 0) {
      return make_error(ErrorCode::kLoadNotSealed, "{} shards of table \"{}\" have fewer than {} replicas",
                        map->count_under_replicated_shards(), catalog.find_table(map->table)->name, map->replica_count);
    }
  }
  if (orders_extract_by_position(catalog, *load)) load->begin.since_lsn = choose_extract_precedence(catalog, *load);
  load->seal = change;
  load->seal_lsn = catalog.lsn;
  return Ok{};
}

Status apply_load_change(Catalog& catalog, const PublishLoad& change) {
  SIDEDB_ASSIGN(const OpenLoad* load, get_open_load(catalog, change.load));
  if (!load->seal_lsn || load->seal_lsn != change.seal_lsn || load->seal.manifest_hash != change.manifest_hash ||
      load->begin.tables != change.tables) {
    return make_error(ErrorCode::kLoadNotSealed, "load {} has no valid seal at {}", change.load, change.seal_lsn);
  }
  for (const MapId table : change.tables) {
    if (!load->begin.snapshot_lsn || catalog.find_map(table)->last_publish_lsn <= load->begin.snapshot_lsn) continue;
    return make_error(ErrorCode::kSerializationFailure,
                      "could not serialize access due to a concurrent load of table \"{}\"",
                      catalog.find_table(table)->name);
  }
  record_publish(catalog, *load);
  add_load_hold(catalog, *load);
  catalog.open_loads.erase(change.load);
  for (const MapId table : change.tables) {
    for (const MapId map : catalog.find_table(table)->list_maps())
      edit_map(catalog, map).last_publish_lsn = catalog.lsn;
    if (change.first_excluded_lsn) record_excluding_write(catalog, table, change.first_excluded_lsn);
    if (change.keeps_seals) continue;
    for (auto& [id, other] : catalog.open_loads) {
      if (other.begin.policy == ConflictPolicy::kFail && loads_table(other, table)) other.seal_lsn = {};
    }
  }
  return Ok{};
}

Status apply_load_change(Catalog& catalog, const AbortLoad& change) {
  if (catalog.open_loads.erase(change.load) == 0) return make_load_not_open_error(change.load);
  return Ok{};
}

}  // namespace sidedb
