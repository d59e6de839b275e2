// The objects of a backup archive. These types are stored there: see common/serialization.h before changing them.
//
//   cluster                                      the id of the only cluster that may write to the archive
//   heads/TIMELINE-EPOCH                         the positions that can be restored; the greatest epoch counts
//   checkpoints/TIMELINE/LSN-TIME-PREVIOUS       the catalog and the layers of each table at a position
//   log/TIMELINE/BEGIN-END-CLAIM                 records; a chunk counts only if the head has its claim for that range
//   layers/TIMELINE/LSN-MAP-KIND-ATTEMPT/index   the blocks of a layer, which are in the other objects of its directory
//
// The names of cluster version 1 have no EPOCH and no CLAIM, which stands for zero.
//
// Times are in microseconds since 1970. See docs/backup.md.
#pragma once

#include "catalog/catalog.h"
#include "protocol/log_entry.h"

namespace sidedb {

struct ArchivePosition {
  Lsn lsn;
  int64_t unix_microseconds = 0;

  bool operator==(const ArchivePosition&) const = default;
};

// The record at lsn has the time time_after, although an earlier one has the later time time_before.
struct ClockStep {
  Lsn lsn;
  int64_t time_before = 0;
  int64_t time_after = 0;
};

struct RecordClock {
  int64_t latest_time = 0;  // of the records since the last step
  std::vector<ClockStep> steps;
};

// The chunks from begin_lsn up to the next segment are those of claim_id.
struct LogSegment {
  ClaimId claim_id;
  Lsn begin_lsn;
};

struct TimelineHead {
  ArchivePosition first;  // that of a checkpoint; zero while nothing can be restored
  ArchivePosition last;
  LogPosition log_end;  // of the last chunk, which is after last while an image is pending
  Lsn checkpoint_lsn;   // of the last checkpoint
  Lsn epoch;            // these two are those of its writer
  ClaimId claim_id;
  int64_t write_time = 0;
  std::vector<LogSegment> segments;  // the log before the first one has the claim id zero
  RecordClock clock;                 // at log_end
  // Set if the log had lost archived records when the timeline began. The later positions of earlier timelines may then
  // belong to another history.
  std::optional<Lsn> last_shared_lsn;
  std::vector<PendingImage> pending_images;  // the required ones that were not finished

  bool is_restorable() const { return first.lsn != Lsn(); }
  // True before the timeline's archiver has run, and once the timeline has expired.
  bool is_empty() const { return write_time == 0 && !log_end.lsn; }
};

// A layer is a set of rows and tombstones of one table, sorted by key. Its id determines its entries.
struct LayerId {
  Lsn lsn;
  MapId map;
  LayerKind kind = LayerKind::kFull;
  uint64_t attempt = 0;  // kLog: random, because two attempts at one checkpoint can merge different layers

  auto operator<=>(const LayerId&) const = default;
};

// A compressed sequence of entries; see layer_blocks.h.
struct LayerBlock {
  uint64_t object = 0;  // its name in the layer's directory
  uint64_t offset = 0;
  uint64_t stored_bytes = 0;
  uint64_t checksum = 0;
  uint64_t entry_bytes = 0;  // uncompressed
  uint64_t entry_count = 0;
  std::string first_key;
  std::string last_key;
};

struct LayerIndex {
  std::vector<LayerBlock> blocks;  // in key order
};

struct LayerReference {
  LayerId id;
  std::optional<uint64_t> entry_bytes;  // unknown until a checkpoint has read the layer's index
};

// A table's rows are the newest entries of their keys in its layers, among those at or after its full layer.
struct ArchiveState {
  ArchivePosition position;
  CatalogPointer catalog = std::make_shared<Catalog>();  // with labels
  std::map<MapId, std::vector<LayerReference>> layers;   // only the first of a table can be kFull

  // Zero if table has no full layer.
  Lsn get_full_layer_lsn(MapId table) const {
    if (!layers.contains(table) || layers.at(table).empty()) return {};
    const LayerId& first = layers.at(table).front().id;
    return first.kind == LayerKind::kFull ? first.lsn : Lsn();
  }
};

struct ArchivedRecord {
  Lsn lsn;
  int64_t unix_microseconds = 0;
  std::string mutations;
  std::string catalog_changes;
};

// The records after begin_lsn and up to end_lsn, without those that have no effect.
struct LogChunk {
  Lsn begin_lsn;
  Lsn end_lsn;
  std::vector<ArchivedRecord> records;
};

}  // namespace sidedb
