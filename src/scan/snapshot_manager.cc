#include "scan/snapshot_manager.h"

#include <absl/strings/numbers.h>

#include "catalog/access_change.h"
#include "catalog/databases.h"
#include "catalog/load_holds.h"
#include "runtime/wall_clock.h"
#include "scan/load_snapshots.h"
#include "types/unix_time.h"

namespace sidedb {
namespace {

constexpr Duration kLsnPollInterval = 20ms;

}  // namespace

Task<Result<SnapshotPointer>> SnapshotManager::acquire_snapshot() {
  SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await pin_position_and_update_access());
  TransactionProperties& transaction = context_.transaction;
  transaction.snapshot_object_id = snapshot->get_catalog().last_object_id;
  if (has_transaction_snapshot(transaction.isolation_level)) transaction_snapshot_ = snapshot;
  transaction_label_ = get_setting(kSnapshotLoadSetting);
  co_return snapshot;
}

bool SnapshotManager::reads_latest_position() const {
  return !transaction_snapshot_ && get_setting(kSnapshotSetting) == "0" && get_setting(kSnapshotTimeSetting).empty() &&
         get_setting(kSnapshotLoadSetting).empty();
}

std::string SnapshotManager::get_setting(std::string_view name) const {
  return std::string(context_.connection.get_settings().get_setting(name)->value);
}

Task<Result<Lsn>> SnapshotManager::resolve_selected_lsn() {
  held_tables_.clear();
  Lsn lsn;
  std::ignore = absl::SimpleAtoi(get_setting(kSnapshotSetting), &lsn.value);
  const std::string time = get_setting(kSnapshotTimeSetting);
  const std::string label = get_setting(kSnapshotLoadSetting);
  if ((lsn ? 1 : 0) + (time.empty() ? 0 : 1) + (label.empty() ? 0 : 1) > 1) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "only one of {}, {} and {} can be set", kSnapshotSetting,
                         kSnapshotTimeSetting, kSnapshotLoadSetting);
  }
  if (!time.empty()) co_return co_await resolve_time(time);
  if (label.empty()) co_return lsn;
  // The transaction's lease outlasts the load's hold.
  if (transaction_snapshot_ && transaction_label_ == label) co_return transaction_snapshot_->get_lsn();
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog,
                   co_await context_.run_interruptibly(context_.services.load_driver.read_latest_catalog()));
  SIDEDB_CO_ASSIGN(const RetentionHold* hold, get_load_hold(*catalog, label));
  held_tables_ = hold->definition.tables;
  co_return hold->lsn;
}

Task<Result<Lsn>> SnapshotManager::resolve_time(std::string text) {
  SIDEDB_CO_ASSIGN(const int64_t time,
                   parse_unix_microseconds(text, context_.connection.get_settings().get_time_zone()));
  if (resolved_time_ && resolved_time_->first == time) co_return resolved_time_->second;
  if (time > get_unix_microseconds()) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "{} \"{}\" is in the future", kSnapshotTimeSetting, text);
  }
  SIDEDB_CO_ASSIGN(const LsnBounds bounds,
                   co_await context_.run_interruptibly(context_.services.snapshots.find_lsn_at_time(time)));
  const Lsn lsn = bounds.is_between_records ? bounds.upper : bounds.lower;
  if (!lsn)
    co_return make_error(ErrorCode::kSnapshotTooOld, "the log has no position for {} \"{}\"", kSnapshotTimeSetting,
                         text);
  if (lsn < bounds.upper) {
    Error error = make_error(ErrorCode::kInvalidParameterValue,
                             "it is not known which of the commits between LSN {} and LSN {} precede {} \"{}\"", lsn,
                             bounds.upper, kSnapshotTimeSetting, text);
    error.hint = "Name a whole second, or set sidedb.snapshot_lsn.";
    co_return error;
  }
  resolved_time_ = {time, lsn};
  co_return lsn;
}

Task<Result<SnapshotPointer>> SnapshotManager::pin_position_and_update_access() {
  const bool is_latest = reads_latest_position();
  SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await pin_position());
  SIDEDB_CO_TRY(co_await update_access_for_position(*snapshot, is_latest));
  co_return snapshot;
}

Task<Status> SnapshotManager::update_access_for_position(const TableSource& snapshot, bool is_latest) {
  if (is_latest || context_.get_authorization().is_administrator()) {
    update_access(snapshot.get_catalog().access);
    co_return Ok{};
  }
  SIDEDB_CO_ASSIGN(const CatalogPointer newest,
                   co_await context_.run_interruptibly(context_.services.load_driver.read_latest_catalog()));
  update_access(restore_dropped_access(newest->access, *snapshot.get_catalog().access, snapshot.get_lsn()));
  context_.get_authorization().set_earlier_access(snapshot.get_catalog().access);
  co_return Ok{};
}

void SnapshotManager::release_position() {
  transaction_snapshot_.reset();
  context_.get_authorization().set_earlier_access(nullptr);
}

Task<Result<SnapshotPointer>> SnapshotManager::pin_position() {
  if (!database_) {
    database_ =
        find_database_id(context_.get_authorization().get_access(), context_.connection.get_startup_request().database);
  }
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await resolve_selected_lsn());
  if (transaction_snapshot_) {
    if (!lsn || lsn == transaction_snapshot_->get_lsn()) co_return transaction_snapshot_;
    co_return make_error(ErrorCode::kActiveSqlTransaction,
                         "{} cannot change after the first query of a REPEATABLE READ transaction", kSnapshotSetting);
  }
  SIDEDB_CO_ASSIGN(Lsn latest_lsn, co_await context_.run_interruptibly(context_.services.snapshots.read_latest_lsn()));
  while (latest_lsn < lsn) {
    co_await sleep_for(kLsnPollInterval);
    SIDEDB_CO_ASSIGN(latest_lsn, co_await context_.run_interruptibly(context_.services.snapshots.read_latest_lsn()));
  }
  SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot,
                   co_await context_.run_interruptibly(context_.services.snapshots.pin_snapshot(
                       lsn ? lsn : latest_lsn, /*is_recent=*/!lsn, database_)));
  if (!held_tables_.empty()) co_return create_unindexed_snapshot(snapshot, held_tables_);
  co_return snapshot;
}

void SnapshotManager::update_access(AccessPointer access) {
  context_.access = std::move(access);
  context_.connection.get_settings().update_access(context_.access);
  context_.get_authorization().set_earlier_access(nullptr);
}

Task<Status> SnapshotManager::refresh_access() {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog,
                   co_await context_.run_interruptibly(context_.services.load_driver.read_latest_catalog()));
  update_access(catalog->access);
  co_return Ok{};
}

}  // namespace sidedb
