// The methods of Session that read, lock and write rows.
#include "catalog/log_record.h"
#include "primary/session.h"
#include "runtime/detachable_section.h"

namespace sidedb {

Task<Result<RowPointer>> Session::read_row(MapId map, std::string_view key) {
  return read_row_at(map, key, snapshot_, reads_.get(), find_entered_views());
}

Task<Result<RowBatch>> Session::read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) {
  return read_range_at(map, std::move(range), direction, row_limit, snapshot_, reads_.get(), find_entered_views());
}

Task<Result<RowBatch>> Session::read_range_columns(MapId map, KeyRange range, Direction direction, size_t row_limit,
                                                   std::span<const ColumnId> columns) {
  return read_range_at(map, std::move(range), direction, row_limit, snapshot_, reads_.get(), find_entered_views(),
                       columns);
}

Task<Result<std::vector<RowBatch>>> Session::read_ranges(MapId map, std::span<const KeyRange> ranges,
                                                         Direction direction, size_t row_limit) {
  SIDEDB_CO_ASSIGN(MapState* const state, find_map_for_read(map, snapshot_));
  SIDEDB_CO_ASSIGN(std::vector<RowBatch> batches,
                   co_await loop_.ranges.read_ranges(transaction_, *state, ranges, direction, row_limit, snapshot_,
                                                     find_entered_views()));
  if (!reads_) co_return batches;
  for (size_t i = 0; i < ranges.size(); ++i)
    reads_->add_range(*state, batches[i].get_covered_range(ranges[i], direction));
  SIDEDB_CO_TRY(reserve_transaction_memory());
  co_return batches;
}

Task<Result<RowPointer>> Session::read_latest_row(MapId map, std::string_view key) {
  return read_row_at(map, key, owner_.retain_history_from(shared_.sequencer.get_visible_lsn()), nullptr, nullptr);
}

Task<Result<RowBatch>> Session::read_latest_range(MapId map, KeyRange range, size_t row_limit, Lsn& lsn) {
  if (!lsn) lsn = owner_.retain_history_from(shared_.sequencer.get_visible_lsn());
  return read_range_at(map, std::move(range), Direction::kForward, row_limit, lsn, nullptr, nullptr);
}

Task<Result<std::vector<RowBatch>>> Session::read_latest_ranges(MapId map, std::span<const KeyRange> ranges,
                                                                size_t row_limit) {
  const Lsn lsn = owner_.retain_history_from(shared_.sequencer.get_visible_lsn());
  SIDEDB_CO_ASSIGN(MapState* const state, find_map_for_read(map, lsn));
  co_return co_await loop_.ranges.read_ranges(transaction_, *state, ranges, Direction::kForward, row_limit, lsn);
}

bool Session::has_written(MapId map) const {
  return transaction_.writes && transaction_.writes->find_map_writes(map) != nullptr;
}

Result<MapState*> Session::find_map_for_read(MapId id, Lsn lsn) {
  SIDEDB_CHECK(lsn);
  SIDEDB_TRY(owner_.check_interrupt());
  SIDEDB_ASSIGN(MapState* const map, catalog_.find_map(id));
  if (has_transaction_snapshot(isolation_level_) && lsn < map->get_first_complete_lsn()) {
    return add_reason(make_error(ErrorCode::kSerializationFailure, "could not serialize access due to concurrent {}",
                                 map->is_index() ? "CREATE INDEX" : "ALTER TABLE or TRUNCATE"),
                      kOwnRestriction);
  }
  return map;
}

Task<Result<RowPointer>> Session::read_row_at(MapId map, std::string_view key, Lsn lsn, ReadSet* reads,
                                              const StatementViews* views) {
  SIDEDB_CO_ASSIGN(MapState* const state, find_map_for_read(map, lsn));
  if (const RecentVersion* write = transaction_.find_write(map, key)) {
    if (const RowPointer* row = views ? views->find_visible_write(map, key, write->row) : &write->row) co_return *row;
  }
  if (reads) {
    reads->add_key(*state, key);
    SIDEDB_CO_TRY(reserve_transaction_memory());
  }
  SIDEDB_CO_ASSIGN(VisibleVersion version, co_await loop_.rows.read_version(transaction_, *state, key, lsn));
  transaction_.observe_lsn(version.stamp.visibility);
  co_return std::move(version.row);
}

Task<Result<RowBatch>> Session::read_range_at(MapId map, KeyRange range, Direction direction, size_t row_limit, Lsn lsn,
                                              ReadSet* reads, const StatementViews* views, ColumnsInUse columns) {
  SIDEDB_CO_ASSIGN(MapState* const state, find_map_for_read(map, lsn));
  KeyRange covered = reads ? range : KeyRange{};
  Result<RowBatch> batch = co_await loop_.ranges.read_range(transaction_, *state, std::move(range), direction,
                                                            row_limit, lsn, columns, views);
  if (batch && reads) {
    reads->add_range(*state, batch->get_covered_range(std::move(covered), direction));
    SIDEDB_CO_TRY(reserve_transaction_memory());
  }
  co_return batch;
}

std::optional<std::vector<RowPointer>> Session::list_restorable_rows(MapId map, std::string_view key) {
  constexpr size_t kMaximumRowCount = 16;
  const Lsn durable_lsn = shared_.log.get_commit_watermark().get_lsn();
  if (std::max(transaction_.observed_lsn, hidden_lsn_) <= durable_lsn) return std::vector<RowPointer>();
  const Result<MapState*> state = catalog_.find_map(map);
  if (!state || has_written_key(map, key)) return std::nullopt;
  return (*state)->get_recent_versions().list_replaced_rows(key, durable_lsn, kMaximumRowCount);
}

void Session::prefetch_rows(std::span<const RowKey> keys) {
  shared_.cache.prefetch_entries(keys);
  for (const auto& [map, key] : keys) {
    if (const Result<MapState*> state = catalog_.find_map(map)) loop_.rows.prefetch_version(transaction_, **state, key);
  }
}

Task<Result<RowPointer>> Session::lock_row(MapId map, std::string_view key, LockWaitPolicy policy, bool ignore_snapshot,
                                           RowLockMode mode) {
  SIDEDB_CO_TRY(owner_.check_interrupt());
  SIDEDB_CO_ASSIGN(MapState* const state, catalog_.find_map(map));
  const RecentVersion* write = state->is_index() ? nullptr : transaction_.find_write(map, key);
  if (write != nullptr && mode != RowLockMode::kUpdate) co_return write->row;
  SIDEDB_CO_TRY(reserve_transaction_memory());
  if (auto& locks = transaction_.row_locks; locks.size() == locks.capacity()) {
    const DetachableSection section(locks.size() * sizeof(TransactionState::LockRequest));
    locks.reserve(2 * locks.size());
  }
  SIDEDB_CO_ASSIGN(VisibleVersion newest, co_await loop_.rows.lock_version(transaction_, *state, key, policy, mode));
  if (write != nullptr) co_return write->row;
  transaction_.observe_lsn(newest.stamp.visibility);
  // A rollback to a savepoint may release the lock.
  if (reads_ && !ignore_snapshot && !state->is_index()) reads_->add_key(*state, key);
  if (state->get_publish_lsn() > snapshot_ && newest.row && !ignore_snapshot &&
      !has_transaction_snapshot(isolation_level_)) [[unlikely]] {
    SIDEDB_CO_TRY(co_await record_deletions_by_loads(map, key, newest.stamp.visibility));
  }
  if (!has_transaction_snapshot(isolation_level_) || newest.stamp.is_visible_at(snapshot_)) {
    co_return std::move(newest.row);
  }
  // A serializable transaction that has found key free must not be told that it is a duplicate.
  if (ignore_snapshot && !(reads_ && reads_->contains_key(map, key))) co_return std::move(newest.row);
  co_return co_await resolve_concurrent_update(map, key, std::move(newest.row),
                                               ignore_snapshot ? RowLockMode::kUpdate : mode);
}

void Session::release_row_locks_after(size_t kept_count) {
  if (transaction_.row_locks.size() == kept_count) return;
  loop_.rows.release_locks_after(transaction_, kept_count);
  shared_.wait_graph.remove_edges_to(owner_.get_transaction());
}

Task<Result<RowPointer>> Session::resolve_concurrent_update(MapId map, std::string_view key, RowPointer newest_row,
                                                            RowLockMode mode) {
  if (!newest_row || mode == RowLockMode::kKeyShare) {
    SIDEDB_CO_ASSIGN(RowPointer snapshot_row, co_await read_row(map, key));
    if (!snapshot_row) co_return nullptr;
    if (newest_row) {
      SIDEDB_CO_ASSIGN(const auto relocation, shared_.relocations.find_relocation(map, key, snapshot_));
      if (!relocation) co_return snapshot_row;
    }
  }
  co_return make_error(ErrorCode::kSerializationFailure, "could not serialize access due to concurrent {}",
                       newest_row ? "update" : "delete");
}

Status Session::write_row(MapId map, std::string_view key, RowPointer row) {
  SIDEDB_ASSIGN(MapState* const state, catalog_.find_map(map));
  if (row && (*row).size() > shared_.maximum_row_bytes) [[unlikely]] {
    return make_error(ErrorCode::kProgramLimitExceeded, "row is too big: size {}, maximum size {}", (*row).size(),
                      shared_.maximum_row_bytes);
  }
  if (views_) SIDEDB_TRY(views_->record_write(map, key, shared_.settings.memory_bytes));
  if (!transaction_.writes) transaction_.writes = std::make_shared<WriteSet>();
  if (savepoints_) {
    if (savepoints_->undo_log.get_memory_bytes() > kMaximumLogRecordBytes) {
      return make_error(ErrorCode::kProgramLimitExceeded, "the transaction's savepoints retain more than {} bytes",
                        kMaximumLogRecordBytes);
    }
    const DetachableSection section(reserved_bytes_);
    savepoints_->undo_log.record_write(*transaction_.writes, map, key);
  }
  SIDEDB_TRY(transaction_.writes->add_write(*state, key, std::move(row)));
  return reserve_transaction_memory();
}

void Session::record_relocation(MapId map, std::string_view old_key, std::optional<std::string_view> new_key) {
  if (!relocations_) relocations_ = std::make_unique<TransactionRelocations>();
  const DetachableSection section(reserved_bytes_);
  relocations_->add_relocation(map, old_key, new_key);
  if (const Result<MapState*> state = catalog_.find_map(map)) loop_.rows.record_removal(transaction_, **state, old_key);
}

Result<std::optional<RowRelocation>> Session::find_relocation(MapId map, std::string_view key, Lsn lsn) {
  if (has_transaction_snapshot(isolation_level_)) return std::nullopt;
  Result<std::optional<RowRelocation>> relocation =
      shared_.relocations.find_relocation(map, key, lsn ? lsn : snapshot_);
  if (relocation && *relocation) transaction_.observe_lsn((*relocation)->commit_lsn);
  return relocation;
}

Task<Status> Session::record_deletions_by_loads(MapId map, std::string_view key, Lsn end_lsn) {
  SIDEDB_CO_ASSIGN(MapState* const state, catalog_.find_map(map));
  for (const auto& [table, lsn] : shared_.relocations.list_deleting_publishes(snapshot_)) {
    if (table != map || lsn >= end_lsn) continue;
    const Result<VisibleVersion> version = co_await loop_.rows.read_version(transaction_, *state, key, lsn);
    // The read lease lacks lsn if the table was locked only after it, as for a cascade.
    if (version.has_error(ErrorCode::kSnapshotTooOld)) continue;
    SIDEDB_CO_TRY(version);
    if (!version->row) shared_.relocations.add_relocation(table, key, {std::nullopt, lsn});
  }
  co_return Ok{};
}

}  // namespace sidedb
