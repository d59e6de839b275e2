// What the log records about a continuous backup, and the record that ends a restore. These types are stored in the
// log: see common/serialization.h before changing them. See journal/backup-design.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/cluster_version.h"

namespace sidedb {

// Names one contiguous part of an archive. A later timeline has a greater id.
using TimelineId = StrongInteger<struct TimelineIdTag, uint64_t>;

// Random, for each claim of an archiver. Unlike an epoch, it differs between two histories of one log. Zero before
// cluster version 2.
using ClaimId = StrongInteger<struct ClaimIdTag, uint64_t>;

// kLoad has the rows and tombstones that one record has published, and kLog those of a part of the log.
enum class LayerKind : uint8_t { kFull, kLoad, kLog };

// Rows that the archiver must read from the page servers, at a position that holds keep readable.
struct PendingImage {
  Lsn lsn;
  std::map<MapId, LayerKind> tables;
  bool is_optional = false;  // it only replaces layers that the archive has
};

struct BackupState {
  std::string url;  // empty while no backup is on
  uint64_t retention_seconds = 0;
  NodeName archiver;
  Lsn epoch;  // the record of the archiver's claim
  TimelineId timeline;
  Lsn base_lsn;                              // the record that began the timeline
  Lsn archived_lsn;                          // the archiver still needs the log after it
  std::vector<PendingImage> pending_images;  // by position
  Lsn gap_lsn;                               // the first record whose image was omitted, because too many were pending
  std::string error;                         // why the archiver cannot advance
  std::vector<ClaimId> claim_ids;            // the latest ones; the last is that of epoch
  bool follows_gap = false;                  // timeline is not the first of this backup
  bool has_other_writer = false;             // a copy of the cluster was seen writing, so the archiver writes nothing
};

// Starts a backup or changes its retention. kObjectInUse if one to another URL is on. An empty url stops it.
struct ConfigureBackup {
  std::string url;
  uint64_t retention_seconds = 0;
};

struct ClaimArchiver {
  NodeName archiver;
  ClaimId id;
};

// Requests an image of all tables, and discards the pending ones.
struct BeginTimeline {
  TimelineId timeline;
  bool follows_gap = false;
};

// Requests an optional image of those of tables that still exist.
struct RequestFullLayers {
  std::vector<MapId> tables;
};

struct RecordBackupProgress {
  Lsn archived_lsn;
  std::vector<Lsn> finished_images;
  std::string error;
  bool has_other_writer = false;  // it stays set until the backup is stopped
};

// Except for ConfigureBackup, it is kPreconditionFailed unless a backup is on and has this epoch.
struct ChangeBackup {
  static constexpr ClusterVersion kRequiredVersion = kClusterVersion1;
  std::variant<ConfigureBackup, ClaimArchiver, BeginTimeline, RequestFullLayers, RecordBackupProgress> action;
  Lsn epoch;
};

// Follows the PutTable changes of a restore in their record, and installs all other objects of the archived catalog.
struct RestoreCatalog {
  static constexpr ClusterVersion kRequiredVersion = kClusterVersion1;
  std::string source;             // a serialized Catalog with labels, and without tables
  std::map<MapId, MapId> tables;  // the new id of each table of the source
};

}  // namespace sidedb
