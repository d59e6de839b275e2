#include "log_client/proposer.h"

#include <absl/container/inlined_vector.h>

#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// Per follower. Records that arrive while every follower has this many requests pending form the next entry together.
constexpr size_t kMaximumPendingRequests = 16;
// While earlier entries await their commit, new ones are sent at most this often. A request costs the primary and a log
// node about 100 us of CPU whatever its size, and each commit wakes every SQL loop.
constexpr Duration kMinimumSendInterval = 600us;
// On a slower or congested network the interval may grow with the latency of appends (journal/many-machines.md). It
// does so while records arrive more often than kIntervalPerRecord, since only then does the packet rate matter.
constexpr int kSendsPerRoundTrip = 3;
constexpr Duration kIntervalPerRecord = 60us;
constexpr Duration kMaximumSendInterval = 2ms;
// Rounds that only confirm reads are spaced likewise while one is unanswered. See journal/read-confirmation.md.
constexpr int kRoundsPerSendInterval = 2;
// Per follower. A round that a majority is not asked for is confirmed by a later one, or by a heartbeat.
constexpr size_t kMaximumPendingRounds = 64;
constexpr int kLatencySmoothingSamples = 16;
// A new commit LSN waits this long for entries that can carry it.
constexpr Duration kCommitAnnouncementDelay = 1ms;
constexpr size_t kRequestBytes = size_t{1} << 20;
// Fractions of the lease duration.
constexpr int kHeartbeatIntervalDivisor = 10;
constexpr int kResumeIntervalDivisor = 50;
// The lease ends this much earlier for the primary than for the log nodes, whose clocks may run faster.
constexpr int kDriftMarginDivisor = 8;

uint64_t compute_record_size(std::span<const CatalogChange> changes) {
  std::string record;
  begin_log_record(record, changes);
  return record.size();
}

// The time since which the commits of earlier terms have been durable, once the term's first record is.
int64_t compute_first_commit_time(const ElectionResult& election) {
  const auto [position, unix_microseconds] = election.previous_commit_time;
  if (position == election.start) return unix_microseconds;
  // A later term may have ended before any heartbeat. It has no commit if the log has room only for its first record.
  const CatalogChange change = StartTerm{election.start.term};
  const uint64_t two_record_bytes = compute_record_size({&change, 1}) + compute_record_size({});
  if (position.term < election.start.term && position.lsn && position.lsn < election.start.lsn &&
      election.start.lsn.value - position.lsn.value < two_record_bytes) {
    return unix_microseconds;
  }
  return std::max(get_unix_microseconds(), election.previous_unix_microseconds);
}

}  // namespace

Proposer::Proposer(const ClusterConfig& cluster, const NodeConfig& config, ElectionResult election)
    : cluster_(cluster),
      environment_(get_environment()),
      loop_(get_current_loop()),
      name_(config.name),
      election_(election),
      lease_duration_(config.settings.primary_lease_ms * 1ms),
      retention_bytes_(std::min(config.settings.log_file_bytes / 2, config.settings.memory_bytes / 16)),
      append_channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)),
      heartbeat_channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)),
      followers_(append_channels_.size(), {.next_lsn = election.start.lsn, .response_time = get_monotonic_time()}),
      states_(followers_.size()),
      flush_lsns_(followers_.size()),
      flush_incarnations_(followers_.size()),
      append_buffer_(election.term, election.start),
      retained_end_lsn_(election.start.lsn),
      send_interval_(kMinimumSendInterval),
      maximum_send_interval_(kMinimumSendInterval),
      confirms_reads_(config.settings.disable_read_confirmation == 0) {}

template <typename T>
T Proposer::find_majority_value(T Follower::* member) const {
  absl::InlinedVector<T, 5> values;
  for (size_t index = 0; index < followers_.size(); ++index) {
    if (get_configuration().is_voter(index)) values.push_back(followers_[index].*member);
  }
  std::ranges::sort(values, std::greater());
  return values[get_majority(values.size()) - 1];
}

void Proposer::start_heartbeats() {
  for (size_t index = 0; index < followers_.size(); ++index) spawn(send_heartbeats(shared_from_this(), index));
}

void Proposer::refresh_configuration() {
  if (cluster_.members.get_configuration_number() <= get_configuration().number) return;
  if (!get_log_configuration(cluster_).has_indexes_of(get_configuration())) {
    stop_replication();
    return environment_.restart_node("the log's membership differs from the cluster file");
  }
  append_channels_.refresh_configuration();
  const size_t index_count = append_channels_.size();
  states_.resize(index_count);
  flush_lsns_.resize(index_count);
  flush_incarnations_.resize(index_count);
  size_t index = followers_.size();
  followers_.resize(index_count, {.is_streaming = false, .response_time = get_monotonic_time()});
  for (; index < index_count; ++index) spawn(send_heartbeats(shared_from_this(), index));
}

void Proposer::stop_replication() {
  is_stopped_ = true;
  lease_expiration_time_ = TimePoint::min();
}

Lsn Proposer::append_record(std::string_view record, uint64_t skipped_count) {
  const AppendBuffer::Appended appended = append_buffer_.append_record(record, skipped_count);
  // Otherwise a send is scheduled already, or no follower can take a request and the next response sends them.
  if (appended.needs_wakeup) loop_.post([self = shared_from_this()] { self->schedule_send(); });
  return appended.lsn;
}

bool Proposer::take_commit_advances(std::vector<DurablePosition>& advances) {
  const std::scoped_lock lock(commit_advances_mutex_);
  if (commit_advances_.empty()) return false;
  advances.insert(advances.end(), commit_advances_.begin(), commit_advances_.end());
  commit_advances_.clear();
  return true;
}

Lsn Proposer::request_confirmation(Lsn round, Lsn awaited_lsn) {
  // The commit of a record that has not been sent yet proves as much as a round.
  if (!confirms_reads_ || awaited_lsn > retained_end_lsn_.load()) return {};
  if (round.value > started_round_ && !is_round_requested_ && !is_round_requested_.exchange(true)) {
    loop_.post([self = shared_from_this()] { self->schedule_round(); });
  }
  return round;
}

void Proposer::schedule_round() {
  if (is_stopped_ || !is_round_requested_ || round_timer_) return;
  const TimePoint start_time = last_round_time_ + send_interval_ / kRoundsPerSendInterval;
  if (!has_unconfirmed_round() || start_time <= get_monotonic_time()) {
    start_requested_round();
    return;
  }
  round_timer_ = loop_.start_timer(start_time, [self = shared_from_this()] { self->start_requested_round(); });
}

bool Proposer::start_requested_round() {
  if (round_timer_) loop_.cancel_timer(*std::exchange(round_timer_, std::nullopt));
  if (is_stopped_ || !is_round_requested_.exchange(false)) return false;
  last_requested_round_ = ++started_round_;
  last_round_time_ = get_monotonic_time();
  round_hint_.record_event(last_round_time_);
  for (size_t index = 0; index < followers_.size(); ++index) {
    if (!get_configuration().is_removed(index) && followers_[index].pending_round_count < kMaximumPendingRounds) {
      spawn(send_round_request(shared_from_this(), index));
    }
  }
  return true;
}

Task<> Proposer::send_round_request([[maybe_unused]] std::shared_ptr<Proposer> self, size_t node_index) {
  Follower& follower = followers_[node_index];
  const uint64_t round = started_round_;
  ++follower.pending_round_count;
  auto result = co_await append_channels_[node_index].call(AppendEntries{election_.term, commit_watermark_.get_lsn()},
                                                           2 * lease_duration_);
  --follower.pending_round_count;
  if (!result) co_return;
  record_confirmation(follower, round, result->state);
  record_state(node_index, std::move(result->state));
}

void Proposer::record_confirmation(Follower& follower, uint64_t round, const LogNodeState& state) {
  if (is_stopped_ || state.term != election_.term || state.is_recovering || round <= follower.confirmed_round) return;
  follower.confirmed_round = round;
  round_hint_.expect_event_if_frequent(get_monotonic_time());
  confirmation_watermark_.advance_to(Lsn(find_majority_value(&Follower::confirmed_round)));
  if (!has_unconfirmed_round()) start_requested_round();
}

Lsn Proposer::get_first_retained_lsn() const {
  if (retained_entries_.get_entry_count() == 0) return retained_end_lsn_;
  return retained_entries_.get_first_entry().start_lsn;
}

void Proposer::schedule_send() {
  if (is_stopped_) return;
  if (commit_watermark_.get_lsn() >= retained_end_lsn_.load() && take_new_entries()) return send_retained_entries();
  const bool has_unsent_entries = std::ranges::any_of(followers_, [this](const Follower& follower) {
    return follower.is_streaming && follower.next_lsn < get_end_lsn();
  });
  const TimePoint now = get_monotonic_time();
  const TimePoint send_time = has_unsent_entries ? last_entry_time_ + send_interval_ : now + kCommitAnnouncementDelay;
  if (send_time <= now) return send_to_all_followers();
  start_send_timer(send_time);
}

void Proposer::start_send_timer(TimePoint send_time) {
  if (send_timer_ && send_timer_->first <= send_time) return;
  cancel_send_timer();
  send_timer_ = loop_.start_timer(send_time, [self = shared_from_this()] { self->send_to_all_followers(); });
}

void Proposer::cancel_send_timer() {
  if (send_timer_) loop_.cancel_timer(*std::exchange(send_timer_, std::nullopt));
}

void Proposer::send_to_all_followers() {
  cancel_send_timer();
  const bool can_send = std::ranges::any_of(followers_, [](const Follower& follower) {
    return follower.is_streaming && follower.pending_request_count < kMaximumPendingRequests;
  });
  if (is_stopped_ || !can_send) return;
  take_new_entries();
  send_retained_entries();
}

bool Proposer::take_new_entries() {
  auto [entries, record_count] = append_buffer_.take_entries();
  if (entries.empty()) return false;
  send_interval_ = std::clamp(record_count * kIntervalPerRecord, kMinimumSendInterval, maximum_send_interval_);
  retained_end_lsn_ = entries.back().get_end().lsn;
  for (LogEntry& entry : entries) retained_entries_.add_entry(std::make_shared<LogEntry>(std::move(entry)));
  // The requests of a round then share their packets with the entries.
  if (!start_requested_round()) ++started_round_;
  last_entry_time_ = get_monotonic_time();
  cancel_send_timer();
  start_send_timer(last_entry_time_ + send_interval_);
  return true;
}

void Proposer::send_retained_entries() {
  for (size_t index = 0; index < followers_.size(); ++index) send_entries(index);
  while (retained_entries_.get_memory_bytes() > retention_bytes_ &&
         retained_entries_.get_first_entry().get_end().lsn <= commit_watermark_.get_lsn()) {
    retained_entries_.remove_first_entry();
  }
}

void Proposer::send_entries(size_t node_index) {
  Follower& follower = followers_[node_index];
  if (follower.next_lsn < get_first_retained_lsn()) follower.is_streaming = false;
  while (follower.is_streaming && follower.pending_request_count < kMaximumPendingRequests) {
    AppendEntries request{election_.term, commit_watermark_.get_lsn(),
                          retained_entries_.list_entries(follower.next_lsn, kRequestBytes)};
    if (!request.entries.empty()) {
      follower.next_lsn = request.entries.back()->get_end().lsn;
    } else if (follower.pending_request_count > 0 || follower.sent_commit_lsn == request.commit_lsn) {
      return;  // a request only for commit_lsn is sent when the stream is idle
    }
    follower.sent_commit_lsn = request.commit_lsn;
    ++follower.pending_request_count;
    spawn(send_request(shared_from_this(), node_index, std::move(request)));
  }
}

Task<> Proposer::send_request([[maybe_unused]] std::shared_ptr<Proposer> self, size_t node_index,
                              AppendEntries request) {
  Follower& follower = followers_[node_index];
  auto call = append_channels_[node_index].call(request, 2 * lease_duration_);
  const bool has_entries = !request.entries.empty();
  request = {};
  const uint64_t round = started_round_;
  const TimePoint send_time = get_monotonic_time();
  auto result = co_await call;
  if (has_entries) record_latency(follower, get_monotonic_time() - send_time);
  --follower.pending_request_count;
  if (!result || !result->is_accepted) follower.is_streaming = false;
  if (result) {
    record_confirmation(follower, round, result->state);
    record_state(node_index, std::move(result->state));
  }
  schedule_send();
}

void Proposer::record_latency(Follower& follower, Duration latency) {
  latency = std::min(latency, kSendsPerRoundTrip * kMaximumSendInterval);
  follower.mean_latency += (latency - follower.mean_latency) / kLatencySmoothingSamples;
  Duration least_latency = follower.mean_latency;
  for (const Follower& other : followers_) {
    if (other.is_streaming) least_latency = std::min(least_latency, other.mean_latency);
  }
  maximum_send_interval_ = std::max(least_latency / kSendsPerRoundTrip, kMinimumSendInterval);
}

Task<> Proposer::send_heartbeats([[maybe_unused]] std::shared_ptr<Proposer> self, size_t node_index) {
  Follower& follower = followers_[node_index];
  RpcChannel& channel = heartbeat_channels_.get_channel(*get_configuration().nodes[node_index]);
  while (!is_stopped_ && !get_configuration().is_removed(node_index)) {
    const TimePoint send_time = get_monotonic_time();
    // Holding a minority's leases without reaching a majority would only block a standby that can reach one.
    const bool requests_lease = send_time - find_majority_value(&Follower::response_time) < lease_duration_;
    // Until this term's first record has the previous primary's last time, the log nodes must not forget it.
    const bool has_committed = commit_watermark_.get_lsn() > election_.start.lsn;
    const int64_t minimum_unix_microseconds = has_committed ? 0 : election_.previous_unix_microseconds;
    const SendHeartbeat request{election_.term,
                                requests_lease ? static_cast<uint64_t>(lease_duration_ / 1ms) : 0,
                                commit_watermark_.get_lsn(),
                                truncation_lsn_,
                                flush_lsns_,
                                flush_incarnations_,
                                {name_,
                                 {follower.start_token},
                                 election_.term,
                                 {election_.term, get_end_lsn()},
                                 cluster_.members.list_quorum_members()},
                                std::max(get_unix_microseconds(), minimum_unix_microseconds),
                                commit_unix_microseconds_,
                                confirms_reads_};
    const uint64_t round = started_round_;
    auto state = co_await channel.call(request, lease_duration_);
    if (is_stopped_) break;
    if (state.has_error(ErrorCode::kInvalidParameterValue)) environment_.terminate_node(state.get_error().message);
    record_capacity(follower, state);
    const bool has_responded = state.is_ok();
    if (has_responded) {
      append_channels_.learn_configuration(*state);
      refresh_configuration();
      if (is_stopped_) break;
      follower.start_token = state->start_token;
      if (state->term == election_.term && !state->is_recovering) {
        follower.response_time = get_monotonic_time();
        if (requests_lease) follower.lease_start_time = send_time;
        lease_expiration_time_ = find_majority_value(&Follower::lease_start_time) +
                                 (lease_duration_ - lease_duration_ / kDriftMarginDivisor);
      }
      record_confirmation(follower, round, *state);
      resume_stream(node_index, state->end);
      record_state(node_index, *std::move(state));
      send_to_all_followers();
    }
    const bool awaits_catch_up = has_responded && !follower.is_streaming;
    co_await sleep_for(lease_duration_ / (awaits_catch_up ? kResumeIntervalDivisor : kHeartbeatIntervalDivisor));
  }
  follower.is_streaming = false;
}

void Proposer::record_capacity(Follower& follower, const Result<LogNodeState>& state) {
  const bool is_active = state && !state->is_recovering;
  follower.capacity_lsn = is_active ? Lsn(state->flushed.lsn.value + state->available_bytes) : Lsn();
  if (const Lsn capacity_lsn = find_majority_value(&Follower::capacity_lsn)) capacity_lsn_ = capacity_lsn;
}

void Proposer::resume_stream(size_t node_index, LogPosition follower_end) {
  Follower& follower = followers_[node_index];
  const Lsn resume_lsn = follower_end.term == election_.term ? follower_end.lsn : election_.start.lsn;
  if (follower.pending_request_count > 0) return;
  // An idle stream is resumed too, in case the follower has restarted without entries that it had accepted.
  if (follower.is_streaming && (resume_lsn >= follower.next_lsn || follower.next_lsn <= commit_watermark_.get_lsn())) {
    return;
  }
  follower.is_streaming = resume_lsn >= get_first_retained_lsn();
  follower.next_lsn = resume_lsn;
  follower.sent_commit_lsn = {};
}

void Proposer::record_state(size_t node_index, LogNodeState state) {
  if (is_stopped_) return;
  if (state.term > election_.term) {
    stop_replication();
    if (deposition_handler_) deposition_handler_(state.term);
    return;
  }
  std::optional<LogNodeState>& recorded = states_[node_index];
  // The responses of the two channels may arrive in either order.
  if (recorded && recorded->get_incarnation(node_index) == state.get_incarnation(node_index) && !state.is_recovering &&
      state.flushed.term == election_.term && state.flushed < recorded->flushed) {
    return;
  }
  if (!state.is_recovering && state.flushed.term == election_.term) {
    flush_lsns_[node_index] = state.flushed.lsn;
    flush_incarnations_[node_index] = state.get_incarnation(node_index);
  }
  // Only this primary creates configurations in its term, so a later one is the successor of its own, and their
  // majorities overlap.
  const uint64_t configuration_number = get_configuration().number;
  state.configuration_number = std::min(state.configuration_number, configuration_number);
  recorded = std::move(state);
  if (installed_configuration_number_ < configuration_number &&
      is_configuration_installed(get_configuration(), states_, election_.term)) {
    installed_configuration_number_ = configuration_number;
  }
  const Lsn commit_lsn = compute_commit_lsn(get_configuration(), states_, election_.term);
  if (commit_lsn <= commit_watermark_.get_lsn()) return;
  {
    const std::scoped_lock lock(commit_advances_mutex_);
    commit_unix_microseconds_ =
        commit_watermark_.get_lsn() ? get_unix_microseconds() : compute_first_commit_time(election_);
    commit_advances_.push_back({commit_lsn, commit_unix_microseconds_});
  }
  commit_watermark_.advance_to(commit_lsn);
}

}  // namespace sidedb
