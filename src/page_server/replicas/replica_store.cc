#include "page_server/replicas/replica_store.h"

#include <spdlog/spdlog.h>

#include "page_server/persistence/data_directory.h"
#include "protocol/page_server_messages.h"

namespace sidedb {
namespace {

constexpr Duration kHistoryUpdateInterval = 100ms;
// Less than the default of minimum_history_ms.
constexpr Duration kLogContactTimeout = 3s;

}  // namespace

ReplicaStore::ReplicaStore(const NodeConfig& config, EventLoop& apply_loop, RecoveredState state)
    : config_(config),
      apply_loop_(apply_loop),
      recovered_position_(state.catalog_position),
      catalog_history_(std::move(state.catalog_history)),
      retention_(config.settings, state.history_horizon, get_monotonic_time(), std::move(state.history_gaps)) {
  replace_replicas(std::move(state.replicas));
  applied_.advance_to(compute_flushed_lsn());
}

ServerViewPointer ReplicaStore::get_view() const {
  const std::scoped_lock lock(view_mutex_);
  return view_;
}

Task<Status> ReplicaStore::wait_until_applied(Lsn lsn, Duration timeout) {
  if (co_await applied_.wait_until(lsn, timeout)) co_return Ok{};
  co_return make_behind_error(lsn);
}

Error ReplicaStore::make_behind_error(Lsn lsn) const {
  return make_error(ErrorCode::kReplicaBehind, "page server {} has applied LSN {}, not yet LSN {}", config_.name,
                    get_applied_lsn(), lsn);
}

void ReplicaStore::report_damaged_file(std::string file_name, std::string reason) {
  apply_loop_.post([this, file_name = std::move(file_name), reason = std::move(reason)] {
    const ServerViewPointer view = view_;
    if (view->catalog->find_open_load(parse_load_id(file_name)) && damaged_staged_files_.insert(file_name).second) {
      spdlog::warn("the staged file {} is damaged: {}", file_name, reason);
    }
    for (const ReplicaPointer& replica : view->replicas) {
      if (replica->state != ReplicaState::kComplete || !replica->find_segment(file_name)) continue;
      spdlog::warn("the replica of shard {} is damaged: {}", replica->shard, reason);
      Replica damaged = *replica;
      damaged.state = ReplicaState::kDamaged;
      damaged.damaged_file_name = file_name;
      replace_replica(std::move(damaged));
    }
  });
}

Error ReplicaStore::report_read_error(const Error& error) {
  if (error.code != ErrorCode::kDataCorrupted && error.code != ErrorCode::kIoError) return error;
  report_damaged_file(error.detail.substr(error.detail.rfind('/') + 1), error.message);
  Error refusal =
      make_error(ErrorCode::kWrongServer, "page server {} cannot read its replica: {}", config_.name, error);
  return error.code == ErrorCode::kDataCorrupted ? add_reason(std::move(refusal), kReplicaDamaged) : refusal;
}

Lsn ReplicaStore::compute_flushed_lsn() const {
  Lsn flushed_lsn = get_catalog_position();
  for (const ReplicaPointer& replica : view_->replicas) flushed_lsn = std::min(flushed_lsn, replica->flushed_lsn);
  return flushed_lsn;
}

void ReplicaStore::replace_replicas(std::vector<ReplicaPointer> replicas) {
  ServerViewPointer view =
      std::make_shared<ServerView>(ServerView{catalog_history_.get_latest_catalog(), std::move(replicas)});
  {
    const std::scoped_lock lock(view_mutex_);
    view_.swap(view);  // the previous view is destroyed outside the lock
  }
  retention_.set_holds(view_->catalog->holds);
  std::erase_if(damaged_staged_files_, [&](const std::string& file_name) {
    if (view_->catalog->find_open_load(parse_load_id(file_name))) return false;
    report_damaged_file(file_name, fmt::format("{} was damaged before its publish", file_name));
    return true;
  });
  for (Notifier* listener : listeners_) listener->notify();
}

void ReplicaStore::replace_replica(Replica replica) {
  std::vector<ReplicaPointer> replicas = view_->replicas;
  const auto found =
      std::ranges::find(replicas, replica.shard, [](const ReplicaPointer& other) { return other->shard; });
  SIDEDB_CHECK(found != replicas.end(), "shard {} has no replica", replica.shard);
  *found = std::make_shared<Replica>(std::move(replica));
  replace_replicas(std::move(replicas));
}

void ReplicaStore::advance_idle_replicas() {
  std::vector<ReplicaPointer> replicas = view_->replicas;
  for (ReplicaPointer& replica : replicas) {
    if (replica->has_unflushed_mutations() || replica->flushed_lsn >= get_applied_lsn()) continue;
    auto advanced = std::make_shared<Replica>(*replica);
    advanced->flushed_lsn = get_applied_lsn();
    replica = std::move(advanced);
  }
  if (replicas != view_->replicas) replace_replicas(std::move(replicas));
}

void ReplicaStore::reset_catalog(Lsn lsn, CatalogPointer catalog) {
  recovered_position_ = lsn;
  catalog_history_ = CatalogHistory(lsn, catalog);
}

bool ReplicaStore::has_log_contact() const { return get_monotonic_time() < log_contact_time_ + kLogContactTimeout; }

bool ReplicaStore::are_catalogs_collected(LsnRange positions) const {
  return retention_.is_range_collected(positions) && positions.end <= compute_flushed_lsn();
}

Task<> ReplicaStore::collect_history() {
  for (;;) {
    // A log without a majority may have lost its last commits, and a rewind needs the versions that they replaced.
    if (has_log_contact()) retention_.update_horizon(get_applied_lsn(), get_monotonic_time());
    history_horizon_ = retention_.get_horizon();
    const Lsn horizon = retention_.get_collection_horizon();
    // After such a loss and a restart, the flushed position may be the only one that the server can restore.
    catalog_history_.discard_before(std::min(horizon, compute_flushed_lsn()));
    catalog_history_.discard_files(
        [&](const CatalogHistoryFile& file) { return are_catalogs_collected(file.positions); });
    const auto is_expired = [&](const ReplicaPointer& replica) {
      return replica->drop_lsn && (retention_.is_range_collected(replica->get_dropped_lifetime(), replica->map) ||
                                   replica->expiration_time <= get_monotonic_time());
    };
    if (std::ranges::any_of(view_->replicas, is_expired)) {
      std::vector<ReplicaPointer> replicas = view_->replicas;
      std::erase_if(replicas, is_expired);
      replace_replicas(std::move(replicas));
    }
    co_await sleep_for(kHistoryUpdateInterval);
  }
}

}  // namespace sidedb
