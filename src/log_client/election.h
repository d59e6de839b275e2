// Obtains the votes for a new term.
#pragma once

#include "log_client/quorum.h"

namespace sidedb {

struct ElectionResult {
  Term term;
  LogPosition start;   // the end of the most recent log among the voters, where the term's first record goes
  Lsn truncation_lsn;  // the latest start among the voters' logs
  int64_t previous_unix_microseconds = 0;      // the last reading of the previous primary's clock that a voter knows
  CommitTime previous_commit_time;             // the latest that a voter knows
  int64_t previous_end_unix_microseconds = 0;  // by the same clock: that primary may have run until then
  Term skipped_term;                           // see LogNodeState
};

// Belongs to one loop.
class Candidate {
 public:
  // A notification of election_request, which may be null, ends the pause between two rounds of pre-votes.
  Candidate(const ClusterConfig& cluster, const NodeConfig& config, Notifier* election_request);

  // Waits until a majority grants a pre-vote, which changes nothing on the log nodes, and then its votes.
  Task<ElectionResult> win_votes();

  // After the replication of a term has stopped: the end of its entries, for later CandidateReports.
  void record_term_end(LogPosition end) { term_end_ = end; }
  // For a deposed primary. Sends its CandidateReport to the log nodes until a majority of them is active. A later
  // process could not make that report, without which a restarted log node may be unable to complete the majority.
  Task<> report_until_majority_is_active();

  // Returns once a majority has answered, or after a timeout.
  Task<> release_lease(ReleaseLease request);

  // Fails if a reachable page server has applied the log beyond end, which means that the log nodes have lost records.
  // A page server of another cluster counts only if the log is empty.
  Task<Status> check_page_servers(LogPosition end);

 private:
  struct VoteCount {
    Term highest_term;
    LogPosition latest_position;
    Lsn truncation_lsn;
    int64_t unix_microseconds = 0;
    CommitTime commit_time;
    int64_t end_unix_microseconds = 0;
    Term skipped_term;

    void add_vote(const LogVote& vote, Duration lease_duration);
  };

  // Returns nullopt unless a majority grants request, or every node if none has seen a term.
  Task<std::optional<VoteCount>> collect_votes(RequestVote request, Duration timeout);
  // Also moves to the latest LogConfiguration.
  std::optional<CandidateReport> make_report();
  bool had_primary_recently() const { return get_monotonic_time() < established_primary_time_ + lease_duration_ / 2; }
  // Sets ended_term_ if the process of holder has ended. A closed connection alone may be a reset by the network.
  Task<> probe_lease_holder(NodeName holder, Term term);

  const ClusterConfig& cluster_;
  const Duration lease_duration_;
  LogNodeChannels channels_;
  RpcChannelPool page_server_channels_;
  const NodeName name_;
  std::vector<uint64_t> start_tokens_;  // by log node
  // See CandidateReport. Unknown until a majority has answered, which covers the elections of earlier processes.
  std::optional<Term> highest_term_;
  LogPosition term_end_;
  bool defers_to_primary_;  // a standby that has seen no primary yet
  Notifier own_election_request_;
  Notifier& election_request_;
  Term ended_term_;  // see RequestVote
  bool has_reported_count_mismatch_ = false;
  bool is_probing_lease_holder_ = false;
  // When a majority last had the lease and a commit of one primary.
  TimePoint established_primary_time_ = TimePoint::min();
};

}  // namespace sidedb
