// The RPCs that log nodes serve. LogConfiguration defines a node's index.
#pragma once

#include <optional>

#include "catalog/catalog_update.h"
#include "catalog/placement_summary.h"
#include "protocol/log_entry.h"
#include "protocol/log_read_results.h"
#include "runtime/log_identity.h"

namespace sidedb {

// What the primary of term has seen each log node flush, by node index; zero if nothing of that term.
struct LogAcknowledgments {
  Term term;
  std::vector<Lsn> flush_lsns;
  std::vector<uint64_t> incarnations;  // that reported flush_lsns
};

struct LogNodeState {
  Term term;
  bool is_recovering = true;  // the node counts towards no quorum
  bool is_intact = false;     // there is no evidence that the node has lost votes or records
  bool has_lease_holder = false;
  LogPosition end;        // of the last accepted entry
  LogPosition flushed;    // the last durable record boundary
  LogPosition committed;  // the last record boundary that the node holds and knows to be committed
  // The latest known incarnation of each node, by index. A node takes a greater one every time it starts.
  std::vector<uint64_t> incarnations;
  LogAcknowledgments acknowledgments;
  bool has_damaged_entry = false;   // the node will restart to repair it
  bool has_uncertain_tail = false;  // a write is missing that was either torn, or acknowledged and then damaged
  bool is_proven = false;           // CandidateReports show that the node holds all that it has acknowledged
  ClusterId cluster_id;
  uint64_t proposed_cluster_id = 0;  // until there is a cluster_id
  // The last incarnation that replaced lost entries with the peers' log. What earlier ones acknowledged and no peer
  // had was not committed, so the node may lack it.
  uint64_t rebuilt_incarnation = 0;
  uint64_t start_token = 0;      // random for each process; see CandidateReport
  uint64_t available_bytes = 0;  // that transactions may still add to the log after flushed
  Term skipped_term;             // to which the last accepted loss of commits has raised the term
  uint64_t location_hash = 0;    // see runtime/log_locations.h
  // See LogVote. It is set only in the response to AnnounceIncarnation.
  int64_t heartbeat_unix_microseconds = 0;
  // If set, the node has copied the entries after it when a vote had ended their term, so it has not acknowledged them.
  std::optional<LogPosition> acknowledgment_limit;
  uint32_t node_index = 0;
  uint64_t configuration_number = 0;  // of the LogConfiguration in the node's control file
  Members quorum_members;             // of that configuration; omitted in the response to AppendEntries

  uint64_t get_incarnation(size_t node_index) const {
    return node_index < incarnations.size() ? incarnations[node_index] : 0;
  }
};

// What a running primary or standby remembers. It is in memory, so no rollback of a disk changes it, and it bounds what
// the earlier processes of a log node can have voted for and acknowledged.
struct CandidateReport {
  NodeName name;
  std::vector<uint64_t> start_tokens;  // of log node processes that started before the report was made
  Term highest_term;                   // no process of this candidate has won a later one, or awaits votes for it
  LogPosition end;                     // of the entries of the last term that this process has won, or zero
  Members quorum_members;              // of the latest LogConfiguration that it knows
};

// The records after the previous interval and up to lsn were written between two times, in microseconds since 1970.
struct RecordInterval {
  Lsn lsn;
  int64_t first_time = 0;
  int64_t last_time = 0;
  // From the DurablePosition of the first and of the last record; zero if that is unknown.
  Lsn first_durable_lsn;
  int64_t first_durable_time = 0;
  Lsn last_durable_lsn;
};
using RecordIntervals = std::vector<RecordInterval>;

// Times that the primary's clock had shown before it was set back by a large step, and the records of then.
struct AbandonedTimes {
  LsnBounds lsns;
  int64_t first_time = 0;
  int64_t last_time = 0;
};

// The start of a node's retained log. Stored on disk: see common/serialization.h before changing it.
struct LogCheckpoint {
  LogPosition position;
  CatalogPointer catalog = std::make_shared<Catalog>();
  std::shared_ptr<const RecordIntervals> record_times = std::make_shared<RecordIntervals>();
  // The last position of each term before that of position, ascending. Terms before the first entry are unknown.
  std::vector<LogPosition> earlier_term_ends;
  std::vector<AbandonedTimes> abandoned_times;
};

// Requests to the RPC address.

struct GetLogNodeState {
  static constexpr std::string_view kMethod = "log.get_state";
  static constexpr bool kIsForAnyCluster = true;
  using Response = LogNodeState;
};

// Lets a recovering node proceed with any majority. See accept_data_loss().
struct AcceptDataLoss {
  static constexpr std::string_view kMethod = "log.accept_data_loss";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Ok;
};

// The response follows the durable write of incarnation.
struct AnnounceIncarnation {
  // Releases up to 0.2.0 call another method, and must be refused: the upgrade discards their incarnations.
  static constexpr std::string_view kMethod = "log.announce_incarnation_v2";
  static constexpr bool kIsForAnyCluster = true;  // the handler checks cluster_id, which is from the sender's disk
  using Response = LogNodeState;
  uint32_t node_index = 0;
  uint64_t incarnation = 0;
  ClusterId cluster_id;
};

// The commits up to position have been durable since unix_microseconds, by the primary's clock. Stored on disk.
struct CommitTime {
  LogPosition position;
  int64_t unix_microseconds = 0;
};

struct LogVote {
  bool is_granted = false;
  LogPosition position;  // the voter's last record boundary, which is durable
  LogNodeState state;
  Lsn start_lsn;                            // of the retained log
  int64_t heartbeat_unix_microseconds = 0;  // the primary's clock in the last heartbeat, also across restarts
  CommitTime commit_time;                   // from the last heartbeat that had one, also across restarts
  // Since that heartbeat, if this process has received it.
  std::optional<int64_t> heartbeat_age_microseconds;
  // Set if the holder of a revocable lease for state.term has closed its connection.
  NodeName disconnected_lease_holder;
};

struct RequestVote {
  static constexpr std::string_view kMethod = "log.request_vote";
  using Response = LogVote;
  Term term;  // zero is a pre-vote: it changes nothing and is granted if a vote for a new term would be
  std::optional<CandidateReport> report;
  Term ended_term;  // the candidate has found that the process of this term's disconnected_lease_holder has ended
};

// Ends the lease of term, whose primary has stopped using it. For a short time, only successor gets pre-votes.
struct ReleaseLease {
  static constexpr std::string_view kMethod = "log.release_lease";
  using Response = Ok;
  Term term;
  NodeName successor;
};

struct AppendResult {
  bool is_accepted = false;
  LogNodeState state;
};

// The response follows the flush of entries, which all belong to term.
struct AppendEntries {
  static constexpr std::string_view kMethod = "log.append_entries";
  static constexpr bool kIsCompressible = true;
  using Response = AppendResult;
  Term term;
  Lsn commit_lsn;
  LogEntries entries;
};

// The node grants the lease if the response has the request's term and is not recovering.
struct SendHeartbeat {
  static constexpr std::string_view kMethod = "log.send_heartbeat";
  using Response = LogNodeState;
  Term term;
  uint64_t lease_ms = 0;
  Lsn commit_lsn;
  Lsn truncation_lsn;
  std::vector<Lsn> flush_lsns;  // this and flush_incarnations: see LogAcknowledgments
  std::vector<uint64_t> flush_incarnations;
  CandidateReport report;
  int64_t unix_microseconds = 0;
  int64_t commit_unix_microseconds = 0;  // of commit_lsn; see CommitTime
  bool is_lease_revocable = false;       // the primary confirms its reads, so no result depends on the lease
};

// Requests to the bulk address.

struct FetchedEntries {
  LogPosition boundary;  // the source's last record boundary
  LogPosition committed;
  std::optional<LogCheckpoint> checkpoint;  // instead of entries, if the source has dropped those that are needed
  LogEntries entries;
  bool is_range_complete = false;  // the entries reach the end of the requested range
};

// Returns the entries that overlap the kRangeBytes after from_lsn, or only the first of them if they take many reads.
// Without from_lsn, the range starts at the last position that the caller's log and the source's log have in common.
struct FetchEntries {
  static constexpr uint64_t kRangeBytes = uint64_t{2} << 20;
  static constexpr std::string_view kMethod = "log.fetch_entries";
  static constexpr bool kHasLargeResponse = true;
  static constexpr bool kIsForAnyCluster = true;  // as AnnounceIncarnation
  using Response = FetchedEntries;
  std::vector<LogPosition> term_ends;
  ClusterId cluster_id;
  std::optional<Lsn> from_lsn;
};

// Returns the node's committed position once it is at least position.
struct WaitForCommit {
  static constexpr std::string_view kMethod = "log.wait_for_commit";
  using Response = LogPosition;
  LogPosition position;
  uint32_t timeout_ms = 0;
};

// Succeeds once the committed log contains position. See LogStore::has_committed() for the error if it never will.
struct ConfirmPosition {
  static constexpr std::string_view kMethod = "log.confirm_position";
  using Response = Ok;
  LogPosition position;
  uint32_t timeout_ms = 0;
};

struct ReadCatalog {
  static constexpr std::string_view kMethod = "log.read_catalog";
  static constexpr bool kHasLargeResponse = true;
  using Response = CatalogUpdate;
  Lsn minimum_lsn;
  uint32_t timeout_ms = 0;
  Lsn known_lsn;  // Catalog::lsn of a catalog that the caller has, or zero
};

// Up to limit published loads from first_label on, in a catalog that includes every change up to minimum_lsn.
struct ReadLabels {
  static constexpr std::string_view kMethod = "log.read_labels";
  using Response = LabelPage;
  Lsn minimum_lsn;
  uint32_t timeout_ms = 0;
  std::string first_label;
  uint32_t limit = 0;
};

// Considers at least the records up to minimum_lsn. kInvalidParameterValue for a time in the future.
struct FindLsnAtTime {
  static constexpr std::string_view kMethod = "log.find_lsn_at_time";
  using Response = LsnBounds;
  Lsn minimum_lsn;
  uint32_t timeout_ms = 0;
  int64_t unix_microseconds = 0;
};

// The members in a catalog that includes every change up to minimum_lsn.
struct ReadMembers {
  static constexpr std::string_view kMethod = "log.read_members";
  using Response = Members;
  Lsn minimum_lsn;
  uint32_t timeout_ms = 0;
};

// The members whose version is after known_version. Empty if there is none within the timeout.
struct WaitForMembers {
  static constexpr std::string_view kMethod = "log.wait_for_members";
  using Response = Members;
  Lsn known_version;
  uint32_t timeout_ms = 0;
};

// summarize_placement() of a catalog that includes every change up to minimum_lsn.
struct SummarizePlacement {
  static constexpr std::string_view kMethod = "log.summarize_placement";
  using Response = PlacementSummary;
  Lsn minimum_lsn;
  uint32_t timeout_ms = 0;
  std::map<NodeName, IncompleteReplicas> servers;
};

// The response has neither labels nor record times.
struct ReadCheckpoint {
  static constexpr std::string_view kMethod = "log.read_checkpoint";
  static constexpr bool kHasLargeResponse = true;
  using Response = LogCheckpoint;
};

// A committed transaction that has several records: see catalog/transaction_part.h.
struct LargeTransaction {
  Lsn start_lsn;
  Lsn end_lsn;              // of its final record
  uint64_t size_bytes = 0;  // of its mutations
  int64_t unix_microseconds = 0;
};

struct LogBatchResponse {
  LogBatch batch;
  // If set, batch covers only its final record, and lacks the mutations. ReadTransactionSlice returns them.
  std::optional<LargeTransaction> large_transaction;
};

// The start of a mutation of a LargeTransaction. It is valid on every log node.
struct SliceCursor {
  Lsn lsn;              // a record boundary at or before the part that contains offset
  uint64_t offset = 0;  // in the transaction's mutations

  bool operator==(const SliceCursor&) const = default;
};

struct TransactionSlice {
  std::string mutations;
  SliceCursor next_cursor;
};

// The mutations that pass filter, among the next few megabytes from cursor on.
struct ReadTransactionSlice {
  static constexpr std::string_view kMethod = "log.read_transaction_slice";
  static constexpr bool kHasLargeResponse = true;
  using Response = TransactionSlice;
  LargeTransaction transaction;
  SliceCursor cursor;
  std::vector<MapRange> filter;
  Term end_term;  // of the final record; that position is checked as by ConfirmPosition
};

// A long poll. The node remembers the filter of each reader; kUndefinedObject asks the reader to send it again.
struct ReadLogBatch {
  static constexpr std::string_view kMethod = "log.read_batch";
  static constexpr bool kHasLargeResponse = true;
  using Response = LogBatchResponse;
  uint64_t reader_id = 0;
  uint64_t filter_version = 0;
  std::optional<std::vector<MapRange>> filter;
  Lsn from_lsn;
  LogPosition position;  // the furthest that the reader has applied; it is checked as by ConfirmPosition
};

}  // namespace sidedb
