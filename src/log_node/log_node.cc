#include "log_node/log_node.h"

#include <spdlog/spdlog.h>

#include "common/election_number.h"
#include "log_node/catalog_follower.h"
#include "log_node/configuration_exchange.h"
#include "log_node/disk_validator.h"
#include "log_node/log_continuation.h"
#include "log_node/log_scrubber.h"
#include "log_node/peer_synchronizer.h"
#include "log_node/standby_report_relay.h"
#include "log_node/subscription_table.h"
#include "protocol/recovery_messages.h"
#include "protocol/setting_messages.h"
#include "runtime/busy_polling.h"
#include "runtime/disk_stalls.h"

namespace sidedb {
namespace {

// Of extents, for one FetchEntries. They cover its range unless the log's writes are mostly padding.
constexpr int kMaximumFetchReads = 8;
// A live primary announces a commit well within this time.
constexpr Duration kCommitAnnouncementTimeout = 20ms;
constexpr Duration kRepairRetryInterval = 1s;
constexpr Duration kContinuationFlushTimeout = 30s;

// The calling loop serves the primary. Readers and peers that catch up have their own address and loops.
class LogNode : public Node {
 public:
  LogNode(const ClusterConfig& cluster, const NodeConfig& config)
      : cluster_(cluster),
        config_(config),
        directory_(config),
        store_(directory_, config.settings),
        acceptor_(directory_, store_, cluster, config),
        synchronizer_(cluster, acceptor_, store_),
        scanner_(store_),
        catalog_follower_(directory_, store_, scanner_, acceptor_),
        subscriptions_(store_, scanner_, config.settings) {}

  Task<Status> start_services() {
    SIDEDB_CO_TRY(co_await acceptor_.recover_state());
    validator_.emplace(cluster_, acceptor_);
    acceptor_.notify_gap = [this] { synchronizer_.request_poll(); };
    std::vector<EventLoop*> read_loops(std::max<uint64_t>(config_.settings.thread_count, 1));
    for (EventLoop*& loop : read_loops) loop = &get_environment().create_event_loop("log-read", Priority::kForeground);
    for (RpcServer* server : {&protocol_server_, &read_server_}) {
      server->set_sender_check([this](const LogIdentity& sender) { return acceptor_.check_sender(sender.cluster_id); });
    }
    add_protocol_handlers();
    add_read_handlers();
    SIDEDB_CO_TRY(protocol_server_.listen(config_.get_rpc_address()));
    SIDEDB_CO_TRY(read_server_.listen(config_.get_bulk_address(), read_loops));

    spawn(validator_->validate_disk());
    // Until a damaged log is repaired, its files may hold the only copy of the entries after the damage. If the
    // peers have them, the repair may use the space of those files.
    spawn(store_.run_maintenance(
        [this] { return acceptor_.get_state().is_intact || synchronizer_.are_peers_complete(); }));
    synchronizer_.start_polling();
    spawn(follow_announcements(cluster_, acceptor_));
    spawn_on(*read_loops.back(), [this] { return announce_log_nodes(cluster_, config_.name); });
    spawn(scrub_metadata());
    spawn_on(*read_loops.front(), [this] { return catalog_follower_.follow_log(); });
    spawn_on(*read_loops.back(), [this] { return scrub_log(store_, config_.settings); });
    co_return Ok{};
  }

 private:
  // The node has the contents of these files in memory, so their repair needs no peer.
  Task<> scrub_metadata() {
    for (;;) {
      const Duration interval =
          has_damaged_metadata_ ? kRepairRetryInterval : Duration(config_.settings.scrub_interval_ms * 1ms);
      co_await sleep_for(interval);
      if (directory_.has_lost_file()) co_return;
      Status status = co_await directory_.repair_mark();
      if (status) status = co_await store_.repair_checkpoint();
      if (status) status = co_await acceptor_.repair_record();
      has_damaged_metadata_ = !status;
    }
  }

  void add_protocol_handlers() {
    RpcServer& server = protocol_server_;
    server.add_handler<GetNodeStatus>([this](GetNodeStatus) { return get_status(); });
    server.add_handler<GetLogNodeState>([this](GetLogNodeState) { return get_state(); });
    server.add_handler<AcceptDataLoss>([this](AcceptDataLoss) { return accept_data_loss(); });
    server.add_handler<SuspendVoting>([this](SuspendVoting request) { return suspend_voting(request); });
    server.add_handler<ContinueLog>([this](auto request) { return continue_log(std::move(request)); });
    server.add_handler<AnnounceIncarnation>([this](auto request) { return acceptor_.handle_announcement(request); });
    server.add_handler<RequestVote>([this](auto request) { return acceptor_.handle_vote(request); });
    server.add_handler<AppendEntries>([this](AppendEntries request) {
      if (request.entries.empty()) confirmation_hint_.record_event(get_monotonic_time());
      return acceptor_.handle_append(std::move(request));
    });
    server.add_handler<SendHeartbeat>([this](SendHeartbeat request, DisconnectCheck is_disconnected) {
      return acceptor_.handle_heartbeat(std::move(request), std::move(is_disconnected));
    });
    server.add_handler<ReleaseLease>([this](auto request) { return acceptor_.handle_release(std::move(request)); });
    server.add_handler<ReportStandbyHealth>(
        [this](auto report) { return report_relay_.store_report(std::move(report)); });
    server.add_handler<ListStandbyReports>([this](ListStandbyReports) { return report_relay_.list_reports(); });
  }

  void add_read_handlers() {
    RpcServer& server = read_server_;
    server.add_handler<FetchEntries>([this](auto request) { return fetch_entries(std::move(request)); });
    server.add_handler<WaitForCommit>([this](auto request) { return serve_reader(wait_for_commit(request)); });
    server.add_handler<ConfirmPosition>([this](auto request) { return serve_reader(confirm_position(request)); });
    server.add_handler<ReadCheckpoint>([this](ReadCheckpoint) { return serve_reader(read_checkpoint()); });
    server.add_handler<ReadCatalog>(
        [this](auto request) { return serve_reader(catalog_follower_.read_catalog(request)); });
    server.add_handler<ReadLabels>(
        [this](auto request) { return serve_reader(catalog_follower_.read_labels(std::move(request))); });
    server.add_handler<FindLsnAtTime>(
        [this](auto request) { return serve_reader(catalog_follower_.find_lsn_at_time(request)); });
    server.add_handler<ReadMembers>(
        [this](auto request) { return serve_reader(catalog_follower_.read_members(request)); });
    server.add_handler<ReadSettingOverrides>(
        [this](auto) { return serve_reader(catalog_follower_.read_setting_overrides()); });
    server.add_handler<ReadStoredMembers>([this](ReadStoredMembers) { return read_stored_members(); });
    server.add_handler<ReadStoredCatalog>([this](auto request) { return read_stored_catalog(request.lsn); });
    server.add_handler<SummarizeStoredLog>([this](SummarizeStoredLog) { return summarize_stored_log(); });
    server.add_handler<WaitForMembers>(
        [this](auto request) { return serve_reader(catalog_follower_.wait_for_members(request)); });
    server.add_handler<SummarizePlacement>(
        [this](auto request) { return serve_reader(catalog_follower_.summarize_placement(std::move(request))); });
    server.add_handler<ReadLogBatch>(
        [this](auto request) { return serve_reader(subscriptions_.read_batch(std::move(request))); });
    server.add_handler<ReadTransactionSlice>(
        [this](auto request) { return serve_reader(subscriptions_.read_slice(std::move(request))); });
  }

  template <typename Response>
  Task<Result<Response>> serve_reader(Task<Result<Response>> handler) const {
    if (acceptor_.is_recovering()) co_return make_error(ErrorCode::kUnavailable, "{} is recovering", config_.name);
    co_return co_await handler;
  }

  Task<Result<LogNodeState>> get_state() const { co_return acceptor_.get_state(); }
  Task<Result<LogCheckpoint>> read_checkpoint() {
    const LogCheckpoint checkpoint = catalog_follower_.get_first_readable_checkpoint();
    co_return LogCheckpoint{checkpoint.position, omit_labels(checkpoint.catalog)};
  }

  Task<Result<CatalogPointer>> read_stored_catalog(Lsn lsn) {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await catalog_follower_.read_stored_catalog(lsn));
    co_return omit_labels(catalog);
  }

  Task<Result<Members>> read_stored_members() {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await read_stored_catalog(store_.get_positions().flushed.lsn));
    co_return *catalog->members;
  }

  Task<Result<StoredLogSummary>> summarize_stored_log() const {
    co_return StoredLogSummary{store_.get_positions().start.lsn, store_.list_term_ends()};
  }

  Task<Result<Term>> suspend_voting(SuspendVoting request) {
    acceptor_.suspend_voting(request.duration_ms * 1ms);
    co_return acceptor_.get_state().term;
  }

  Task<Result<Ok>> continue_log(ContinueLog request) {
    // An active log may have grown, and its checkpoint may have passed request.expected_end.
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog,
                     co_await catalog_follower_.read_stored_catalog(store_.get_positions().boundary.lsn));
    SIDEDB_CO_TRY(co_await acceptor_.skip_forgotten_terms(request.latest_term));
    const Term term = acceptor_.get_state().skipped_term;
    if (request.catalog && request.discards_commits) {
      co_return co_await store_.restart_with_checkpoint(
          *make_log_continuation(request, *catalog, term).checkpoint,
          fmt::format("an operator has accepted the loss of the commits after LSN {}", request.position.lsn));
    }
    if (store_.get_positions().boundary != request.expected_end) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "the log of {} no longer ends at LSN {}; run the command again", config_.name,
                           request.expected_end.lsn);
    }
    const bool is_applied = co_await acceptor_.apply_fetched_entries(make_log_continuation(request, *catalog, term));
    const bool is_flushed = co_await store_.wait_for_flush(kContinuationFlushTimeout);
    if (!is_applied || !is_flushed) {
      co_return make_error(ErrorCode::kUnavailable, "{} cannot write its log at LSN {}", config_.name,
                           request.position.lsn);
    }
    spdlog::warn("an operator has accepted the loss of the commits after LSN {}", request.position.lsn);
    co_return Ok{};
  }

  Task<Result<Ok>> accept_data_loss() {
    validator_->accept_data_loss();
    co_return Ok{};
  }

  Task<Result<NodeStatus>> get_status() const {
    const LogNodeState state = acceptor_.get_state();
    // While this node is damaged, no second one may lose data.
    NodeStatus status{.is_recovering = state.is_recovering || state.has_damaged_entry || has_damaged_metadata_,
                      .wait = state.is_recovering ? validator_->get_wait() : synchronizer_.describe_repair_wait()};
    status.metrics = {{"cluster_id", state.cluster_id.value},
                      {"term", get_election_number(state.term)},
                      {"configuration_number", state.configuration_number},
                      {"commit_lsn", state.committed.lsn.value},
                      {"flush_lsn", state.flushed.lsn.value},
                      {"start_lsn", store_.get_positions().start.lsn.value},
                      {"disk_bytes", directory_.get_disk_bytes()}};
    add_disk_stall(status);
    co_return status;
  }

  Task<Result<FetchedEntries>> fetch_entries(FetchEntries request) {
    SIDEDB_CO_TRY(acceptor_.check_sender(request.cluster_id));
    const Semaphore::Permit permit = co_await fetch_mutex_.acquire();
    const LogPositions positions = store_.get_positions();
    FetchedEntries fetched{positions.boundary, positions.committed};
    if (!request.from_lsn) request.from_lsn = store_.get_history().find_common_lsn(request.term_ends);
    if (!request.from_lsn) {
      fetched.checkpoint = store_.get_checkpoint();
      co_return fetched;
    }
    Lsn lsn = *request.from_lsn;
    const Lsn end_lsn(lsn.value + FetchEntries::kRangeBytes);
    for (int read_count = 0; read_count < kMaximumFetchReads && lsn < end_lsn; ++read_count) {
      const Result<LogEntries> entries = co_await store_.read_entries(lsn, end_lsn.value - lsn.value);
      // The caller may need the entries before a damaged one, if the other peer has those after it.
      if (!entries && read_count == 0) co_return entries.get_error();
      if (!entries || entries->empty()) break;
      for (const LogEntryPointer& entry : *entries) {
        if (entry->start_lsn < end_lsn) fetched.entries.push_back(entry);
      }
      lsn = entries->back()->get_end().lsn;
    }
    fetched.is_range_complete = lsn >= end_lsn;
    co_return fetched;
  }

  Task<Result<Ok>> confirm_position(ConfirmPosition request) {
    // A position of another history may have a term that this log never reaches.
    SIDEDB_CO_TRY(store_.has_committed(request.position));
    SIDEDB_CO_TRY(co_await wait_for_commit({request.position, request.timeout_ms}));
    SIDEDB_CO_TRY(store_.has_committed(request.position));
    co_return Ok{};
  }

  Task<Result<LogPosition>> wait_for_commit(WaitForCommit request) {
    const TimePoint deadline = get_monotonic_time() + request.timeout_ms * 1ms;
    for (;;) {
      const LogPosition committed = store_.get_positions().committed;
      if (committed >= request.position) co_return committed;
      if (get_monotonic_time() >= deadline) {
        co_return make_error(ErrorCode::kTimeout, "LSN {} of term {} is not committed; {} has committed LSN {}",
                             request.position.lsn, request.position.term, config_.name, committed.lsn);
      }
      if (!co_await store_.get_commit_watermark().wait_until(Lsn(committed.lsn.value + 1),
                                                             kCommitAnnouncementTimeout)) {
        synchronizer_.request_poll();
      }
    }
  }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  LogDirectory directory_;
  LogStore store_;
  Acceptor acceptor_;
  std::optional<DiskValidator> validator_;
  PeerSynchronizer synchronizer_;
  RecordScanner scanner_;
  CatalogFollower catalog_follower_;
  SubscriptionTable subscriptions_;
  StandbyReportRelay report_relay_;
  // Responses leave in the order of their requests, and commits share the disk with one read for peers at a time.
  Semaphore fetch_mutex_{1};
  FrequentEventHint confirmation_hint_;
  bool has_damaged_metadata_ = false;  // its repair has failed, as on a full disk
  RpcServer protocol_server_;
  RpcServer read_server_;
};

Task<Result<std::unique_ptr<Node>>> start_on_current_loop(const ClusterConfig& cluster, const NodeConfig& config) {
  auto node = std::make_unique<LogNode>(cluster, config);
  SIDEDB_CO_TRY(co_await node->start_services());
  co_return std::unique_ptr<Node>(std::move(node));
}

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_log_node(const ClusterConfig& cluster, const NodeConfig& config) {
  EventLoop& loop = get_environment().create_event_loop("log-append", Priority::kInteractive);
  co_return co_await run_on_loop(loop, [&] { return start_on_current_loop(cluster, config); });
}

}  // namespace sidedb
