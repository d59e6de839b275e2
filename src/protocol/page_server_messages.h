// The RPCs that page servers offer to other roles.
//
// Every read names an LSN and is answered with exactly that state, or fails with kReplicaBehind (not applied after a
// short wait), kSnapshotTooOld (collected) or kWrongServer (no usable replica). Reads are addressed by key, not by
// shard id, so splits do not affect them.
#pragma once

#include "catalog/catalog_update.h"
#include "catalog/placement_summary.h"
#include "common/error_reason.h"
#include "common/lsn_set.h"
#include "protocol/load_manifest.h"
#include "storage/scan/scan_request.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

// With kWrongServer: the read needs a page that is corrupt on this replica.
constexpr ErrorReason kReplicaDamaged{"check_page"};

struct ReadPosition {
  Lsn lsn;
  // The caller knows that the requested keys have no version in (not_modified_since, lsn], so the server waits only for
  // this position. At most lsn.
  Lsn not_modified_since;
};

// ---- On the RPC address ----

struct RowRead {
  MapId map;
  std::string key;
  ReadPosition position;
  LoadId staged_load;  // if set: also look the key up in this prepared load, whether or not it has been published
  bool is_staged_only = false;  // with staged_load: RowReadResult::version is not needed
};

struct RowReadResult {
  std::optional<Error> error;  // kLoadNotSealed: staged_load is not prepared here, or its objects are gone
  RowVersion version;
  std::optional<RowVersion> staged_version;  // without a stamp; nullopt if staged_load does not have the key
};

// A response ends with the row that reaches 1 MiB. The other reads fail with kInsufficientResources, as do those that
// need a large page; repeat each of them in a request of its own.
struct ReadRows {
  static constexpr std::string_view kMethod = "page_server.read_rows";
  using Response = std::vector<RowReadResult>;
  std::vector<RowRead> reads;
};

struct RangeReadResult {
  std::vector<KeyedVersion> rows;  // existing rows only, in the requested direction
  // The part of the range that was not read, because of the limit, the response size or a shard boundary.
  std::optional<KeyRange> remaining;
  std::vector<std::string> tombstone_marks;  // see RangeRows
};

// Reads from the shard at the range's first key in the given direction.
struct ReadRange {
  static constexpr std::string_view kMethod = "page_server.read_range";
  using Response = RangeReadResult;
  MapId map;
  KeyRange range;
  ReadPosition position;
  Direction direction = Direction::kForward;
  uint32_t row_limit = 0;
  std::optional<std::vector<ColumnId>> columns;  // if set: the rows have only these cells
};

struct ServerProgress {
  Lsn applied_lsn;
  Lsn flushed_lsn;  // after a restart the server needs only the log after it
};

constexpr size_t kMaximumLeaseGaps = 64;

// Keeps the history at and after lsn, except in gaps, for read_lease_ms, replacing the holder's previous lease. A zero
// lsn releases it. kSnapshotTooOld if the history at lsn is already gone; the lease then still keeps its other
// positions.
struct RenewReadLease {
  static constexpr std::string_view kMethod = "page_server.renew_read_lease";
  using Response = ServerProgress;
  uint64_t holder = 0;
  Lsn lsn;
  LsnSet gaps;  // at most kMaximumLeaseGaps ranges
};

// The catalog at exactly lsn.
struct GetCatalogAt {
  static constexpr std::string_view kMethod = "page_server.get_catalog_at";
  using Response = CatalogUpdate;
  Lsn lsn;
  Lsn known_lsn;  // Catalog::lsn of a catalog that the caller has, or zero
};

struct ReplicaReport {
  MapId map;
  ShardId shard;
  bool is_complete = false;  // it serves reads, and durably holds everything that the retained log cannot restore
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;    // an estimate: it counts versions
  std::string middle_key;    // divides the bytes about evenly; empty if the replica is too small to tell
  bool is_verified = false;  // it is in shards_to_verify and complete, and all its files have just passed verification
  // From estimate_existing_row_bounds().
  uint64_t minimum_existing_rows = 0;
  uint64_t maximum_existing_rows = 0;
  uint64_t requests_per_second = 0;  // of transactions; see RequestMeter
};

// Over a server's complete replicas of one map.
struct MapTotals {
  uint64_t replica_count = 0;
  uint64_t row_count = 0;
};

struct ServerReport {
  ServerProgress progress;  // the replicas are described at progress.applied_lsn
  std::vector<ReplicaReport> replicas;
  std::map<MapId, MapTotals> map_totals;
};

// Waits briefly until minimum_lsn is applied. The verification of shards_to_verify runs in the background, so the
// caller repeats the request until their replicas are verified.
struct GetServerReport {
  static constexpr std::string_view kMethod = "page_server.get_server_report";
  using Response = ServerReport;
  Lsn minimum_lsn;
  std::vector<ShardId> shards_to_verify;  // ascending
  bool needs_only_totals = false;         // the report then has map_totals instead of replicas
};

// A replica of a map that was dropped, truncated or rewritten. A server keeps it while a snapshot may read it.
struct DroppedReplica {
  MapId map;
  ShardId shard;
  KeyRange range;
  bool is_index = false;
  Lsn drop_lsn;
  uint32_t replica_count = 0;  // of the map
  bool is_pinned = false;      // the server has a read lease or a hold from creation_lsn up to drop_lsn
  bool is_complete = false;    // as in ReplicaReport
  Lsn creation_lsn;            // of the map; zero if the server does not know it
};

// kReplicaBehind if minimum_lsn is not applied after a short wait.
struct ListDroppedReplicas {
  static constexpr std::string_view kMethod = "page_server.list_dropped_replicas";
  using Response = std::vector<DroppedReplica>;
  Lsn minimum_lsn;
};

// Starts to copy these replicas from peers. The server ignores those that it has, whose drop it has not applied, or
// that none of its read leases needs.
struct CopyDroppedReplicas {
  static constexpr std::string_view kMethod = "page_server.copy_dropped_replicas";
  using Response = Ok;
  std::vector<DroppedReplica> replicas;
};

constexpr size_t kMaximumReplicaChanges = 256;

struct ReplicaChanges {
  ServerProgress progress;
  uint64_t token = 0;     // for the next poll
  bool is_reset = false;  // the caller must first forget all replicas
  bool has_more = false;  // otherwise the caller now knows the replicas at progress.applied_lsn
  std::vector<ReplicaReport> changed;
  std::vector<ShardId> removed;
  std::vector<DroppedReplica> dropped_replicas;  // all of them, unless has_more is set
  bool is_disk_full = false;                     // a copy does not fit, or the disk accepts no write
  uint64_t spare_bytes = 0;                      // if is_disk_full: the room that is left for smaller copies
};

// The controller's heartbeat: up to kMaximumReplicaChanges replicas that have changed since the response that had
// previous_token. Small changes of a size or a rate are left out. Waits briefly until minimum_lsn is applied.
struct PollReplicaChanges {
  static constexpr std::string_view kMethod = "page_server.poll_replica_changes";
  using Response = ReplicaChanges;
  Lsn minimum_lsn;
  uint64_t previous_token = 0;
};

// Joining replicas are not listed. kReplicaBehind if minimum_lsn is not applied after a short wait, or if the server is
// still catching up after its start.
struct ListIncompleteReplicas {
  static constexpr std::string_view kMethod = "page_server.list_incomplete_replicas";
  using Response = IncompleteReplicas;
  Lsn minimum_lsn;
};

// The shared symbols of the server's largest segment of map, for a load to reuse. Empty if it has none.
struct GetSharedSymbols {
  static constexpr std::string_view kMethod = "page_server.get_shared_symbols";
  using Response = std::vector<StoredDictionary>;
  MapId map;
};

// ---- On the bulk address ----

// Scans from the shard at request.range.begin. The resume key is at most that shard's end.
struct ScanRange {
  static constexpr std::string_view kMethod = "page_server.scan_range";
  using Response = ScanResponse;
  MapId map;
  ScanRequest request;
  // The previous batch had so few rows that only the columns of request.bounds need to be cached.
  bool has_sparse_matches = false;
  uint32_t replica_index = 0;  // for PageClient: the element of Shard::replicas to ask first
};

// Writes part part_index of an object. The response is the credit for another part: an uploader keeps a small, fixed
// number in flight. kLoadAborted if the load is not open; kDiskFull if it would use the space kept for transactions;
// kInsufficientResources if the load's share of the server's queue is full, after which the part can be sent again.
struct UploadPart {
  static constexpr std::string_view kMethod = "page_server.upload_part";
  using Response = Ok;
  LoadId load;
  ObjectName name;
  uint32_t part_index = 0;
  std::string bytes;
};

// Verifies the uploaded object's size, checksum and format, and makes it durable. Idempotent.
struct FinishUpload {
  static constexpr std::string_view kMethod = "page_server.finish_upload";
  using Response = Ok;
  LoadId load;
  LoadObject object;
};

// Succeeds once the server durably holds the manifest and every object that overlaps one of its shards in a catalog at
// or after catalog_lsn. It fetches missing objects from their holders or other page servers; kUndefinedFile means that
// no reachable server has one, which is then named in Error::detail by its task number. kReplicaBehind while one of
// those replicas is not complete. Idempotent.
struct PrepareLoad {
  static constexpr std::string_view kMethod = "page_server.prepare_load";
  static constexpr bool kIsCompressible = true;
  using Response = Ok;
  LoadManifest manifest;
  Lsn catalog_lsn;
};

struct ProbeResult {
  bool is_known = false;
  std::optional<RowVersion> version;  // as RowReadResult::staged_version
};

// Looks keys up in a sealed load, for the primary's cache. The response has one element per key, and ends early if it
// grows large. kLoadNotSealed as for RowRead.
struct ProbeLoad {
  static constexpr std::string_view kMethod = "page_server.probe_load";
  using Response = std::vector<ProbeResult>;
  LoadId load;
  Lsn seal_lsn;
  MapId map;
  std::vector<std::string> keys;  // not empty, and inside one shard
  bool reads_pages = true;        // otherwise only the keys that the key filters exclude become known
};

// Returns a key in range that both a prepared load and the map at lsn hold, if any. range is inside one shard.
struct FindLoadConflict {
  static constexpr std::string_view kMethod = "page_server.find_load_conflict";
  using Response = std::optional<KeyedVersion>;  // the load's row
  LoadId load;
  MapId map;
  KeyRange range;
  Lsn lsn;
  std::optional<std::pair<Lsn, Lsn>> precedences;  // see find_first_common_key()
  std::optional<VersionKind> required_kind;
  bool includes_first_commit = false;
};

}  // namespace sidedb
