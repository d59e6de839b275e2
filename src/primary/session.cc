#include "primary/session.h"

#include <spdlog/spdlog.h>

#include "catalog/log_record.h"
#include "common/election_number.h"
#include "common/serialization.h"
#include "primary/ddl/session_bulk_ddl.h"
#include "primary/log_space.h"
#include "primary/offload/session_offload.h"
#include "primary/part_writer.h"
#include "primary/sequence_rollback.h"
#include "runtime/busy_polling.h"
#include "runtime/detachable_section.h"
#include "runtime/event_time.h"
#include "types/big_endian.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumUndurableBytes = uint64_t{64} << 20;
// Every role holds the catalog in memory, and reads it in one message.
constexpr uint64_t kMaximumCatalogBytes = uint64_t{256} << 20;
constexpr size_t kMaximumRetainedBufferBytes = size_t{1} << 20;
constexpr size_t kMaximumRetainedRowLocks = 1024;
constexpr size_t kMaximumTimedCommits = 4096;
// A transaction reserves its memory in these steps, and nothing for the first.
constexpr uint64_t kReservationStepBytes = uint64_t{64} << 10;
constexpr uint64_t kRowLockBytes = sizeof(CacheEntry) + 2 * sizeof(TransactionState::LockRequest);
// A hidden key is the term's election number followed by a counter of this width.
constexpr int kHiddenKeyCounterBits = 40;
// Precedes an election number that does not fit beside the counter, as after an accepted loss of commits.
constexpr uint64_t kLongHiddenKeyPrefix = UINT64_MAX >> kHiddenKeyCounterBits;
constexpr uint64_t kReadSetMemoryDivisor = 16;  // of memory_bytes
// A larger transaction commits in steps, between which its loop serves others.
constexpr uint64_t kLargeTransactionBytes = uint64_t{512} << 10;
constexpr size_t kLocksPerStep = 256;
constexpr Duration kPacingPeriod = 1ms;
constexpr Duration kThrottlePollInterval = 10ms;  // the rate limit changes during a wait
constexpr Duration kSlowMessageInterval = 1s;     // for each loop

TableLockMode get_lock_mode(const AdvisoryLock& lock) {
  return lock.is_shared ? TableLockMode::kShare : TableLockMode::kAccessExclusive;
}

bool has_additional_map(const Catalog& catalog, const Catalog& other) {
  return std::ranges::any_of(catalog.maps, [&](const auto& entry) { return !other.find_map(entry.first); });
}

}  // namespace

Session::Session(SharedState& shared, LoopState& loop)
    : shared_(shared),
      loop_(loop),
      transaction_{shared.owners.create_owner()},
      owner_(*transaction_.owner),
      catalog_(shared.sequencer, shared.page_servers),
      locks_(shared.table_locks, shared.wait_graph, shared.transaction_memory, owner_) {}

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

void Session::set_isolation_level(IsolationLevel level) {
  isolation_level_ = level;
  if (level == IsolationLevel::kSerializable) {
    reads_ = std::make_unique<ReadSet>(shared_.settings.memory_bytes / kReadSetMemoryDivisor);
  }
}

void Session::begin_statement() {
  owner_.get_trace().begin_execution(earliest_event_time, get_monotonic_time());
  require_confirmation();
  // No commit will confirm this statement, so its round can overlap its execution and its cache misses.
  if (is_interactive_) shared_.log.request_confirmation(unconfirmed_round_, Lsn());
  if (std::exchange(may_show_writes_, true)) transaction_.observe_lsn(hidden_lsn_);
  lsn_before_statement_ = transaction_.observed_lsn;
  if (snapshot_ && has_transaction_snapshot(isolation_level_)) return;
  if (views_ && views_->has_retained_snapshot()) {
    // The announced snapshot stays that of the oldest view.
    snapshot_ = owner_.retain_history_from(shared_.sequencer.get_visible_lsn());
    return;
  }
  // The announced position is read first, so a read lease that was computed without it is not above the snapshot.
  owner_.set_snapshot(shared_.sequencer.get_visible_lsn());
  snapshot_ = shared_.sequencer.get_visible_lsn();
  if (snapshot_ != owner_.get_snapshot()) owner_.set_snapshot(snapshot_);
  owner_.release_history();
  // Otherwise a scan that starts after this statement's reply could lack a commit that later statements will show.
  if (has_transaction_snapshot(isolation_level_)) transaction_.observe_lsn(snapshot_);
}

void Session::release_later_history() {
  if (!owner_.get_history_begin()) return;
  std::vector<Lsn> snapshots = views_ ? views_->list_snapshots() : std::vector<Lsn>();
  if (snapshot_) snapshots.push_back(snapshot_);
  owner_.replace_history_by(std::move(snapshots));
}

void Session::set_result_dependency(ResultDependency dependency) {
  if (dependency == ResultDependency::kAnyRow || has_transaction_snapshot(isolation_level_)) return;
  may_show_writes_ = false;
  if (dependency != ResultDependency::kRowExistence) return;
  hidden_lsn_ = std::max(hidden_lsn_, transaction_.observed_lsn);
  transaction_.observed_lsn = std::max(lsn_before_statement_, transaction_.insertion_lsn);
}

std::shared_ptr<StatementView> Session::retain_statement_view() {
  if (!views_) views_ = std::make_unique<StatementViews>(transaction_.writes, snapshot_);
  return views_->create_view(catalog_.get_catalog()->last_object_id);
}

size_t Session::get_savepoint_count() const { return savepoints_ ? savepoints_->stack.size() : 0; }

Status Session::enter_statement_view(StatementView* view) {
  if (!views_) views_ = std::make_unique<StatementViews>(transaction_.writes, snapshot_);
  if (views_->try_enter_view(view)) return Ok{};
  return Error{ErrorCode::kInvalidCursorName, "the portal's transaction has ended"};
}

Task<Status> Session::commit() {
  Status status = Ok{};
  const bool notifies = notifications_ && notifications_->has_sent_notifications();
  if (offload_ && offload_->has_prepared_load()) {
    status = co_await offload_->commit_prepared_load();
  } else if (transaction_.writes || catalog_.has_changes()) {
    const TimePoint start_time = get_monotonic_time();
    owner_.get_trace().begin_execution(earliest_event_time, start_time);
    // Only in a pipeline. Otherwise the previous reply has waited, when the session had no locks.
    if (write_debt_.needs_delay()) {
      const TracedWait wait(owner_.get_trace(), DelayCause::kLog);
      status = co_await wait_for_write_throttle();
    }
    if (status && is_log_backlogged()) status = co_await wait_for_log_backlog();
    if (status && (catalog_.has_changes() || notifies)) status = co_await lock_catalog_commit();
    if (status && catalog_.has_changes()) status = check_catalog_size();
    if (status && (reads_ || reserved_bytes_ > kLargeTransactionBytes || needs_parts())) {
      status = co_await append_commit_record_in_steps();
    } else if (status) {
      status = append_commit_record();
    }
    if (status && unconfirmed_commit_times_.size() < kMaximumTimedCommits) {
      unconfirmed_commit_times_.push_back(start_time);
    }
  } else if (notifies) {
    status = co_await lock_catalog_commit();
  }
  // kCatalogCommitLockTable is still held, so notifications are in the order of their commits.
  if (status && notifications_) notifications_->commit_actions();
  end_transaction();
  co_return status;
}

void Session::rollback() { end_transaction(); }

void Session::create_savepoint() {
  if (!savepoints_) savepoints_ = std::make_unique<Savepoints>();
  savepoints_->stack.push_back({savepoints_->undo_log.get_entry_count(),
                                relocations_ ? relocations_->get_relocation_count() : 0, transaction_.row_locks.size(),
                                locks_.get_mark(), catalog_.get_mark(), offload_ && offload_->has_prepared_load(),
                                notifications_ ? notifications_->get_action_count() : 0});
}

void Session::undo_writes(const Savepoint& savepoint) {
  if (transaction_.writes) savepoints_->undo_log.undo_writes(*transaction_.writes, savepoint.undo_entry_count);
  if (transaction_.writes && transaction_.writes->get_maps().empty()) transaction_.writes = nullptr;
  if (relocations_) relocations_->undo_relocations(savepoint.relocation_count);
  if (notifications_) notifications_->undo_actions(savepoint.notification_action_count);
}

// reads_ stays as it is, because the client has seen what was read.
void Session::roll_back_to_savepoint(size_t index) {
  if (offload_ && !savepoints_->stack[index].has_prepared_load) offload_->discard_prepared_load();
  const DetachableSection section(reserved_bytes_);
  savepoints_->stack.resize(index + 1);
  const Savepoint& savepoint = savepoints_->stack.back();
  undo_writes(savepoint);
  loop_.rows.release_locks_after(transaction_, savepoint.row_lock_count);
  catalog_.undo_changes(savepoint.catalog);
  locks_.release_transaction_locks(savepoint.locks);
  shared_.wait_graph.remove_edges_to(owner_.get_transaction());
}

void Session::release_savepoint(size_t index) {
  savepoints_->stack.resize(index);
  if (index > 0) return;
  const DetachableSection section(reserved_bytes_);
  savepoints_ = nullptr;
}

void Session::release_statement_savepoint(bool undoes_writes) {
  if (undoes_writes) {
    const DetachableSection section(reserved_bytes_);
    undo_writes(savepoints_->stack.back());
  }
  release_savepoint(savepoints_->stack.size() - 1);
}

uint64_t Session::get_transaction_bytes() const {
  return transaction_.row_locks.size() * kRowLockBytes +
         (transaction_.writes ? transaction_.writes->estimate_memory_bytes() : 0) +
         (savepoints_ ? savepoints_->undo_log.get_memory_bytes() : 0) + (reads_ ? reads_->get_memory_bytes() : 0) +
         (views_ ? views_->get_memory_bytes() : 0);
}

Task<> Session::yield_to_transactions() {
  co_await yield_to_foreground();
  if (get_monotonic_time() - pacing_start_time_ < kPacingPeriod) co_return;
  const uint64_t transaction_count = loop_.metrics.transactions.get_value();
  if (std::exchange(pacing_transaction_count_, transaction_count) != transaction_count)
    co_await sleep_for(kPacingPeriod);
  pacing_start_time_ = get_monotonic_time();
}

Status Session::reserve_transaction_memory() {
  const uint64_t size_bytes = get_transaction_bytes();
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

Status Session::check_catalog_size() {
  if (catalog_.get_change_bytes() <= shared_.catalog_headroom_bytes) {
    shared_.catalog_headroom_bytes -= catalog_.get_change_bytes();
    return Ok{};
  }
  const DetachableSection section;
  const uint64_t size_bytes = serialize(*catalog_.get_catalog()).size();
  const uint64_t committed_bytes = serialize(*shared_.sequencer.get_catalog().catalog).size();
  shared_.catalog_headroom_bytes =
      kMaximumCatalogBytes - std::min(std::max(size_bytes, committed_bytes), kMaximumCatalogBytes);
  if (size_bytes <= std::max(kMaximumCatalogBytes, committed_bytes)) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the definitions of all objects would take {} bytes, which exceeds the limit of {}", size_bytes,
                    kMaximumCatalogBytes);
}

uint64_t Session::estimate_commit_bytes() const {
  return catalog_.get_change_bytes() + (transaction_.writes ? transaction_.writes->get_payload_bytes() : 0);
}

Task<Status> Session::wait_for_write_throttle() {
  loop_.metrics.throttled_commits.add();
  for (Duration delay; (delay = write_debt_.compute_delay()) > Duration();) {
    SIDEDB_CO_TRY(owner_.check_interrupt());
    co_await owner_.wait_for_notification(std::min(delay, kThrottlePollInterval));
  }
  co_return Ok{};
}

bool Session::is_log_backlogged() const {
  const Lsn commit_lsn = shared_.log.get_commit_watermark().get_lsn();
  // The versions of large commits delay only other large ones.
  const uint64_t version_bytes = reserved_bytes_ > kLargeTransactionBytes ? shared_.sequencer.get_recent_version_bytes()
                                                                          : shared_.sequencer.get_small_commit_bytes();
  return shared_.sequencer.get_visible_lsn().value > commit_lsn.value + kMaximumUndurableBytes ||
         version_bytes > shared_.settings.memory_bytes / 2 || !shared_.sequencer.has_log_space(estimate_commit_bytes());
}

bool Session::needs_parts() const {
  return transaction_.writes &&
         transaction_.writes->get_payload_bytes() > CommitPartWriter::compute_part_bytes(shared_.settings);
}

Task<Status> Session::wait_for_log_backlog() {
  const TracedWait wait(owner_.get_trace(), DelayCause::kLog);
  if (catalog_.has_changes() && !shared_.sequencer.has_log_space(estimate_commit_bytes())) {
    const CatalogPointer changed = catalog_.get_catalog();
    const CatalogPointer committed = shared_.sequencer.get_catalog().catalog;
    const bool drops_map = has_additional_map(*committed, *changed);
    const bool creates_map = has_additional_map(*changed, *committed);
    if (drops_map && shared_.sequencer.try_use_log_reserve(estimate_commit_bytes(), creates_map)) co_return Ok{};
  }
  while (is_log_backlogged()) {
    SIDEDB_CO_TRY(co_await wait_for_log_space(shared_, owner_, estimate_commit_bytes()));
    SIDEDB_CO_TRY(owner_.check_interrupt());
    co_await owner_.wait_for_notification(2ms);
  }
  co_return Ok{};
}

Status Session::append_commit_record() {
  const WriteSetPointer& writes = transaction_.writes;
  const auto removal_guard = catalog_.has_changes() ? shared_.sequencer.defer_server_removals() : nullptr;
  std::string& record = loop_.record_buffer;
  const CatalogCommit catalog_commit = begin_commit_record(record);
  if (writes) writes->prepare_commit(record);
  const Result<Lsn> lsn =
      shared_.sequencer.append_record({record, catalog_commit.changes, catalog_commit.new_maps, writes, &owner_});
  if (record.capacity() > kMaximumRetainedBufferBytes) std::string().swap(record);
  return finish_commit(lsn, catalog_commit);
}

Task<Status> Session::append_commit_record_in_steps() {
  const WriteSetPointer& writes = transaction_.writes;
  const auto removal_guard = catalog_.has_changes() ? shared_.sequencer.defer_server_removals() : nullptr;
  std::string record;
  const CatalogCommit catalog_commit = begin_commit_record(record);
  CommitPartWriter parts(shared_, loop_, owner_);
  const bool has_parts = needs_parts();
  if (has_parts) {
    const Status status = co_await parts.write_parts(*writes);
    if (!status) parts.discard_parts();
    SIDEDB_CO_TRY(status);
    parts.append_final_part(record);
  }
  if (writes) co_await writes->prepare_commit_in_steps(has_parts ? nullptr : &record);
  const AppendRequest request{record, catalog_commit.changes, catalog_commit.new_maps, writes, &owner_};
  Result<Lsn> lsn = Lsn();
  if (reads_) {
    ReadValidator validator(shared_, loop_, transaction_.owner, *reads_, snapshot_);
    lsn = co_await validator.validate_and_append(request);
  } else {
    lsn = shared_.sequencer.append_record(request);
  }
  if (!lsn) parts.discard_parts();
  SIDEDB_CO_TRY(finish_commit(lsn, catalog_commit));
  while (transaction_.row_locks.size() > kLocksPerStep) {
    loop_.rows.release_locks_after(transaction_, transaction_.row_locks.size() - kLocksPerStep);
    co_await yield_to_foreground();
  }
  co_return Ok{};
}

Session::CatalogCommit Session::begin_commit_record(std::string& record) {
  CatalogCommit catalog_commit;
  if (catalog_.has_changes()) {
    catalog_commit = {catalog_.list_changes(), catalog_.list_new_maps()};
    if (transaction_.writes) transaction_.writes->remove_dropped_maps(*catalog_.get_catalog());
  }
  if (relocations_ && transaction_.writes) {
    const DetachableSection section(reserved_bytes_);
    for (const auto& [map, key] : relocations_->list_old_keys()) transaction_.writes->record_removal(map, key);
  }
  begin_log_record(record, catalog_commit.changes);
  return catalog_commit;
}

Status Session::finish_commit(const Result<Lsn>& lsn, const CatalogCommit& catalog_commit) {
  if (!lsn) {
    const DetachableSection section(reserved_bytes_);
    if (transaction_.writes) transaction_.writes->remove_recent_versions();
    transaction_.observe_lsn(shared_.sequencer.get_catalog_lsn());
    return lsn.get_error();
  }
  transaction_.observe_lsn(*lsn);
  if (relocations_) {
    const DetachableSection section(reserved_bytes_);
    shared_.relocations.add_commit(*relocations_, *lsn);
  }
  loop_.metrics.committed_transactions.add();
  if (transaction_.writes) write_debt_.add_commit(*transaction_.writes);
  if (!catalog_commit.changes.empty()) shared_.sequences.discard_outdated_ranges(catalog_commit.changes);
  return Ok{};
}

void Session::release_transaction_resources() {
  const DetachableSection section(reserved_bytes_);
  loop_.rows.release_locks(transaction_);
  locks_.release_transaction_locks({});
  owner_.end_transaction();
  catalog_.end_transaction();
  transaction_.writes = nullptr;
  relocations_ = nullptr;
  views_ = nullptr;
  savepoints_ = nullptr;
  reads_ = nullptr;
  memory_.reset();
  reserved_bytes_ = 0;
  if (transaction_.row_locks.capacity() > kMaximumRetainedRowLocks) transaction_.row_locks.shrink_to_fit();
  snapshot_ = Lsn();
}

void Session::end_transaction() {
  // It starts tasks, which a DetachableSection must not. Those who get the locks see which indexes it has abandoned.
  offload_ = nullptr;
  bulk_ddl_ = nullptr;
  if (notifications_) notifications_->undo_actions(0);
  release_transaction_resources();
  transaction_.observe_lsn(hidden_lsn_);
  if (!std::exchange(is_in_transaction_, false)) return;
  loop_.metrics.transactions.add();
  if (std::exchange(transaction_.has_read_pages, false)) loop_.metrics.transactions_with_page_reads.add();
}

std::optional<Task<Status>> Session::make_durability_wait() {
  transaction_.observe_lsn(catalog_.get_schema_lsn());
  if (may_show_writes_) transaction_.observe_lsn(hidden_lsn_);
  return loop_.durability.wait_until_durable(transaction_.observed_lsn, unconfirmed_round_);
}

Task<Status> Session::wait_until_durable() {
  DelayTrace& trace = owner_.get_trace();
  if (trace.is_started()) trace.set_cause(DelayCause::kLog, get_monotonic_time());
  is_interactive_ = is_in_transaction_;
  if (is_interactive_) expect_event_soon();  // the confirmation
  Task<Status> durability = *make_durability_wait();
  SIDEDB_CO_TRY(co_await durability);
  if (is_interactive_) expect_event_soon();  // the next statement
  unconfirmed_round_ = Lsn();
  const TimePoint now = get_monotonic_time();
  if (trace.is_started() && is_in_transaction_) trace.set_cause(DelayCause::kClient, now);
  if (trace.is_started() && !is_in_transaction_) record_delays(trace.finish(now), now);
  for (const TimePoint start_time : unconfirmed_commit_times_) {
    loop_.metrics.commit_latency.record_latency(now - start_time);
  }
  unconfirmed_commit_times_.clear();
  // The transaction has committed, so an interrupt is no error. The delay is not a latency that bulk work has caused.
  if (!is_in_transaction_ && write_debt_.needs_delay()) std::ignore = co_await wait_for_write_throttle();
  co_return Ok{};
}

void Session::record_delays(const TransactionDelays& delays, TimePoint now) {
  const Duration server_time = delays.get_server_time();
  loop_.metrics.add_transaction(delays);
  if (loop_.tail.select_latency(server_time)) loop_.metrics.add_slow_transaction(delays);
  const uint64_t threshold_ms = shared_.settings.slow_transaction_ms;
  if (threshold_ms == 0 || server_time < threshold_ms * 1ms || now < loop_.next_slow_message_time) return;
  loop_.next_slow_message_time = now + kSlowMessageInterval;
  spdlog::warn("slow transaction of session {}: {}", owner_.get_session_number(), delays.format_causes());
}

Task<Status> Session::lock_table(MapId table, TableLockMode mode, LockWaitPolicy policy) {
  if (offload_) SIDEDB_CO_TRY(offload_->check_may_lock_table(table, mode));
  if (is_weak_mode(mode) && shared_.table_locks.try_acquire_weak(owner_, table, mode)) co_return Ok{};
  const TracedWait wait(owner_.get_trace(), DelayCause::kTableLock);
  // Unlike kFail, a wait that times out at once names the holders.
  const TimePoint deadline = policy == LockWaitPolicy::kFail ? TimePoint::min() : TimePoint::max();
  const Result<bool> result =
      co_await locks_.acquire_lock(table, mode, LockScope::kTransaction, LockWaitPolicy::kWait, deadline);
  if (policy == LockWaitPolicy::kFail && result.has_error(ErrorCode::kLockNotAvailable)) {
    co_return Error{ErrorCode::kLockNotAvailable, "could not obtain lock on relation", result.get_error().detail};
  }
  SIDEDB_CO_TRY(result);
  observe_latest_commit();
  // A statement that took its snapshot before the lock must see what the previous holder committed. One that is
  // in a view has already read rows.
  if (snapshot_ && !is_in_statement_view()) begin_statement();
  co_return Ok{};
}

BulkDdlService* Session::get_bulk_ddl_service() {
  if (!bulk_ddl_ && shared_.bulk_ddl_client != nullptr)
    bulk_ddl_ = std::make_unique<SessionBulkDdl>(shared_, loop_, transaction_.owner);
  return bulk_ddl_.get();
}

OffloadService* Session::get_offload_service() {
  if (!offload_ && shared_.bulk_ddl_client != nullptr) offload_ = std::make_unique<SessionOffload>(*this);
  return offload_.get();
}

Status Session::change_catalog(CatalogChange change) {
  assign_database(change, database_.get_database());
  const auto removal_guard = shared_.sequencer.defer_server_removals();
  if (auto* put = std::get_if<PutTable>(&change)) shared_.page_servers.assign_replicas(*get_catalog(), *put);
  if (const auto* put = std::get_if<PutSequence>(&change);
      put != nullptr && put->part == SequencePart::kAllButPosition) {
    SIDEDB_TRY(shared_.sequences.release_unused_values(put->sequence.id));
  }
  const bool is_locked = get_schema_lock_mode() >= SchemaLockMode::kAddition;
  return catalog_.add_change(std::move(change), is_locked ? SchemaLockUse::kHeld : SchemaLockUse::kNone);
}

Task<Result<bool>> Session::acquire_advisory_lock(AdvisoryLock lock, LockScope scope, LockWaitPolicy policy) {
  const TracedWait wait(owner_.get_trace(), DelayCause::kTableLock);
  const Result<bool> is_acquired = co_await locks_.acquire_lock(lock.key, get_lock_mode(lock), scope, policy);
  observe_latest_commit();
  co_return is_acquired;
}

bool Session::release_advisory_lock(AdvisoryLock lock) {
  return locks_.release_session_lock(lock.key, get_lock_mode(lock));
}

// Unlike lock_table(), it keeps the statement's snapshot.
Task<Status> Session::lock_sequence(SequenceId sequence) {
  SIDEDB_CO_TRY(co_await locks_.acquire_lock(get_lock_id(sequence), TableLockMode::kRowExclusive,
                                             LockScope::kTransaction, LockWaitPolicy::kWait));
  co_return Ok{};
}

Task<Result<int64_t>> Session::get_next_sequence_value(SequenceId sequence) {
  if (!shared_.table_locks.try_acquire_weak(owner_, get_lock_id(sequence), TableLockMode::kRowExclusive))
    SIDEDB_CO_TRY(co_await lock_sequence(sequence));
  if (!shared_.sequencer.has_log_space(0)) SIDEDB_CO_TRY(co_await wait_for_log_space(shared_, owner_, 0));
  if (const Sequence* state = catalog_.find_private_sequence(sequence)) {
    SIDEDB_CO_ASSIGN(const int64_t value, get_first_unreserved_value(*state, 1));
    if (!catalog_.find_last_restart(sequence)) {
      SIDEDB_CO_TRY(advance_committed_sequence(shared_.sequences, *state, value));
      transaction_.observe_lsn(shared_.sequencer.get_catalog_lsn());
    }
    catalog_.advance_private_sequence(sequence, value);
    co_return value;
  }
  const Result<SequenceValue> next = shared_.sequences.take_next_value(sequence);
  transaction_.observe_lsn(next ? next->reservation_lsn : shared_.sequencer.get_catalog_lsn());
  SIDEDB_CO_TRY(next);
  co_return next->value;
}

Result<Sequence> Session::get_sequence_state(SequenceId sequence) {
  if (const Sequence* state = catalog_.find_private_sequence(sequence)) return *state;
  Result<Sequence> state = shared_.sequences.get_state(sequence);
  transaction_.observe_lsn(shared_.sequencer.get_catalog_lsn());
  return state;
}

Task<Status> Session::set_sequence_value(SequenceId sequence, int64_t value, bool is_called) {
  SIDEDB_CO_TRY(co_await lock_sequence(sequence));
  if (catalog_.find_private_sequence(sequence) != nullptr)
    co_return catalog_.set_private_sequence_value(sequence, value, is_called);
  if (is_log_backlogged()) SIDEDB_CO_TRY(co_await wait_for_log_backlog());
  Status status = shared_.sequences.set_value(sequence, value, is_called);
  transaction_.observe_lsn(shared_.sequencer.get_catalog_lsn());
  co_return status;
}

std::string Session::generate_hidden_key() {
  const uint64_t count = shared_.hidden_key_count++;
  if (count >> kHiddenKeyCounterBits != 0) get_environment().restart_node("the term's hidden keys are used up");
  std::string key;
  if (const uint64_t election_number = get_election_number(shared_.term); election_number < kLongHiddenKeyPrefix) {
    append_big_endian(key, election_number << kHiddenKeyCounterBits | count);
  } else {
    append_big_endian(key, kLongHiddenKeyPrefix << kHiddenKeyCounterBits | election_number);
    append_big_endian(key, count);
  }
  return key;
}

NotificationAccess* Session::open_notifications(MemoryAccount& memory) {
  if (!notifications_) notifications_ = std::make_unique<SessionNotifications>(shared_.notifications, *this, memory);
  return notifications_.get();
}

void Session::require_confirmation() { unconfirmed_round_ = shared_.log.get_next_round(); }

void Session::observe_latest_commit() { transaction_.observe_lsn(shared_.sequencer.get_visible_lsn()); }

Lsn Session::get_current_lsn() {
  // A later position would let keep-newer undo the commits that an extract at the snapshot lacks. The commit watermark
  // would trail scans: log nodes may learn of a commit before the primary.
  const Lsn lsn = snapshot_ ? snapshot_ : shared_.sequencer.get_visible_lsn();
  transaction_.observe_lsn(lsn);
  return lsn;
}

}  // namespace sidedb
