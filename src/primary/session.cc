#include "primary/session.h"

#include "catalog/log_record.h"
#include "types/big_endian.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumUndurableBytes = uint64_t{64} << 20;
constexpr size_t kMaximumRetainedBufferBytes = size_t{1} << 20;
constexpr size_t kMaximumRetainedRowLocks = 1024;
constexpr size_t kMaximumTimedCommits = 4096;
// A transaction reserves its memory in these steps, and nothing for the first.
constexpr uint64_t kReservationStepBytes = uint64_t{64} << 10;
constexpr uint64_t kRowLockBytes = sizeof(CacheEntry) + 2 * sizeof(TransactionState::RowLock);
// A hidden key is the term followed by a counter of this width.
constexpr int kHiddenKeyCounterBits = 40;

}  // namespace

Session::Session(SharedState& shared, LoopState& loop)
    : shared_(shared),
      loop_(loop),
      transaction_{shared.owners.create_owner()},
      owner_(*transaction_.owner),
      catalog_(shared.sequencer) {}

Session::~Session() { end_transaction(); }

void Session::prefetch_state() const {
  prefetch_object(this);
  prefetch_object(&owner_);
  prefetch_buffer(transaction_.row_locks);
  prefetch_buffer(unconfirmed_commit_times_);
  catalog_.prefetch_maps();
}

void Session::begin_transaction() {
  SIDEDB_CHECK(!is_in_transaction_);
  is_in_transaction_ = true;
  isolation_level_ = IsolationLevel::kReadCommitted;
}

void Session::begin_statement() {
  if (!request_start_time_) request_start_time_ = get_monotonic_time();
  if (snapshot_ && isolation_level_ == IsolationLevel::kRepeatableRead) return;
  // The announced position is read first, so a read lease that was computed without it is not above the snapshot.
  owner_.set_snapshot(shared_.sequencer.get_visible_lsn());
  snapshot_ = shared_.sequencer.get_visible_lsn();
  // Otherwise a scan that starts after this statement's reply could lack a commit that later statements will show.
  if (isolation_level_ == IsolationLevel::kRepeatableRead) transaction_.observe_lsn(snapshot_);
}

Task<Status> Session::commit() {
  Status status = Ok{};
  if (transaction_.writes || catalog_.has_changes()) {
    const TimePoint start_time = get_monotonic_time();
    if (is_log_backlogged()) status = co_await wait_for_log_backlog();
    if (status) status = append_commit_record();
    if (status && unconfirmed_commit_times_.size() < kMaximumTimedCommits) {
      unconfirmed_commit_times_.push_back(start_time);
    }
  }
  end_transaction();
  co_return status;
}

void Session::rollback() { end_transaction(); }

Status Session::reserve_transaction_memory() {
  const uint64_t size_bytes = transaction_.row_locks.size() * kRowLockBytes +
                              (transaction_.writes ? transaction_.writes->estimate_memory_bytes() : 0);
  if (size_bytes <= reserved_bytes_ + kReservationStepBytes) return Ok{};
  // As one reservation, which is granted at any size if no other transaction has one.
  memory_.reset();
  memory_ = shared_.transaction_memory.try_reserve_bytes(owner_.get_transaction().value, size_bytes);
  reserved_bytes_ = memory_ ? size_bytes : 0;
  if (memory_) return Ok{};
  Error error = make_error(ErrorCode::kOutOfMemory,
                           "open transactions exceed memory_bytes ({}) of the primary; this one holds {} bytes",
                           shared_.settings.memory_bytes, size_bytes);
  error.hint = "Retry it later, use smaller transactions, or use \"sidedb load\".";
  return error;
}

bool Session::is_log_backlogged() const {
  const Lsn commit_lsn = shared_.log.get_commit_watermark().get_lsn();
  return shared_.sequencer.get_visible_lsn().value > commit_lsn.value + kMaximumUndurableBytes ||
         shared_.sequencer.get_recent_version_bytes() > shared_.settings.memory_bytes / 2;
}

Task<Status> Session::wait_for_log_backlog() {
  while (is_log_backlogged()) {
    SIDEDB_CO_TRY(owner_.check_interrupt());
    co_await owner_.wait_for_notification(2ms);
  }
  co_return Ok{};
}

Status Session::append_commit_record() {
  std::vector<CatalogChange> changes;
  std::vector<MapStatePointer> new_maps;
  const WriteSetPointer& writes = transaction_.writes;
  if (catalog_.has_changes()) {
    changes = catalog_.list_changes();
    new_maps = catalog_.list_new_maps();
    if (writes) writes->remove_dropped_maps(*catalog_.get_catalog());
  }
  std::string& record = loop_.record_buffer;
  begin_log_record(record, changes);
  if (writes) writes->append_mutations(record);
  finish_log_record(record);
  if (writes) writes->insert_recent_versions();
  const Result<Lsn> lsn = shared_.sequencer.append_record({record, changes, new_maps, writes, &owner_});
  if (record.capacity() > kMaximumRetainedBufferBytes) std::string().swap(record);
  if (!lsn) {
    if (writes) writes->remove_recent_versions();
    transaction_.observe_lsn(shared_.sequencer.get_catalog_lsn());
    return lsn.get_error();
  }
  transaction_.observe_lsn(*lsn);
  if (relocations_) shared_.relocations.add_commit(*relocations_, *lsn);
  loop_.metrics.committed_transactions.add();
  if (!changes.empty()) shared_.sequences.discard_outdated_ranges(changes);
  return Ok{};
}

void Session::end_transaction() {
  loop_.rows.release_locks(transaction_);
  shared_.table_locks.release_all(owner_, std::exchange(has_exclusive_locks_, false));
  owner_.end_transaction();
  catalog_.end_transaction();
  transaction_.writes = nullptr;
  relocations_ = nullptr;
  memory_.reset();
  reserved_bytes_ = 0;
  if (transaction_.row_locks.capacity() > kMaximumRetainedRowLocks) transaction_.row_locks.shrink_to_fit();
  snapshot_ = Lsn();
  if (!std::exchange(is_in_transaction_, false)) return;
  loop_.metrics.transactions.add();
  if (std::exchange(transaction_.has_read_pages, false)) loop_.metrics.transactions_with_page_reads.add();
}

Task<Status> Session::wait_until_durable() {
  transaction_.observe_lsn(catalog_.get_schema_lsn());
  SIDEDB_CO_TRY(co_await loop_.durability.wait_until_durable(transaction_.observed_lsn));
  const TimePoint now = get_monotonic_time();
  if (request_start_time_) loop_.metrics.request_latency.record_latency(now - *request_start_time_);
  request_start_time_.reset();
  for (const TimePoint start_time : unconfirmed_commit_times_) {
    loop_.metrics.commit_latency.record_latency(now - start_time);
  }
  unconfirmed_commit_times_.clear();
  co_return Ok{};
}

Task<Status> Session::lock_table(MapId table, TableLockMode mode) {
  if (mode == TableLockMode::kShared && shared_.table_locks.try_acquire_shared(owner_, table)) co_return Ok{};
  has_exclusive_locks_ = has_exclusive_locks_ || mode == TableLockMode::kExclusive;
  SIDEDB_CO_TRY(co_await shared_.table_locks.acquire(owner_, table, mode));
  // A statement that took its snapshot before the lock must see what the previous holder committed.
  if (snapshot_) begin_statement();
  co_return Ok{};
}

Status Session::change_catalog(CatalogChange change) {
  if (auto* put = std::get_if<PutTable>(&change)) shared_.page_servers.assign_replicas(*get_catalog(), *put);
  return catalog_.add_change(std::move(change));
}

Result<MapState*> Session::find_map_for_read(MapId id) {
  SIDEDB_CHECK(snapshot_);
  SIDEDB_TRY(owner_.check_interrupt());
  SIDEDB_ASSIGN(MapState* const map, catalog_.find_map(id));
  if (map->is_index() && !map->is_private() && snapshot_ < map->get_created_lsn()) {
    SIDEDB_ASSIGN(const MapState* table, catalog_.find_map(map->get_table()));
    if (snapshot_ >= table->get_created_lsn()) {
      return make_error(ErrorCode::kSerializationFailure, "could not serialize access due to concurrent CREATE INDEX");
    }
  }
  return map;
}

Task<Result<RowPointer>> Session::read_row(MapId map, std::string_view key) {
  SIDEDB_CO_ASSIGN(MapState* const state, find_map_for_read(map));
  if (const RecentVersion* write = transaction_.find_write(map, key)) co_return write->row;
  SIDEDB_CO_ASSIGN(VisibleVersion version, co_await loop_.rows.read_version(transaction_, *state, key, snapshot_));
  transaction_.observe_lsn(version.stamp.visibility);
  co_return std::move(version.row);
}

Task<Result<RowBatch>> Session::read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) {
  SIDEDB_CO_ASSIGN(MapState* const state, find_map_for_read(map));
  co_return co_await loop_.ranges.read_range(transaction_, *state, std::move(range), direction, row_limit, snapshot_);
}

void Session::prefetch_rows(std::span<const RowKey> keys) {
  shared_.cache.prefetch_entries(keys);
  for (const auto& [map, key] : keys) {
    if (const Result<MapState*> state = catalog_.find_map(map)) loop_.rows.prefetch_version(transaction_, **state, key);
  }
}

Task<Result<RowPointer>> Session::lock_row(MapId map, std::string_view key, LockWaitPolicy policy,
                                           bool ignore_snapshot) {
  SIDEDB_CO_TRY(owner_.check_interrupt());
  SIDEDB_CO_ASSIGN(MapState* const state, catalog_.find_map(map));
  const RecentVersion* write = transaction_.find_write(map, key);
  if (write != nullptr && !state->is_index()) co_return write->row;
  SIDEDB_CO_TRY(reserve_transaction_memory());
  SIDEDB_CO_ASSIGN(VisibleVersion newest, co_await loop_.rows.lock_version(transaction_, *state, key, policy));
  if (write != nullptr) co_return write->row;
  transaction_.observe_lsn(newest.stamp.visibility);
  if (isolation_level_ != IsolationLevel::kRepeatableRead || ignore_snapshot || newest.stamp.is_visible_at(snapshot_)) {
    co_return std::move(newest.row);
  }
  if (!newest.row) {
    // A key that has no row now and had none at the snapshot is no conflict.
    SIDEDB_CO_ASSIGN(const RowPointer snapshot_row, co_await read_row(map, key));
    if (!snapshot_row) co_return nullptr;
  }
  co_return make_error(ErrorCode::kSerializationFailure, "could not serialize access due to concurrent {}",
                       newest.row ? "update" : "delete");
}

Status Session::write_row(MapId map, std::string_view key, RowPointer row) {
  SIDEDB_ASSIGN(MapState* const state, catalog_.find_map(map));
  if (!transaction_.writes) transaction_.writes = std::make_shared<WriteSet>();
  SIDEDB_TRY(transaction_.writes->add_write(*state, key, std::move(row)));
  return reserve_transaction_memory();
}

void Session::record_relocation(MapId map, std::string_view old_key, std::optional<std::string_view> new_key) {
  if (!relocations_) relocations_ = std::make_unique<TransactionRelocations>();
  relocations_->add_relocation(map, old_key, new_key);
}

Result<std::optional<RowRelocation>> Session::find_relocation(MapId map, std::string_view key, Lsn lsn) {
  if (isolation_level_ == IsolationLevel::kRepeatableRead) return std::nullopt;
  Result<std::optional<RowRelocation>> relocation =
      shared_.relocations.find_relocation(map, key, lsn ? lsn : snapshot_);
  if (relocation && *relocation) transaction_.observe_lsn((*relocation)->commit_lsn);
  return relocation;
}

Task<Result<int64_t>> Session::get_next_sequence_value(SequenceId sequence) {
  if (Sequence* state = catalog_.find_private_sequence(sequence)) {
    SIDEDB_CO_ASSIGN(const int64_t value, get_first_unreserved_value(*state, 1));
    ++state->reserved_count;
    co_return value;
  }
  const Result<SequenceValue> next = shared_.sequences.take_next_value(sequence);
  transaction_.observe_lsn(next ? next->reservation_lsn : shared_.sequencer.get_catalog_lsn());
  SIDEDB_CO_TRY(next);
  co_return next->value;
}

Task<Status> Session::set_sequence_value(SequenceId sequence, int64_t value, bool is_called) {
  if (Sequence* state = catalog_.find_private_sequence(sequence)) {
    SIDEDB_CO_ASSIGN(*state, restart_sequence(*state, value, is_called));
    co_return Ok{};
  }
  if (is_log_backlogged()) SIDEDB_CO_TRY(co_await wait_for_log_backlog());
  Status status = shared_.sequences.set_value(sequence, value, is_called);
  transaction_.observe_lsn(shared_.sequencer.get_catalog_lsn());
  co_return status;
}

std::string Session::generate_hidden_key() {
  const uint64_t count = shared_.hidden_key_count++;
  if (count >> kHiddenKeyCounterBits != 0) get_environment().restart_node("the term's hidden keys are used up");
  std::string key;
  append_big_endian(key, shared_.term.value << kHiddenKeyCounterBits | count);
  return key;
}

Lsn Session::get_current_lsn() {
  // The commit watermark would trail snapshots, and scans too: log nodes may learn of a commit before the primary.
  transaction_.observe_lsn(shared_.sequencer.get_visible_lsn());
  return transaction_.observed_lsn;
}

}  // namespace sidedb
