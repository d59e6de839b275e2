// The state of a page server's shard replicas. Values are immutable once shared: a change replaces the Replica and the
// ServerView, so a read that holds them is unaffected by flushes, compactions and garbage collection.
#pragma once

#include "catalog/catalog.h"
#include "page_server/reports/request_meter.h"
#include "storage/shard/compaction.h"

namespace sidedb {

// Stored: append enumerators only.
enum class ReplicaState : uint8_t {
  kComplete,
  kIncomplete,  // lacks data: refuses reads, and copies the shard from a peer
  kDamaged,     // has a corrupt file or lacks leased history: answers the reads that it can, and copies from a peer
};

// Stored: see common/serialization.h before changing it.
struct ReplicaMetadata {
  MapId map;
  ShardId shard;
  ReplicaState state = ReplicaState::kComplete;
  bool is_index = false;
  Lsn start_lsn;            // when the server got the shard; distinguishes a replica from a removed one of that shard
  Lsn flushed_lsn;          // the memtables hold all mutations after it, and none up to it
  Lsn history_horizon;      // reads before it may lack collected versions
  Lsn missing_publish_lsn;  // the last load that the replica could not adopt
  Lsn drop_lsn;             // the record that dropped the map, if any
  std::string damaged_file_name;
  LsnSet history_gaps;                 // the positions above history_horizon at which reads may lack collected versions
  uint32_t dropped_replica_count = 0;  // ShardMap::replica_count at drop_lsn
  uint64_t deleted_row_count = 0;      // for an index: the keys of the table's delete loads since the last sweep
  Lsn merged_lsn;  // merges may have applied deletions up to it, of which no run has a tombstone any more
  // flushed_lsn before `log accept-data-loss` lowered it, which still holds if the log of that term returns.
  Term rewound_term;
  Lsn rewound_lsn;
  // Set while an incomplete replica still has the rows of every position before this load, which it could not adopt.
  Lsn first_missing_publish_lsn;
  Lsn creation_lsn;  // the record that created the map; zero if the server got the shard later

  // Contains the positions at which a dropped map existed. Empty for another.
  LsnRange get_dropped_lifetime() const { return {creation_lsn, drop_lsn}; }
  bool has_history_at(Lsn lsn) const { return lsn >= history_horizon && !history_gaps.contains(lsn); }
  RetentionHorizons get_collected_history() const { return {.history = history_horizon, .gaps = history_gaps}; }
  // Must accompany the addition of runs that may lack the versions for reads before horizon or in gaps.
  void record_collected_history(Lsn horizon, const LsnSet& gaps);
  // As record_collected_history(), for the runs of a peer.
  void record_peer_history(const RetentionHorizons& collected);
  // The horizons of a compaction that collects that history. load_horizon is Catalog::tombstone_horizon.
  RetentionHorizons make_horizons(Lsn horizon, LsnSet gaps, Lsn load_horizon) const;
};

struct Replica : ReplicaMetadata {
  // contents.memtables is active_memtable, then the frozen ones, newest first.
  ShardView contents;
  std::shared_ptr<Memtable> active_memtable;
  // A committed record that is not applied yet removes the replica, so it is incomplete and ignores the log.
  bool is_abandoned = false;
  TimePoint expiration_time = TimePoint::max();  // of a retired replica, whatever the history horizon is
  // Set while an intact replica is copied for the history that a peer has: what the flushes since then have collected.
  std::optional<ReplicaMetadata> history_of_new_runs;
  uint64_t required_checkpoint = 0;             // the state is durable once the checkpoint with this number is
  std::shared_ptr<RequestMeter> request_meter;  // shared by the successive values of one replica
  // Shared likewise, for the apply loop: recent results of estimate_replaced_bytes(), by the first segment of each run.
  std::shared_ptr<std::map<std::vector<uint64_t>, uint64_t>> replaced_bytes_cache;

  // Starts a new active memtable, unless the current one is empty.
  void freeze_memtable();
  bool has_unflushed_mutations() const { return contents.memtables.size() > 1 || !active_memtable->is_empty(); }
  // A replica that is being copied keeps its runs as they are: the copy replaces exactly those that it started with.
  bool can_compact() const { return state == ReplicaState::kComplete && !drop_lsn; }
  bool has_run(const RunPointer& run) const;
  // Null if no run has a segment in that file.
  SegmentPointer find_segment(std::string_view file_name) const;
  // Adds the segments of run that overlap the replica's range, if any, as the newest run.
  void add_run(const SortedRun& run);
  // Puts output, unless it has no segment, in the position of inputs. Returns false, and changes nothing, if a split, a
  // removal or a copy has replaced one of them.
  [[nodiscard]] bool replace_runs(std::span<const RunPointer> inputs, SortedRun output);
};
using ReplicaPointer = std::shared_ptr<const Replica>;

// A replica without data.
Replica make_replica(ReplicaMetadata metadata, KeyRange range);
// The replica of child, a shard inside parent's range. It shares parent's segments and memtables.
Replica make_child_replica(const Replica& parent, const Shard& child);

struct ServerView {
  CatalogPointer catalog;
  std::vector<ReplicaPointer> replicas;  // sorted by map and key

  // The find_ functions return null if the server has no such replica.
  const Replica* find_replica(ShardId shard) const;
  const Replica* find_replica_of_key(MapId map, std::string_view key) const;
  // The replica of the keys just before end. An empty end means unbounded.
  const Replica* find_replica_before(MapId map, std::string_view end) const;
  std::span<const ReplicaPointer> find_overlapping_replicas(MapId map, const KeyRange& range) const;
  size_t count_incomplete_replicas() const;
};
using ServerViewPointer = std::shared_ptr<const ServerView>;

// The name of segment's file in the segment directory.
std::string get_file_name(const SegmentFile& segment);

}  // namespace sidedb
