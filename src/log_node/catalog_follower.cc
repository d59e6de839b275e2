#include "log_node/catalog_follower.h"

namespace sidedb {
namespace {

// A busy log is applied in batches of this duration.
constexpr Duration kApplyInterval = 5ms;
constexpr Duration kIdleInterval = 200ms;

}  // namespace

Task<> CatalogFollower::follow_log() {
  LsnWatermark& commit_watermark = store_.get_commit_watermark();
  for (;;) {
    Status status = co_await apply_next_records();
    if (status) status = co_await advance_checkpoint();
    if (!status) {
      // A full disk, a damaged entry or a checkpoint from a peer.
      co_await sleep_for(kIdleInterval);
    } else if (applied_watermark_.get_lsn().value + kMaximumLogEntryBytes < commit_watermark.get_lsn().value) {
      co_await yield_to_loop();
    } else {
      co_await sleep_for(kApplyInterval);
      co_await commit_watermark.wait_until(Lsn(applied_watermark_.get_lsn().value + 1), kIdleInterval);
    }
  }
}

Task<Status> CatalogFollower::apply_next_records() {
  if (const LogCheckpoint checkpoint = store_.get_checkpoint();
      checkpoint.position.lsn > applied_watermark_.get_lsn()) {
    publish_catalog(checkpoint.catalog, checkpoint.position.lsn);
  }
  CatalogPointer catalog = catalog_;
  const auto apply_record = [&](Lsn lsn, std::string_view catalog_changes) -> Status {
    SIDEDB_ASSIGN(changes_[lsn], parse_catalog_changes(catalog_changes));
    SIDEDB_ASSIGN(catalog, catalog->apply(changes_[lsn], lsn));
    return Ok{};
  };
  const auto visit_record = [&](Lsn lsn, const LogRecord& record) {
    if (record.catalog_changes.empty()) return true;
    const Status applied = apply_record(lsn, record.catalog_changes);
    if (!applied) {
      get_environment().terminate_node(
          fmt::format("the committed record at LSN {} does not apply to the catalog: {}", lsn, applied.get_error()));
    }
    return applied.is_ok();
  };
  SIDEDB_CO_ASSIGN(const Lsn applied_lsn, co_await scanner_.scan_records(applied_watermark_.get_lsn(), visit_record));
  publish_catalog(std::move(catalog), applied_lsn);
  co_return Ok{};
}

Task<Status> CatalogFollower::advance_checkpoint() {
  const std::optional<LogPosition> position =
      store_.find_checkpoint_position(std::min(acceptor_.get_truncation_lsn(), applied_watermark_.get_lsn()));
  if (!position) co_return Ok{};
  LogCheckpoint checkpoint = store_.get_checkpoint();
  changes_.erase(changes_.begin(), changes_.upper_bound(checkpoint.position.lsn));
  for (const auto& [lsn, changes] : changes_) {
    if (lsn > position->lsn) break;
    SIDEDB_CO_ASSIGN(checkpoint.catalog, checkpoint.catalog->apply(changes, lsn));
  }
  checkpoint.position = *position;
  co_return co_await store_.install_checkpoint(std::move(checkpoint));
}

void CatalogFollower::publish_catalog(CatalogPointer catalog, Lsn applied_lsn) {
  {
    const std::scoped_lock lock(mutex_);
    catalog_.swap(catalog);
  }
  applied_watermark_.advance_to(applied_lsn);
}

Task<Result<CatalogPointer>> CatalogFollower::wait_for_catalog(Lsn minimum_lsn, Duration timeout) {
  if (!co_await applied_watermark_.wait_until(minimum_lsn, timeout)) {
    co_return make_error(ErrorCode::kTimeout, "the log node's catalog is at LSN {}, before minimum_lsn {}",
                         applied_watermark_.get_lsn(), minimum_lsn);
  }
  const std::scoped_lock lock(mutex_);
  co_return catalog_;
}

}  // namespace sidedb
