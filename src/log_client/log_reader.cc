#include "log_client/log_reader.h"

#include "log_client/batch_interval.h"
#include "log_client/cluster_identity.h"
#include "log_client/history_guard.h"
#include "runtime/log_locations.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

// A request that has no response after this time goes to the next node too. When the log is idle, a reader therefore
// polls every node, and the first to learn of a commit delivers it.
constexpr Duration kHedgeDelay = 20ms;
constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kRetryInterval = 20ms;
// Readers on other nodes need the same slice, but a hedged request would transfer it twice.
constexpr Duration kSliceHedgeDelay = 200ms;
// Long enough to assemble the largest record.
constexpr Duration kBatchTimeout = 30s;
constexpr int kBatchIntervalsPerProbe = 8;

uint32_t convert_to_milliseconds(Duration duration) { return static_cast<uint32_t>(duration / 1ms); }

// Calls make_attempt(attempt_timeout) until it succeeds or timeout has passed. The last attempts have only the
// remaining milliseconds, so their timeouts do not replace the error of an earlier one.
template <typename Function>
std::invoke_result_t<Function, Duration> retry_until_timeout(Duration timeout, Function make_attempt) {
  const TimePoint deadline = get_monotonic_time() + timeout;
  const auto is_retried = [](const Error& error) { return error.code != ErrorCode::kObjectNotInPrerequisiteState; };
  std::optional<Error> previous_error;
  for (Backoff backoff({kRetryInterval, kRetryInterval, timeout, is_retried});; co_await backoff.wait_for_retry()) {
    const Duration attempt_timeout = std::clamp(deadline - get_monotonic_time(), kRetryInterval, kAttemptTimeout);
    auto result = co_await make_attempt(attempt_timeout);
    if (previous_error && attempt_timeout < kAttemptTimeout && result.has_error(ErrorCode::kTimeout)) {
      result = *previous_error;
    }
    if (!backoff.should_retry(result)) co_return result;
    previous_error = result.get_error();
  }
}

class ReplicatedLogReader : public LogReader {
 public:
  explicit ReplicatedLogReader(const ClusterConfig& cluster)
      : cluster_(cluster),
        state_channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)),
        read_channels_(create_log_node_channels(cluster, &NodeConfig::get_bulk_address)),
        member_indexes_(read_channels_.get_configuration().list_member_indexes()),
        node_count_(member_indexes_.size()),
        reader_id_(get_environment().draw_random()),
        home_index_(reader_id_ % node_count_),
        current_index_(home_index_) {}

  Task<Result<Lsn>> read_latest_lsn(Duration timeout) override {
    return retry_until_timeout(timeout,
                               [this](Duration attempt_timeout) { return try_read_latest_lsn(attempt_timeout); });
  }

  Task<Result<CatalogPointer>> read_catalog(Lsn minimum_lsn, Duration timeout) override {
    const CatalogPointer known_catalog = catalog_;
    const ReadCatalog request{.minimum_lsn = minimum_lsn, .known_lsn = known_catalog->lsn};
    SIDEDB_CO_ASSIGN(const CatalogUpdate update, co_await call_until_timeout(request, timeout));
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, update.apply_to(known_catalog));
    if (catalog->lsn > catalog_->lsn) catalog_ = catalog;
    cluster_.members.update_quorum_members(*catalog->members);
    cluster_.members.update_members(*catalog->members);
    co_return catalog;
  }

  Task<Status> refresh_members(Lsn minimum_lsn, Duration timeout) override {
    SIDEDB_CO_ASSIGN(const Members members, co_await call_until_timeout(ReadMembers{minimum_lsn}, timeout));
    cluster_.members.update_quorum_members(members);
    cluster_.members.update_members(members);
    co_return Ok{};
  }

  Task<Result<PlacementSummary>> summarize_placement(Lsn minimum_lsn, std::map<NodeName, IncompleteReplicas> servers,
                                                     Duration timeout) override {
    return call_until_timeout(SummarizePlacement{.minimum_lsn = minimum_lsn, .servers = std::move(servers)}, timeout);
  }

  Task<Result<LabelPage>> read_labels(Lsn minimum_lsn, std::string first_label, uint32_t limit,
                                      Duration timeout) override {
    return call_until_timeout(
        ReadLabels{.minimum_lsn = minimum_lsn, .first_label = std::move(first_label), .limit = limit}, timeout);
  }

  Task<Result<LsnBounds>> find_lsn_at_time(Lsn minimum_lsn, int64_t unix_microseconds, Duration timeout) override {
    return call_until_timeout(FindLsnAtTime{.minimum_lsn = minimum_lsn, .unix_microseconds = unix_microseconds},
                              timeout);
  }

  Task<Result<std::pair<Lsn, CatalogPointer>>> read_checkpoint(Duration timeout) override {
    return retry_until_timeout(timeout,
                               [this](Duration attempt_timeout) { return try_read_checkpoint(attempt_timeout); });
  }

  Task<Result<ClusterId>> confirm_follower(FollowerState follower, Duration timeout) override {
    SIDEDB_CO_ASSIGN(const ClusterId cluster_id, co_await learn_cluster_id(state_channels_, timeout));
    if (!follower.may_belong_to_cluster(cluster_id)) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "its directory belongs to {}, but the log nodes belong to cluster {}",
                           follower.cluster_id ? fmt::format("cluster {}", follower.cluster_id) : "an older cluster",
                           cluster_id);
    }
    SIDEDB_CO_TRY(co_await call_until_timeout(ConfirmPosition{follower.position}, timeout));
    position_ = follower.position;
    co_return cluster_id;
  }

  void set_filter(std::vector<MapRange> ranges) override {
    if (ranges == filter_) return;
    filter_ = std::move(ranges);
    ++filter_version_;
  }

  Task<Result<LogBatch>> read_batch(Lsn from_lsn) override {
    if (!co_await learn_cluster_id(state_channels_, kAttemptTimeout)) {
      co_await sleep_for(kRetryInterval);
      co_return LogBatch{.end_lsn = from_lsn};
    }
    refresh_batch_interval();
    probe_other_nodes(from_lsn);
    refresh_read_channels();
    const size_t first_index = current_index_;
    ConcurrentCalls<LogBatchResponse> calls;
    size_t started_count = 0;
    size_t idle_count = 0;
    std::map<ErrorCode, std::vector<Error>> permanent_errors;
    for (;;) {
      if (started_count < node_count_) request_batch(calls, (first_index + started_count++) % node_count_, from_lsn);
      // The first node may hold the request for the batch interval.
      const Duration hedge_delay = started_count == 1 ? get_delivery_timeout() : kHedgeDelay;
      auto response = co_await calls.wait_for_response(started_count < node_count_ ? hedge_delay : kAttemptTimeout);
      while (response && response->result.has_error(ErrorCode::kUndefinedObject)) {
        sent_filter_versions_[response->node_index] = 0;
        request_batch(calls, response->node_index, from_lsn);
        response = co_await calls.wait_for_response(kHedgeDelay);
      }
      if (response && response->result && response->result->batch.end_lsn > from_lsn) {
        current_index_ = response->node_index;
        auto& [batch, transaction] = *response->result;
        if (transaction) {
          // The next call finds out whether the error is permanent.
          if (!co_await read_large_transaction(*transaction, batch)) break;
        }
        position_ = std::max(position_, LogPosition{batch.end_term, batch.end_lsn});
        co_return std::move(batch);
      }
      if (response && response->result) ++idle_count;
      for (const ErrorCode code : {ErrorCode::kLogTruncated, ErrorCode::kObjectNotInPrerequisiteState}) {
        if (response && response->result.has_error(code))
          permanent_errors[code].push_back(response->result.get_error());
      }
      // A minority may be paused, so its responses are awaited only briefly. A majority without a response may be
      // transferring a large record.
      const size_t pending_count = calls.get_pending_count();
      if (started_count < node_count_) continue;
      if (pending_count >= get_majority(node_count_)) {
        if (!response) detect_half_open_connections();
      } else if (pending_count == 0 || !response || idle_count >= get_majority(node_count_)) {
        break;
      }
    }
    for (const auto& [code, errors] : permanent_errors) {
      if (errors.size() >= get_majority(node_count_)) co_return errors.front();
    }
    if (idle_count == 0) co_await sleep_for(kRetryInterval);
    co_return LogBatch{.end_lsn = from_lsn};
  }

 private:
  // Adds the record of transaction to batch, unless none of its mutations passes the filter.
  Task<Status> read_large_transaction(LargeTransaction transaction, LogBatch& batch) {
    ReadTransactionSlice request{transaction, {transaction.start_lsn}, filter_, batch.end_term};
    if (!batch.catalog_changes.empty() && list_gained_maps) {
      for (const MapId map : list_gained_maps(batch.end_lsn, batch.catalog_changes)) {
        const auto ranges = std::ranges::equal_range(request.filter, map, {}, &MapRange::map);
        request.filter.insert(request.filter.erase(ranges.begin(), ranges.end()), {map});
      }
    }
    std::string mutations;
    while (!request.filter.empty() && request.cursor.offset < transaction.size_bytes) {
      SIDEDB_CO_ASSIGN(const TransactionSlice slice,
                       co_await call_with_hedging(request, kBatchTimeout, kSliceHedgeDelay));
      if (mutations.empty() && !slice.mutations.empty())
        mutations.reserve(transaction.size_bytes - request.cursor.offset);
      mutations += slice.mutations;
      request.cursor = slice.next_cursor;
    }
    if (!mutations.empty())
      batch.records.push_back({batch.end_lsn, std::move(mutations), transaction.unix_microseconds});
    co_return Ok{};
  }

  // Any log node may have all page servers as its readers.
  void refresh_batch_interval() {
    const Lsn version = cluster_.members.get_version();
    if (std::exchange(membership_version_, version) == version) return;
    batch_interval_ = compute_batch_interval(std::ssize(cluster_.list_nodes(Role::kPageServer)));
  }

  // The time in which a healthy node delivers a committed record. kHedgeDelay includes the least batch interval.
  Duration get_delivery_timeout() const { return kHedgeDelay + batch_interval_ - kMinimumBatchInterval; }

  void refresh_read_channels() {
    if (!read_channels_.refresh_configuration()) return;
    member_indexes_ = read_channels_.get_configuration().list_member_indexes();
    node_count_ = member_indexes_.size();
    current_index_ = home_index_ = reader_id_ % node_count_;
    sent_filter_versions_.clear();
  }

  // index may be from before the last refresh_read_channels().
  RpcChannel& get_read_channel(size_t index) { return read_channels_[member_indexes_[index % node_count_]]; }

  // Every acknowledged record is on one node of any majority. Commit positions would not do: they trail the
  // acknowledgments.
  Task<Result<Lsn>> try_read_latest_lsn(Duration timeout) {
    const LogPosition known_position = history_guard_.get_position();
    state_channels_.refresh_configuration();
    const LogConfiguration configuration = state_channels_.get_configuration();
    ConcurrentCalls<LogNodeState> calls(state_channels_, GetLogNodeState{}, timeout);
    LogIdentityHolder& identity = get_environment().log_identity;
    LogPosition flushed;
    LogPosition committed;
    Term term;
    std::vector<LogPosition> limits;  // of what each active node may have acknowledged
    const size_t majority = configuration.get_majority();
    // If votes have ended the term of the last record, only a primary can commit it. Further nodes may then show that
    // it was never acknowledged.
    while (limits.size() < majority || (committed < flushed && flushed.term < term)) {
      const Duration response_timeout = limits.size() < majority ? Duration(1h) : kHedgeDelay;
      const auto response = co_await calls.wait_for_response(response_timeout);
      if (!response) {
        if (limits.size() >= majority) break;
        co_return make_error(ErrorCode::kUnavailable, "only {} of {} log nodes are available", limits.size(),
                             configuration.count_voters());
      }
      if (!response->result || response->result->is_recovering) continue;
      identity.adopt_cluster_id(response->result->cluster_id);
      SIDEDB_CO_TRY(check_cluster_id(response->result->cluster_id, identity.get_identity().cluster_id));
      record_log_location(response->result->node_index, response->result->location_hash);
      state_channels_.learn_configuration(*response->result);
      if (response->result->configuration_number > configuration.number) {
        co_return make_error(ErrorCode::kUnavailable, "the log's membership has changed");
      }
      if (configuration.get_index_count() < response->result->incarnations.size()) {
        SIDEDB_CO_TRY(check_log_node_count(*response->result, configuration.get_index_count()));
      }
      if (!configuration.is_voter(response->node_index)) continue;
      limits.push_back(response->result->acknowledgment_limit.value_or(response->result->flushed));
      term = std::max(term, response->result->term);
      flushed = std::max(flushed, response->result->flushed);
      committed = std::max(committed, response->result->committed);
    }
    SIDEDB_CO_TRY(history_guard_.check_log_end(flushed, known_position));
    std::ranges::sort(limits);
    if (const LogPosition required = limits[majority - 1]; committed < required) {
      const WaitForCommit request{required, convert_to_milliseconds(timeout)};
      SIDEDB_CO_ASSIGN(committed, co_await call_with_hedging(request, timeout));
    }
    if (known_position.term && known_position.term != committed.term) {
      SIDEDB_CO_TRY(
          HistoryGuard::check_confirmation(co_await call_until_timeout(ConfirmPosition{known_position}, timeout)));
    }
    history_guard_.record_position(committed);
    identity.record_commit(committed.term, committed.lsn);
    co_return committed.lsn;
  }

  Task<Result<std::pair<Lsn, CatalogPointer>>> try_read_checkpoint(Duration timeout) {
    SIDEDB_CO_TRY(co_await learn_cluster_id(state_channels_, timeout));
    refresh_read_channels();
    ConcurrentCalls<LogCheckpoint> calls(read_channels_, ReadCheckpoint{}, timeout);
    Result<std::pair<Lsn, CatalogPointer>> earliest = make_error(ErrorCode::kUnavailable, "no log node is available");
    while (const auto response = co_await calls.wait_for_response(earliest ? kHedgeDelay : Duration(1h))) {
      if (response->result && (!earliest || response->result->position.lsn < earliest->first)) {
        earliest = std::pair(response->result->position.lsn, response->result->catalog);
      }
    }
    co_return earliest;
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call_until_timeout(Request request, Duration timeout) {
    return retry_until_timeout(timeout, [this, request = std::move(request)](Duration attempt_timeout) mutable {
      request.timeout_ms = convert_to_milliseconds(attempt_timeout);
      return call_with_hedging(request, attempt_timeout);
    });
  }

  // The first response that is successful or that no other node can change, or else the last error.
  template <typename Request>
  Task<Result<typename Request::Response>> call_with_hedging(Request request, Duration timeout,
                                                             Duration hedge_delay = kHedgeDelay) {
    SIDEDB_CO_TRY(co_await learn_cluster_id(state_channels_, timeout));
    refresh_read_channels();
    const size_t first_index = current_index_;
    ConcurrentCalls<typename Request::Response> calls;
    for (size_t started_count = 0;;) {
      if (started_count < node_count_) {
        const size_t index = (first_index + started_count++) % node_count_;
        calls.add_call(index, get_read_channel(index).call(request, timeout));
      }
      auto response = co_await calls.wait_for_response(started_count < node_count_ ? hedge_delay : timeout);
      if (!response) continue;
      if (response->result) current_index_ = response->node_index;
      if (response->result || response->result.has_error(ErrorCode::kObjectNotInPrerequisiteState) ||
          (started_count >= node_count_ && calls.get_pending_count() == 0)) {
        co_return std::move(response->result);
      }
    }
  }

  // A host that has restarted after a power loss resets a connection only when something is sent on it. The timeout is
  // long because a timeout would close a connection that is in the middle of a large record.
  void detect_half_open_connections() {
    for (const size_t index : member_indexes_) start_task(read_channels_[index].call(WaitForCommit{}, kBatchTimeout));
  }

  void request_batch(ConcurrentCalls<LogBatchResponse>& calls, size_t node_index, Lsn from_lsn) {
    ReadLogBatch request{
        .reader_id = reader_id_, .filter_version = filter_version_, .from_lsn = from_lsn, .position = position_};
    if (std::exchange(sent_filter_versions_[node_index], filter_version_) != filter_version_) request.filter = filter_;
    calls.add_call(node_index, get_read_channel(node_index).call(request, kBatchTimeout));
  }

  // Hedging does not notice a node that responds promptly but lags, so the other nodes are asked in turn for their
  // commit LSN. The reader moves to one that stays ahead of it. It returns to its home node once that has caught up,
  // which keeps the readers spread over the nodes.
  void probe_other_nodes(Lsn from_lsn) {
    const TimePoint now = get_monotonic_time();
    if (const auto response = probes_.take_response(); response && response->result) {
      if (response->node_index == home_index_ && response->result->lsn >= probe_lsn_) current_index_ = home_index_;
      alternative_ = {response->node_index, response->result->lsn, now + get_delivery_timeout()};
    }
    if (alternative_ && now >= alternative_->deadline) {
      if (from_lsn < alternative_->commit_lsn) current_index_ = alternative_->node_index;
      alternative_.reset();
    }
    if (node_count_ == 1 || now < next_probe_time_ || probes_.get_pending_count() > 0) return;
    next_probe_time_ = now + kBatchIntervalsPerProbe * batch_interval_;
    probe_lsn_ = from_lsn;
    const size_t index = (current_index_ + 1 + probe_count_++ % (node_count_ - 1)) % node_count_;
    probes_.add_call(index, get_read_channel(index).call(WaitForCommit{}, kHedgeDelay));
  }

  struct AlternativeNode {
    size_t node_index = 0;
    Lsn commit_lsn;
    TimePoint deadline;  // by which the current node must have delivered commit_lsn
  };

  const ClusterConfig& cluster_;
  CatalogPointer catalog_ = std::make_shared<Catalog>();  // the newest that was read
  LogNodeChannels state_channels_;
  LogNodeChannels read_channels_;
  std::vector<size_t> member_indexes_;  // of read_channels_; the other indexes refer to this list
  size_t node_count_;
  const uint64_t reader_id_;
  size_t home_index_;
  size_t current_index_;  // the node that is asked first
  LogPosition position_;  // the furthest that was returned or confirmed
  HistoryGuard history_guard_;
  std::vector<MapRange> filter_;
  uint64_t filter_version_ = 1;
  std::map<size_t, uint64_t> sent_filter_versions_;  // by node
  Lsn membership_version_ = Lsn::get_maximum();      // of batch_interval_
  Duration batch_interval_ = kMinimumBatchInterval;
  ConcurrentCalls<LogPosition> probes_;
  size_t probe_count_ = 0;
  Lsn probe_lsn_;  // the reader's position when the last probe was sent
  TimePoint next_probe_time_ = TimePoint::min();
  std::optional<AlternativeNode> alternative_;
};

}  // namespace

std::unique_ptr<LogReader> LogReader::create(const ClusterConfig& cluster) {
  return std::make_unique<ReplicatedLogReader>(cluster);
}

}  // namespace sidedb
