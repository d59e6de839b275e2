#include "page_server/replicas/log_binding.h"

#include <spdlog/spdlog.h>

#include "common/election_number.h"
#include "page_server/persistence/checkpoint_rewind.h"
#include "runtime/disk_stalls.h"

namespace sidedb {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kMismatchRetryInterval = 500ms;
// Lets the response to a request leave before the restart that the request causes.
constexpr Duration kRestartDelay = 100ms;

// This file outlives the command that forced a rewind, whose replicas look exact afterwards.
std::string get_forced_lsn_path(const ReplicaStore& store) { return store.get_config().data_directory + "/forced-lsn"; }

// Blocks. Zero if the file is missing or damaged.
Lsn read_forced_lsn(FileSystem& file_system, const std::string& path) {
  const Result<std::string> payload = read_metadata_file(file_system, path, kPageServerFormatVersion);
  if (!payload) return {};
  const Result<Lsn> lsn = deserialize<Lsn>(*payload);
  return lsn ? *lsn : Lsn();
}

std::optional<RecoveryWait> explain_shorter_log(Lsn applied_lsn, Lsn end_lsn) {
  if (end_lsn >= applied_lsn) return std::nullopt;
  return RecoveryWait{fmt::format("it has applied LSN {}, but the log ends at LSN {}", applied_lsn, end_lsn)};
}

// Returns nullopt if the log nodes may just be unavailable.
Task<std::optional<RecoveryWait>> explain_failure(LogReader& log_reader, Error error, Lsn applied_lsn) {
  if (error.code == ErrorCode::kObjectNotInPrerequisiteState) co_return RecoveryWait{error.message};
  if (error.code != ErrorCode::kTimeout) co_return std::nullopt;
  const Result<Lsn> end_lsn = co_await log_reader.read_latest_lsn(kConfirmationTimeout);
  if (!end_lsn) co_return std::nullopt;
  co_return explain_shorter_log(applied_lsn, *end_lsn);
}

Task<> restart_after_response(std::string reason) {
  co_await sleep_for(kRestartDelay);
  get_environment().restart_node(reason);
}

}  // namespace

LogBinding::LogBinding(ReplicaStore& store, DataDirectory& directory, CatalogFiles& catalog_files,
                       Executor& checkpoint_pool, ClusterId stored_cluster_id)
    : store_(store),
      directory_(directory),
      catalog_files_(catalog_files),
      checkpoint_pool_(checkpoint_pool),
      cluster_id_(stored_cluster_id) {
  for (const LogPosition end : store.get_catalog_history().list_term_ends()) earlier_terms_[end.term] = end.lsn;
  update_position(store.get_applied_lsn());
}

// Every term starts with a catalog change, so the latest catalog has the term of the position.
void LogBinding::update_position(Lsn applied_lsn) {
  if (const Term term = store_.get_catalog_history().get_latest_catalog()->term; term != term_.load()) {
    const std::scoped_lock lock(terms_mutex_);
    earlier_terms_[term_] = lsn_;
    term_ = term;
  }
  lsn_ = std::max(store_.get_catalog_position(), applied_lsn);
}

bool LogBinding::is_earlier_term_known(const LogIdentity& sender) const {
  const std::scoped_lock lock(terms_mutex_);
  const auto next = earlier_terms_.upper_bound(sender.term);
  if (next == earlier_terms_.begin()) return false;
  const auto [term, end_lsn] = *std::prev(next);
  // An accepted loss that moves the log forward begins a term without any record.
  return sender.term == term || (sender.lsn == end_lsn && get_election_number(sender.term) > get_election_number(term));
}

Task<bool> LogBinding::check_log_end(LogReader& log_reader, Duration timeout) {
  const Lsn applied_lsn = lsn_;  // before the request, because both positions advance
  const Result<Lsn> end_lsn = co_await log_reader.read_latest_lsn(timeout);
  wait_ = end_lsn ? explain_shorter_log(applied_lsn, *end_lsn) : std::nullopt;
  co_return end_lsn && !wait_;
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
  // A restored log elects terms that are lower than those of the history that it has abandoned.
  if (sender.term && sender.term < term && !is_earlier_term_known(sender)) {
    return make_error(ErrorCode::kUnavailable, "page server {} has applied term {}, but does not know term {}",
                      store_.get_config().name, term, sender.term);
  }
  if (sender.term <= term || sender.lsn > lsn) return Ok{};
  return make_error(ErrorCode::kUnavailable, "page server {} has applied LSN {} in term {}, but LSN {} is of term {}",
                    store_.get_config().name, lsn, term, sender.lsn, sender.term);
}

void LogBinding::add_to_status(NodeStatus& status) const {
  get_state().add_to_status(status);
  status.wait = wait_;
  if (wait_) status.is_recovering = true;
  add_disk_stall(status);
}

Task<Result<StoredDataSummary>> LogBinding::summarize_stored_data(SummarizeStoredData /*request*/) {
  const Lsn forced_lsn = co_await run_blocking(
      checkpoint_pool_, [&] { return read_forced_lsn(directory_.get_file_system(), get_forced_lsn_path(store_)); });
  if (is_discarding_) co_return make_restart_error();
  StoredDataSummary summary{store_.get_catalog_history().list_term_ends(), summarize_replicas(*store_.get_view()),
                            forced_lsn};
  summary.term_ends.push_back(get_state().position);
  co_return summary;
}

Task<Result<CatalogPointer>> LogBinding::read_stored_catalog(ReadStoredCatalog request) {
  SIDEDB_CO_ASSIGN(const CatalogUpdate update, co_await catalog_files_.read_update(Lsn(), request.lsn));
  co_return update.apply_to(store_.get_catalog_history().get_latest_catalog());
}

Error LogBinding::make_restart_error() const {
  return make_error(ErrorCode::kUnavailable, "page server {} is being rewound", store_.get_config().name);
}

Status LogBinding::stop_applying_log() const {
  if (!is_confirmed_) return Ok{};
  get_environment().restart_node("an operator is accepting a loss of commits");
  return make_restart_error();
}

Task<Result<Ok>> LogBinding::discard_lost_commits(DiscardLostCommits request) {
  // After the restart the server has only its checkpoint, which nothing else writes before the confirmation.
  SIDEDB_CO_TRY(stop_applying_log());
  if (std::exchange(is_discarding_, true)) co_return make_restart_error();
  // The rewound checkpoint keeps only the catalogs in files. A failure here costs the holds, but not the recovery.
  const CatalogHistory& history = store_.get_catalog_history();
  const LsnRange positions{history.get_begin_lsn(), std::min(request.position.lsn, store_.get_catalog_position())};
  if (!request.catalog->holds.empty() && !positions.is_empty()) {
    const Status status = co_await catalog_files_.write_part({positions, history.make_stored_history(positions.end)});
    if (!status) spdlog::warn("cannot keep the catalogs of held positions: {}", status.get_error());
  }
  ServerCheckpoint checkpoint = make_checkpoint(store_);
  checkpoint.cluster_id = cluster_id_;
  const ServerViewPointer view = store_.get_view();
  const Status status = co_await run_blocking(checkpoint_pool_, [&]() -> Status {
    SIDEDB_ASSIGN(const ServerCheckpoint rewound, rewind_checkpoint(directory_, *view, std::move(checkpoint), request));
    if (request.is_inexact) {
      SIDEDB_TRY(write_metadata_file(directory_.get_file_system(), get_forced_lsn_path(store_),
                                     kPageServerFormatVersion, serialize(request.position.lsn)));
    }
    SIDEDB_TRY(write_checkpoint(directory_, rewound));
    return Ok{};
  });
  // After an error too, because the checkpoint may have been replaced.
  spawn(restart_after_response(fmt::format("discarding the commits after LSN {}", request.position.lsn)));
  co_return status;
}

}  // namespace sidedb
