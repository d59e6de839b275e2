// The RPCs of `sidedb log accept-data-loss`, which reconciles the log with page servers that have commits that it
// lacks, or that lack the files of its loads.
#pragma once

#include "catalog/catalog.h"
#include "common/lsn_set.h"
#include "protocol/log_entry.h"

namespace sidedb {

// ---- For page servers, also before the log nodes have confirmed them ----

// What the files of a replica hold.
struct ReplicaSummary {
  MapId map;
  KeyRange range;
  bool is_complete = false;  // it may have a corrupt page
  Lsn flushed_lsn;
  LsnSet collected_positions;  // at which the rows cannot be restored
  Lsn first_missing_lsn;       // if set, the replica is not complete, but is for the positions before it
};

struct StoredDataSummary {
  // The last position of each term in the server's catalog history, ascending. The last is the server's position.
  std::vector<LogPosition> term_ends;
  std::vector<ReplicaSummary> replicas;  // sorted by map and key
  Lsn forced_lsn;  // the position of the server's last DiscardLostCommits with is_inexact, or zero
};

struct SummarizeStoredData {
  static constexpr std::string_view kMethod = "page.summarize_stored_data";
  static constexpr bool kIsForAnyCluster = true;
  static constexpr bool kHasLargeResponse = true;
  using Response = StoredDataSummary;
};

using LoadsByLabel = std::map<std::string, PublishedLoad>;

// Every load that was published at one of positions. Stored: see common/serialization.h before changing it.
struct StoredLabels {
  LoadsByLabel loads;
  LsnSet positions;
};

// Returns the labels of as many of positions as the server has.
struct ReadStoredLabels {
  static constexpr std::string_view kMethod = "page.read_stored_labels";
  static constexpr bool kIsForAnyCluster = true;
  static constexpr bool kHasLargeResponse = true;
  using Response = StoredLabels;
  LsnRange positions;
};

// Returns once the server has flushed lsn, after a timeout, or at once if it does not apply the log.
struct FlushStoredData {
  static constexpr std::string_view kMethod = "page.flush_stored_data";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Ok;
  Lsn lsn;
};

// Succeeds if the server waits for the log's confirmation, and so changes no file. Otherwise it restarts the server.
struct StopApplyingLog {
  static constexpr std::string_view kMethod = "page.stop_applying_log";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Ok;
  bool flushes_memtables = false;  // before the restart
};

// After StopApplyingLog: durably gives the server the state at position, at which catalog is in effect, and restarts
// it.
struct DiscardLostCommits {
  static constexpr std::string_view kMethod = "page.discard_lost_commits";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Ok;
  LogPosition position;
  CatalogPointer catalog = std::make_shared<Catalog>();
  // Its other shards become incomplete, and are copied from peers.
  std::vector<ShardId> kept_shards;
  // The kept replicas continue with the log from here at the earliest, even if they lack mutations before it.
  Lsn log_start_lsn;
  // Some shard, not necessarily of this server, is kept although it lacks the rows of position.
  bool is_inexact = false;
};

// ---- For page servers, and for a log node's bulk address, also while it recovers ----

// The catalog at lsn, a record boundary of the node's own history, which may not be committed. It omits labels.
struct ReadStoredCatalog {
  static constexpr std::string_view kMethod = "recovery.read_stored_catalog";
  static constexpr bool kIsForAnyCluster = true;
  static constexpr bool kHasLargeResponse = true;
  using Response = CatalogPointer;
  Lsn lsn;
};

// ---- For a log node's bulk address, also while it recovers ----

// The members at the end of its log, which may not be committed.
struct ReadStoredMembers {
  static constexpr std::string_view kMethod = "log.read_stored_members";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Members;
};

struct StoredLogSummary {
  Lsn start_lsn;
  std::vector<LogPosition> term_ends;  // ascending; includes the known terms before start_lsn
};

struct SummarizeStoredLog {
  static constexpr std::string_view kMethod = "log.summarize_stored_log";
  static constexpr bool kIsForAnyCluster = true;
  using Response = StoredLogSummary;
};

// ---- For a log node's RPC address, also while it recovers ----

// The node refuses votes until it restarts, or for duration_ms. Returns its term.
struct SuspendVoting {
  static constexpr std::string_view kMethod = "log.suspend_voting";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Term;
  uint32_t duration_ms = 0;
};

// Durably begins a term at position that is later than that of any absent log node, so that the other log nodes adopt
// this log. kObjectNotInPrerequisiteState unless the log ends at expected_end.
struct ContinueLog {
  static constexpr std::string_view kMethod = "log.continue_log";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Ok;
  LogPosition expected_end;
  LogPosition position;
  Term latest_term;                       // among the page servers
  std::optional<CatalogPointer> catalog;  // set if the log lacks position, and starts anew there
  StoredLabels labels;                    // with catalog: they replace those that the log has at these positions
  // With catalog: position precedes committed records. The log may have grown beyond expected_end, and the node
  // restarts instead of responding.
  bool discards_commits = false;
};

}  // namespace sidedb
