#include "page_server/log_binding.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kMismatchRetryInterval = 500ms;

// The files must have no version after lsn, so that the state at any later position equals the state at lsn.
void rewind_checkpoint(ServerCheckpoint& checkpoint, Term term, Lsn lsn) {
  const auto rewind_history = [lsn](Lsn& horizon, LsnSet& gaps) {
    horizon = std::min(horizon, lsn);
    gaps.remove_range({lsn, Lsn::get_maximum()});
  };
  checkpoint.catalog_position = lsn;
  checkpoint.catalog_history.begin_lsn = std::min(checkpoint.catalog_history.begin_lsn, lsn);
  rewind_history(checkpoint.history_horizon, checkpoint.history_gaps);
  for (StoredReplica& replica : checkpoint.replicas) {
    if (std::exchange(replica.metadata.rewound_term, term) != term) replica.metadata.rewound_lsn = {};
    replica.metadata.rewound_lsn = std::max(replica.metadata.rewound_lsn, replica.metadata.flushed_lsn);
    replica.metadata.flushed_lsn = std::min(replica.metadata.flushed_lsn, lsn);
    rewind_history(replica.metadata.history_horizon, replica.metadata.history_gaps);
  }
}

// Returns nullopt if the log nodes may just be unavailable.
Task<std::optional<RecoveryWait>> explain_failure(LogReader& log_reader, Error error, Lsn applied_lsn) {
  if (error.code == ErrorCode::kObjectNotInPrerequisiteState) co_return RecoveryWait{error.message};
  if (error.code != ErrorCode::kTimeout) co_return std::nullopt;
  const Result<Lsn> end_lsn = co_await log_reader.read_latest_lsn(kConfirmationTimeout);
  if (!end_lsn || *end_lsn >= applied_lsn) co_return std::nullopt;
  co_return RecoveryWait{fmt::format("it has applied LSN {}, but the log ends at LSN {}", applied_lsn, *end_lsn)};
}

}  // namespace

LogBinding::LogBinding(ReplicaStore& store, DataDirectory& directory, Executor& checkpoint_pool,
                       ClusterId stored_cluster_id)
    : store_(store), directory_(directory), checkpoint_pool_(checkpoint_pool), cluster_id_(stored_cluster_id) {
  update_position(store.get_applied_lsn());
}

// Every term starts with a catalog change, so the latest catalog has the term of the position.
void LogBinding::update_position(Lsn applied_lsn) {
  term_ = store_.get_catalog_history().get_latest_catalog()->term;
  lsn_ = std::max(store_.get_catalog_position(), applied_lsn);
}

Task<> LogBinding::wait_for_confirmation(LogReader& log_reader) {
  for (;;) {
    const Result<ClusterId> cluster_id = co_await log_reader.confirm_follower(get_state(), kConfirmationTimeout);
    while (is_discarding_) co_await sleep_for(kRetryInterval);  // until the restart
    if (cluster_id) {
      cluster_id_ = *cluster_id;
      break;
    }
    const std::optional<RecoveryWait> wait = co_await explain_failure(log_reader, cluster_id.get_error(), lsn_);
    if (wait && !wait_) spdlog::error("refusing all requests: {}", wait->reason);
    wait_ = wait;
    co_await sleep_for(wait ? kMismatchRetryInterval : kRetryInterval);
  }
  wait_.reset();
  // Nobody could renew a read lease so far.
  store_.get_retention().pause_collection(get_monotonic_time());
  is_confirmed_ = true;
}

Status LogBinding::check_sender(const LogIdentity& sender) const {
  if (!is_confirmed_) {
    return make_error(ErrorCode::kUnavailable, "the log nodes have not confirmed the data of page server {}",
                      store_.get_config().name);
  }
  SIDEDB_TRY(check_cluster_id(cluster_id_, sender.cluster_id));
  // In one history, a later term has greater LSNs. update_position() stores term_ first, so it is loaded last.
  const Lsn lsn = lsn_;
  const Term term = term_;
  if (sender.term <= term || sender.lsn > lsn) return Ok{};
  return make_error(ErrorCode::kUnavailable, "page server {} has applied LSN {} in term {}, but LSN {} is of term {}",
                    store_.get_config().name, lsn, term, sender.lsn, sender.term);
}

void LogBinding::add_to_status(NodeStatus& status) const {
  get_state().add_to_status(status);
  status.wait = wait_;
}

Status LogBinding::check_files_end_at(Lsn lsn) const {
  const auto make_refusal = [&](std::string_view subject, Lsn stored_lsn) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "page server {} has stored {} at LSN {}, after the end of the log at LSN {}",
                      store_.get_config().name, subject, stored_lsn, lsn);
  };
  const ServerViewPointer view = store_.get_view();
  if (view->catalog->lsn > lsn) return make_refusal("a catalog change", view->catalog->lsn);
  for (const ReplicaPointer& replica : view->replicas) {
    Lsn stored_lsn = replica->merged_lsn;
    for (const RunPointer& run : replica->contents.runs) {
      stored_lsn = std::max(stored_lsn, run->compute_maximum_visibility());
    }
    if (stored_lsn > lsn) return make_refusal("rows", stored_lsn);
  }
  return Ok{};
}

Task<Result<Ok>> LogBinding::discard_lost_commits(DiscardLostCommits request) {
  const FollowerState state = get_state();
  if (state.position <= request.position) co_return Ok{};
  // After the restart the server has only its checkpoint, which nothing else writes before the confirmation.
  if (!is_confirmed_) {
    SIDEDB_CO_TRY(check_files_end_at(request.position.lsn));
    if (request.is_dry_run) co_return Ok{};
    if (std::exchange(is_discarding_, true)) co_return make_error(ErrorCode::kUnavailable, "a request is in progress");
    ServerCheckpoint checkpoint = make_checkpoint(store_);
    checkpoint.cluster_id = state.cluster_id;
    rewind_checkpoint(checkpoint, state.position.term, request.position.lsn);
    const Result<uint64_t> written =
        co_await run_blocking(checkpoint_pool_, [&] { return write_checkpoint(directory_, checkpoint); });
    if (!written) spdlog::error("cannot write the checkpoint: {}", written.get_error());
  }
  get_environment().restart_node(fmt::format("discarding the commits after LSN {}", request.position.lsn));
  co_return make_error(ErrorCode::kUnavailable, "page server {} restarts", store_.get_config().name);
}

}  // namespace sidedb
