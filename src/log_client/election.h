// Obtains the votes for a new term.
#pragma once

#include "log_client/quorum.h"

namespace sidedb {

struct ElectionResult {
  Term term;
  LogPosition start;   // the end of the most recent log among the voters, where the term's first record goes
  Lsn truncation_lsn;  // the latest start among the voters' logs
  int64_t previous_unix_microseconds = 0;  // the last reading of the previous primary's clock that a voter knows
  CommitTime previous_commit_time;         // the latest that a voter knows
};

// Belongs to one loop.
class Candidate {
 public:
  Candidate(const ClusterConfig& cluster, const NodeConfig& config);

  // Waits until a majority grants a pre-vote, which changes nothing on the log nodes, and then its votes.
  Task<ElectionResult> win_votes();

  // After the replication of a term has stopped: the end of its entries, for later CandidateReports.
  void record_term_end(LogPosition end) { term_end_ = end; }
  // For a deposed primary. Sends its CandidateReport to the log nodes until a majority of them is active. A later
  // process could not make that report, without which a restarted log node may be unable to complete the majority.
  Task<> report_until_majority_is_active();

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
  };

  // Returns nullopt unless a majority grants request, or every node if none has seen a term.
  Task<std::optional<VoteCount>> collect_votes(RequestVote request, Duration timeout);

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
};

}  // namespace sidedb
