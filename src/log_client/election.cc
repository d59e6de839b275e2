#include "log_client/election.h"

#include <spdlog/spdlog.h>

#include "common/election_number.h"
#include "log_client/cluster_identity.h"

namespace sidedb {
namespace {

// Fractions of the lease duration.
constexpr int kPollIntervalDivisor = 20;
constexpr int kPreVoteTimeoutDivisor = 4;
constexpr int kPageServerTimeoutDivisor = 4;
constexpr int kFailoverPageServerTimeoutDivisor = 40;
// In lease durations. A vote takes several syncs, so its timeout doubles up to here while elections fail.
constexpr int kMaximumVoteTimeoutLeases = 8;
// In lease durations. A primary renews its lease for one more after it has lost its majority, so a lease that lasts
// this long proves a majority.
constexpr int kMajorityProofLeases = 3;
// A primary that sends no further heartbeat has run for at most this fraction of a lease after its last one.
constexpr int kRunTimeAfterHeartbeatDivisor = 4;

bool has_lease_holder(const std::optional<LogNodeState>& state) { return state && state->has_lease_holder; }

bool has_established_primary(const LogConfiguration& configuration, const LogNodeStates& states) {
  const auto count = std::ranges::count_if(select_quorum_members(configuration, states), [&](size_t index) {
    return states[index]->has_lease_holder && states[index]->committed.term == states[index]->term;
  });
  return std::cmp_greater_equal(count, configuration.get_majority());
}

}  // namespace

Candidate::Candidate(const ClusterConfig& cluster, const NodeConfig& config, Notifier* election_request)
    : cluster_(cluster),
      lease_duration_(config.settings.primary_lease_ms * 1ms),
      channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)),
      name_(config.name),
      start_tokens_(channels_.size()),
      defers_to_primary_(config.role == Role::kStandby),
      election_request_(election_request != nullptr ? *election_request : own_election_request_) {}

void Candidate::VoteCount::add_vote(const LogVote& vote, Duration lease_duration) {
  latest_position = std::max(latest_position, vote.position);
  skipped_term = std::max(skipped_term, vote.state.skipped_term);
  truncation_lsn = std::max(truncation_lsn, vote.start_lsn);
  unix_microseconds = std::max(unix_microseconds, vote.heartbeat_unix_microseconds);
  const int64_t run_microseconds = std::min<int64_t>(lease_duration / kRunTimeAfterHeartbeatDivisor / 1us,
                                                     vote.heartbeat_age_microseconds.value_or(INT64_MAX));
  end_unix_microseconds = std::max(end_unix_microseconds, vote.heartbeat_unix_microseconds + run_microseconds);
  if (vote.commit_time.position > commit_time.position) commit_time = vote.commit_time;
}

Task<> Candidate::probe_lease_holder(NodeName holder, Term term) {
  const NodeConfig* node = cluster_.find_node(holder);
  if (node == nullptr || term == ended_term_ || is_probing_lease_holder_) co_return;
  // Otherwise the holder was an earlier process of this node, since a candidate has no running term.
  if (holder != name_) {
    is_probing_lease_holder_ = true;
    RpcChannel channel(node->get_rpc_address());
    const auto response = co_await channel.call(Echo{}, lease_duration_ / kPreVoteTimeoutDivisor);
    is_probing_lease_holder_ = false;
    if (!response.has_error(ErrorCode::kUnavailable)) co_return;
  }
  ended_term_ = term;
  election_request_.notify();
}

Task<> Candidate::release_lease(ReleaseLease request) {
  channels_.refresh_configuration();
  const LogConfiguration configuration = channels_.get_configuration();
  ConcurrentCalls<Ok> calls(channels_, request, lease_duration_ / kPreVoteTimeoutDivisor);
  for (size_t count = 0; count < configuration.get_majority();) {
    const auto response = co_await calls.wait_for_response();
    if (!response) break;
    if (response->result && configuration.is_voter(response->node_index)) ++count;
  }
}

Task<std::optional<Candidate::VoteCount>> Candidate::collect_votes(RequestVote request, Duration timeout) {
  const TimePoint start_time = get_monotonic_time();
  const LogConfiguration configuration = channels_.get_configuration();
  ConcurrentCalls<LogVote> calls(channels_, request, timeout);
  LogNodeStates states(channels_.size());
  LogNodeStates voters(channels_.size());
  VoteCount count;
  Duration response_timeout = 2 * timeout;
  while (auto response = co_await calls.wait_for_response(response_timeout)) {
    if (!response->result) continue;
    LogVote& vote = *response->result;
    channels_.learn_configuration(vote.state);
    if (vote.state.configuration_number > configuration.number) break;
    if (const Status status = check_log_node_count(vote.state, channels_.size());
        configuration.number == 0 && !status) {
      if (!std::exchange(has_reported_count_mismatch_, true)) spdlog::error("{}", status.get_error().message);
      continue;
    }
    if (!vote.disconnected_lease_holder.empty())
      spawn(probe_lease_holder(vote.disconnected_lease_holder, vote.state.term));
    if (vote.state.has_lease_holder) defers_to_primary_ = false;
    count.highest_term = std::max(count.highest_term, vote.state.term);
    start_tokens_[response->node_index] = vote.state.start_token;
    states[response->node_index] = vote.state;
    if (!highest_term_ && select_quorum_members(configuration, states).size() >= configuration.get_majority()) {
      highest_term_ = count.highest_term;
    }
    if (!request.term && has_established_primary(configuration, states)) established_primary_time_ = start_time;
    // A silent log node must not delay the next round, which may find the lease ended.
    if (!request.term && had_primary_recently() && std::ranges::any_of(states, has_lease_holder) &&
        select_quorum_members(configuration, states).size() >= configuration.get_majority()) {
      response_timeout = lease_duration_ / kPollIntervalDivisor;
    }
    if (!vote.is_granted || !configuration.is_voter(response->node_index)) continue;
    count.add_vote(vote, lease_duration_);
    voters[response->node_index] = std::move(vote.state);
    // A node that has not finished its first start counts as one that has lost its disk. If the first term began
    // without it, one real loss would leave too few intact nodes to rebuild either.
    const size_t required_count = count.highest_term ? configuration.get_majority() : configuration.count_voters();
    if (select_quorum_members(configuration, voters).size() >= required_count) co_return count;
  }
  co_return std::nullopt;
}

std::optional<CandidateReport> Candidate::make_report() {
  channels_.refresh_configuration();
  start_tokens_.resize(channels_.size());
  if (!highest_term_) return std::nullopt;
  return CandidateReport{name_, start_tokens_, *highest_term_, term_end_, cluster_.members.list_quorum_members()};
}

Task<ElectionResult> Candidate::win_votes() {
  for (Duration vote_timeout = 2 * lease_duration_;;) {
    const Duration timeout = lease_duration_ / kPreVoteTimeoutDivisor;
    std::optional<VoteCount> pre_votes;
    const RequestVote pre_vote{.report = make_report(), .ended_term = ended_term_};
    if (co_await learn_cluster_id(channels_, timeout)) pre_votes = co_await collect_votes(pre_vote, timeout);
    // A standby that is joining or draining only sends its reports.
    if (pre_votes && cluster_.get_state(name_) == MemberState::kActive) {
      if (std::exchange(defers_to_primary_, false)) {
        co_await election_request_.wait_for(lease_duration_);
        continue;
      }
      // The salt is random, but the same for concurrent candidates, so the loser's votes do not depose the winner.
      const uint64_t salt = compute_checksum(serialize(start_tokens_));
      const Term term =
          pre_votes->highest_term ? make_term(get_election_number(pre_votes->highest_term) + 1, salt) : Term(1);
      const RequestVote request{.term = term, .ended_term = ended_term_};
      if (const auto votes = co_await collect_votes(request, vote_timeout)) {
        highest_term_ = term;
        co_return ElectionResult{term,
                                 votes->latest_position,
                                 votes->truncation_lsn,
                                 votes->unix_microseconds,
                                 votes->commit_time,
                                 votes->end_unix_microseconds,
                                 votes->skipped_term};
      }
      vote_timeout = std::min(2 * vote_timeout, kMaximumVoteTimeoutLeases * lease_duration_);
    }
    // The random part separates candidates after a split vote.
    const Duration interval = lease_duration_ / kPollIntervalDivisor;
    co_await election_request_.wait_for(interval / 2 +
                                        Duration(get_environment().draw_random() % (interval.count() + 1)));
  }
}

Task<> Candidate::report_until_majority_is_active() {
  for (TimePoint vacancy_time = get_monotonic_time();; co_await sleep_for(lease_duration_ / kPollIntervalDivisor)) {
    const RequestVote pre_vote{.report = make_report()};
    const LogConfiguration configuration = channels_.get_configuration();
    ConcurrentCalls<LogVote> calls(channels_, pre_vote, lease_duration_ / kPreVoteTimeoutDivisor);
    LogNodeStates states(channels_.size());
    while (const auto response = co_await calls.wait_for_response()) {
      if (!response->result) continue;
      channels_.learn_configuration(response->result->state);
      start_tokens_[response->node_index] = response->result->state.start_token;
      states[response->node_index] = response->result->state;
      if (select_quorum_members(configuration, states).size() >= configuration.get_majority()) co_return;
    }
    if (std::ranges::none_of(states, has_lease_holder)) {
      vacancy_time = get_monotonic_time();
    } else if (get_monotonic_time() > vacancy_time + kMajorityProofLeases * lease_duration_) {
      co_return;
    }
  }
}

Task<Status> Candidate::check_page_servers(LogPosition end) {
  // A log node loses records only by restarting, after which it does not vote for a whole lease. So a silent page
  // server need not delay a failover.
  const Duration timeout =
      lease_duration_ / (had_primary_recently() ? kFailoverPageServerTimeoutDivisor : kPageServerTimeoutDivisor);
  const std::vector<const NodeConfig*> page_servers = cluster_.list_nodes(Role::kPageServer);
  const ClusterId cluster_id = get_environment().log_identity.get_identity().cluster_id;
  ConcurrentCalls<NodeStatus> calls;
  for (size_t index = 0; index < page_servers.size(); ++index) {
    RpcChannel& channel = page_server_channels_.get_channel(page_servers[index]->get_rpc_address());
    calls.add_call(index, channel.call(GetNodeStatus{}, timeout));
  }
  while (auto response = co_await calls.wait_for_response()) {
    if (!response->result) continue;
    const FollowerState server = FollowerState::read_from_status(*response->result);
    if (server.position > end && (!end.lsn || server.may_belong_to_cluster(cluster_id))) {
      co_return make_error(ErrorCode::kDataCorrupted,
                           "page server {} has applied LSN {}, but the log of the voting log nodes ends at LSN {}",
                           page_servers[response->node_index]->name, server.position.lsn, end.lsn);
    }
  }
  co_return Ok{};
}

}  // namespace sidedb
