// The changes that log records make to the catalog. Catalog::apply() enforces the preconditions stated here.
// These types are stored in the log: see common/serialization.h before changing them.
#pragma once

#include <map>
#include <optional>
#include <variant>

#include "catalog/access_control.h"
#include "catalog/backup_state.h"
#include "catalog/load_statement.h"
#include "catalog/retention_hold.h"
#include "catalog/schema.h"
#include "common/cluster_version.h"
#include "common/member.h"
#include "common/setting_overrides.h"

namespace sidedb {

// The first record of every term. Invalidates all seals: the new primary knows no writes made since them. Drops
// all staging tables, temporary schemas and loads of statements, whose sessions have ended.
struct StartTerm {
  Term term;
  NodeName primary;
  ClusterVersion minimum_version;  // raises a lower Catalog::cluster_version
  std::optional<Lsn> begin_lsn;    // of this record, where the previous term ends; releases up to 0.3.0 omit it
  // Only in the first record of a log: stored indexes and constraints depend on Catalog::character_rules.
  std::optional<CharacterRules> character_rules;
};

// The only change of its record, whose LSN exceeds the previous one by count more than its size. The positions of a log
// that was lost, or that a backup has copied, thus never denote later commits.
struct SkipPositions {
  static constexpr ClusterVersion kRequiredVersion = kClusterVersion2;
  uint64_t count = 0;
  Term loss_term;  // if set, the LogNodeState::skipped_term of the accepted loss that it follows
};

// Raises a lower Catalog::cluster_version. The proposer has checked that every node supports version.
struct RaiseClusterVersion {
  ClusterVersion version;
};

// Creates a table or replaces its definition. Ids of new maps must be unused; each gets one shard
// on initial_replicas. Maps of indexes that the definition no longer has are dropped. Open loads of the table abort.
// A table with the same object id and another map id is replaced, and its sequences pass to this one. If a map belongs
// to a staging table, the table takes it over and the staging table is dropped. A staging table's ids must exceed
// Catalog::last_staging_map instead.
struct PutTable {
  Table table;
  std::vector<NodeName> initial_replicas;
  uint32_t replica_count = 0;
};

// Also drops the table's indexes and owned sequences, and aborts its open loads. For a staging table, it removes the
// pending index that uses its map.
struct DropTable {
  MapId table;
};

// The position of a sequence is its start and reserved_count, which change outside transactions too.
enum class SequencePart : uint8_t { kAll, kPosition, kAllButPosition };

// Creates a sequence or replaces its state. Only kAll creates one.
struct PutSequence {
  Sequence sequence;
  SequencePart part = SequencePart::kAll;
};

struct DropSequence {
  SequenceId sequence;
};

// Adds count to Sequence::reserved_count. The proposer owns the values between the old and the new count.
struct ReserveSequenceValues {
  SequenceId sequence;
  uint64_t count = 0;
};

// Creates a schema or replaces its comment.
struct PutSchema {
  Schema schema;
};

struct DropSchema {
  std::string name;
  ObjectId database;
};

// Creates a view or replaces its definition.
struct PutView {
  View view;
};

struct DropView {
  ObjectId view;
};

// Creates a type, function or extension, or replaces its definition.
struct PutUserObject {
  static constexpr ClusterVersion kRequiredVersion = kClusterVersion1;
  UserObject object;
};

struct DropUserObject {
  static constexpr ClusterVersion kRequiredVersion = kClusterVersion1;
  ObjectId object;
};

// Adds a page server, loader or scan worker, or changes its state. A name keeps its role and address, and a removal is
// final. A removed page server has no replica, and never gets one.
struct PutMember {
  Member member;
};

// Makes controller the active one. The record's LSN is its epoch.
struct ClaimController {
  NodeName controller;
};

// Replaces a shard by split_keys.size() + 1 new shards on the same servers. The keys ascend strictly inside its range.
struct SplitShard {
  MapId map;
  ShardId shard;
  std::vector<std::string> split_keys;
};

// Sets a shard's servers if its version is still expected_version, and invalidates the seals of its table's loads.
// A server enters replicas only from joining, and only if it was complete at a ready_lsn that is at or after both the
// shard's version and the map's last publish. At least one server must remain from the old replicas.
struct ChangeReplicas {
  MapId map;
  ShardId shard;
  Lsn expected_version;
  std::vector<NodeName> replicas;
  std::vector<NodeName> joining;
  Lsn ready_lsn;
};

// Associates the record's LSN with a wall-clock time, from which the tombstone horizon advances and generated labels
// expire.
struct RecordTime {
  int64_t unix_microseconds = 0;
};

enum class ConflictPolicy : uint8_t { kFail, kReplace, kKeepNewer };
enum class LoadMode : uint8_t { kUpsert, kUpdate, kDelete, kReplaceTable };
// For the rows of the commits that may or may not precede the extract of a kKeepNewer load.
enum class AmbiguityPolicy : uint8_t { kRefuse, kKeep, kOverwrite };

constexpr size_t kMaximumLabelBytes = 256;
constexpr size_t kMaximumTablesPerLoad = 32;

// Only in the records of cluster version 1, for a kKeepNewer load without a position. It has no effect.
struct RecordDefaultPosition {
  static constexpr ClusterVersion kRequiredVersion = kClusterVersion1;
  std::string label;
  Lsn since_lsn;
};

// Opens a load, whose id is the record's LSN. An open label is kObjectInUse; a published one is kDuplicateObject.
// A table with a pending index is kLockNotAvailable. Another term than label_check_term is kPreconditionFailed.
struct BeginLoad {
  std::string label;
  std::vector<MapId> tables;
  ConflictPolicy policy = ConflictPolicy::kFail;
  Lsn since_lsn;              // kKeepNewer: the extract position; zero means this record's LSN
  uint64_t driver_token = 0;  // random; lets a driver whose response was lost recognize its own load
  LoadMode mode = LoadMode::kUpsert;
  uint64_t resume_window_ms = 0;  // how long the load stays open for ResumeLoad after its lease has lapsed
  // The primary knows only the labels of its own term. A log node in this term has told the driver that no earlier term
  // published the label. Zero in format 1, whose primaries knew all labels.
  Term label_check_term;
  std::string time_zone;  // in which CHECK constraints are evaluated; empty means UTC
  // The time of the extract, if it is known. since_lsn is then the end of the last record before it.
  std::optional<int64_t> since_unix_microseconds;
  bool has_explicit_time = false;  // otherwise that time is the start of the driver, by its own clock
  Lsn since_upper_lsn;  // if set, the commits after since_lsn and up to it may or may not precede the extract
  AmbiguityPolicy ambiguity_policy = AmbiguityPolicy::kRefuse;
  std::map<MapId, std::vector<ColumnId>> updated_columns;  // kKeepNewer with kUpdate: by table, ascending
  // If set, the rows were computed from the table at this position. The load then fails with kSerializationFailure if a
  // later commit writes one of its keys, or if a later load of its tables is published first.
  Lsn snapshot_lsn;
  // With snapshot_lsn: such commits are no failure. The publish record has mutations that override the load's rows.
  bool is_corrected = false;
  // If set, this kKeepNewer upsert undoes that load. It takes that load's precedence, and its empty rows are deletions.
  std::string reverted_label;
  std::optional<LoadStatement> statement;  // of a large write
};

// Passes an open load to another driver. kObjectInUse unless its driver still has previous_driver_token.
struct ResumeLoad {
  LoadId load;
  uint64_t previous_driver_token = 0;
  uint64_t driver_token = 0;
};

// Hashes of what a load writes, by which a second run under its label is recognized. See loader/driver/load_identity.h.
struct LoadIdentity {
  uint64_t tables_hash = 0;
  uint64_t options_hash = 0;
  uint64_t input_hash = 0;

  bool operator==(const LoadIdentity&) const = default;
};

// States that every replica in the catalog at prepared_lsn durably holds the manifest and its part of the segments.
// kLoadNotSealed if a shard's servers changed after prepared_lsn or a shard lacks replicas; kLoadAborted if not open.
struct SealLoad {
  LoadId load;
  uint64_t manifest_hash = 0;
  Lsn prepared_lsn;
  uint64_t row_count = 0;
  uint64_t input_fingerprint = 0;  // of the input's sizes and sampled contents
  // Optional, by table: a key that is greater than every key of the load. It spares ascending inserts a remote check.
  std::map<MapId, std::string> key_upper_bounds;
  std::optional<LoadIdentity> identity;  // format 1 has only input_fingerprint
  // The primary sets these two. If the second is later, the publish takes a hold that expires then.
  int64_t unix_microseconds = 0;
  int64_t revertible_until = 0;
};

// Makes a sealed load visible. kLoadNotSealed unless seal_lsn is its current seal; kLoadAborted if it is not open.
// Invalidates the seals of other kFail loads of the same tables, whose conflict check did not see these rows.
struct PublishLoad {
  LoadId load;
  std::vector<MapId> tables;
  uint64_t manifest_hash = 0;
  Lsn seal_lsn;
  bool keeps_seals = false;  // set by the primary, which then checks these rows against the other loads itself
  Lsn first_excluded_lsn;    // set by the primary; see ExcludingWrites
};

// kLoadAborted if the load is not open, whether it was aborted or published.
struct AbortLoad {
  LoadId load;
};

// Applies to the table's indexes too. kLockNotAvailable while the table has an open load.
struct ChangeReplicaCount {
  ObjectId table;
  uint32_t replica_count = 0;
};

using CatalogChange =
    std::variant<StartTerm, PutTable, DropTable, PutSequence, DropSequence, ReserveSequenceValues, ClaimController,
                 SplitShard, ChangeReplicas, RecordTime, BeginLoad, SealLoad, PublishLoad, AbortLoad, PutSchema,
                 DropSchema, PutView, DropView, PutMember, ResumeLoad, ChangeAccess, RaiseClusterVersion,
                 RecordDefaultPosition, CreateHold, ReleaseHold, OverrideSetting, ChangeReplicaCount, ChangeBackup,
                 RestoreCatalog, PutUserObject, DropUserObject, SkipPositions>;

}  // namespace sidedb
