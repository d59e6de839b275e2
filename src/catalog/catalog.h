// The cluster's metadata at one log position: a pure function of the log's catalog changes. Nodes share it as an
// immutable CatalogPointer, from any thread. Copies are cheap because the large parts are shared.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "catalog/catalog_change.h"
#include "catalog/extract.h"
#include "catalog/published_loads.h"
#include "catalog/shard_map.h"
#include "catalog/shared_list.h"
#include "common/lsn_set.h"
#include "common/result.h"
#include "common/version.h"

namespace sidedb {

struct OpenLoad {
  LoadId id;
  BeginLoad begin;  // since_lsn is the load's precedence, which each seal chooses again; see extract_order.h
  Lsn seal_lsn;     // zero while the load is not sealed
  SealLoad seal;
  uint32_t resume_count = 0;
  Lsn extract_lsn;  // since_lsn as it was proposed

  // The stamp of the load's versions in map if it is published at publish_lsn.
  VersionStamp get_stamp(MapId map, Lsn publish_lsn) const;
};

struct RecentPublish {
  LoadId load;
  Lsn publish_lsn;
  uint64_t row_count = 0;
};

struct Catalog;
using CatalogPointer = std::shared_ptr<const Catalog>;

// Stored in checkpoints: see common/serialization.h before changing it.
struct Catalog {
  Lsn lsn;  // of the last record that changed the catalog
  Term term;
  NodeName primary;
  Lsn controller_epoch;
  NodeName controller;
  uint32_t last_object_id = 0;  // see ObjectId
  ShardId last_shard_id;
  uint64_t schema_version = 0;  // grows with every change of a definition
  SharedMap<MapId, std::shared_ptr<const Table>> tables;
  SharedMap<SequenceId, Sequence> sequences;
  SharedMap<MapId, std::shared_ptr<const ShardMap>> maps;
  std::map<LoadId, OpenLoad> open_loads;
  PublishedLoads published_loads;  // those whose labels never expire; see omits_labels
  std::map<Lsn, int64_t> recorded_times;
  // Tombstones of table rows above it are kept, because a keep-newer load may still be compared with them.
  Lsn tombstone_horizon;
  SharedList<Schema> schemas{{.name = std::string(kDefaultSchemaName), .comment = "standard public schema"}};
  SharedMap<ObjectId, std::shared_ptr<const View>> views;
  // Staging tables are created while transactions hold uncommitted object ids, so their maps have a counter of their
  // own.
  MapId last_staging_map{uint32_t{1} << 30};
  std::shared_ptr<const Members> members = std::make_shared<Members>();
  PublishedLoads expiring_loads;   // those with a generated label
  std::string last_expired_label;  // the greatest one that has left expiring_loads
  // Only log nodes keep all labels, and the primary keeps those of its term. Every other catalog has this flag and no
  // labels, so that transfers, failovers and the checkpoints of page servers do not grow with their number.
  bool omits_labels = false;
  std::vector<RecentPublish> recent_publishes;  // a bounded number, the newest last
  AccessPointer access = get_initial_access();
  std::vector<LegacyExtract> legacy_extracts;  // a bounded number, by position
  ClusterVersion cluster_version;
  SharedMap<std::string, Lsn> obsolete_default_positions;  // only in the checkpoints of cluster version 1
  SharedMap<MapId, std::shared_ptr<const TableExtracts>> extracts;
  std::vector<ReleasedName> released_names;                            // a bounded number, the newest last
  SharedMap<std::string, std::shared_ptr<const RetentionHold>> holds;  // by name
  // A bounded number, the newest last.
  std::shared_ptr<const std::vector<ReleaseHold>> released_holds = std::make_shared<std::vector<ReleaseHold>>();
  CharacterRules character_rules = CharacterRules::kAscii;  // of the default collation; see StartTerm
  SharedMap<ObjectId, UserObjectPointer> user_objects;
  ObjectId database;  // in which names are searched; only a result of select_database() has another than the default
  SettingOverrides settings;
  std::shared_ptr<const BackupState> backup = std::make_shared<BackupState>();
  LsnSet skipped_positions;  // see catalog/skipped_positions.h
  Term last_loss_term;       // the greatest SkipPositions::loss_term

  // The catalog after the record at record_lsn, or the error of the first change whose precondition fails. The primary
  // appends only records that apply, so an error while following the log is a broken invariant.
  Result<CatalogPointer> apply(std::span<const CatalogChange> changes, Lsn record_lsn) const;

  // The find_ functions return null for an unknown name or id. Those with a relation's name search only the default
  // schema: for a name that a user wrote, see catalog/name_resolution.h.
  std::shared_ptr<const Table> find_table(std::string_view name) const;
  std::shared_ptr<const Table> find_table(MapId id) const;
  std::shared_ptr<const Table> find_table(ObjectId id) const;
  std::shared_ptr<const View> find_view(ObjectId id) const;
  const Schema* find_schema(std::string_view name) const;
  std::shared_ptr<const Table> find_table_of_index(std::string_view index_name) const;
  const Sequence* find_sequence(std::string_view name) const;
  const ShardMap* find_map(MapId id) const;
  const OpenLoad* find_open_load(LoadId id) const;
  const OpenLoad* find_open_load(std::string_view label) const;
  const PublishedLoad* find_published_load(std::string_view label) const;
  const RecentPublish* find_recent_publish(LoadId id) const;
  // Tables, indexes, primary keys and sequences share one namespace.
  bool has_relation(std::string_view name) const;
  size_t count_under_replicated_shards() const;
};

// A catalog that suffices to bind the stored expressions of table.
Catalog make_expression_catalog(const Table& table);
void add_recent_publish(Catalog& catalog, RecentPublish publish);

// A catalog with omits_labels, which otherwise equals catalog.
CatalogPointer omit_labels(const CatalogPointer& catalog);

}  // namespace sidedb
