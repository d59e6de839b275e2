#include "sql/executor/lock_node.h"

#include <map>

#include "sql/executor/candidate_rows.h"
#include "sql/executor/restart_node.h"
#include "sql/executor/row_buffer.h"
#include "sql/executor/statement_admission.h"
#include "sql/executor/statement_view.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

constexpr size_t kTrackedKeyBytes = 96;

Result<bool> have_equal_unique_keys(const TableReference& reference, std::string_view row, std::string_view other_row) {
  CellList cells;
  CellList other_cells;
  SIDEDB_TRY(reference.decode_row(row, cells));
  SIDEDB_TRY(reference.decode_row(other_row, other_cells));
  for (size_t i = 0; i < reference.table->indexes.size(); ++i) {
    if (!reference.table->indexes[i].is_unique || !reference.table->indexes[i].is_plain()) continue;
    std::string key;
    std::string other_key;
    SIDEDB_TRY(reference.codec.get_index_codec(i).append_value(key, cells));
    SIDEDB_TRY(reference.codec.get_index_codec(i).append_value(other_key, other_cells));
    if (key != other_key) return false;
  }
  return true;
}

// The state of one execution of a LockNode.
class RowLocker {
 public:
  RowLocker(const PlanNode& input, std::span<const RowLockRequest> locks, const Recheck& recheck,
            ExecutionContext& context, bool needs_all_rows, RowConsumer consume_row)
      : input_(input),
        locks_(locks),
        recheck_(recheck),
        context_(context),
        needs_all_rows_(needs_all_rows),
        consume_row_(consume_row) {}

  Task<Result<Flow>> lock_current_row() {
    release_permit(context_, kLargeReadLimits);
    newer_versions_.clear();
    return lock_and_consume_row(0);
  }
  bool needs_restart() const { return needs_restart_; }

 private:
  struct NewerVersion {
    const TableReference* reference = nullptr;
    KeyedRow row;
  };

  // Takes the locks from lock_index on.
  Task<Result<Flow>> lock_and_consume_row(size_t lock_index) {
    const RowLockRequest& lock = locks_[lock_index];
    const TableReference& reference = *lock.reference;
    KeyedRow& current = context_.frame.rows[reference.row_index];
    const MapId map = reference.table->id;
    EngineSession& engine = context_.get_engine();
    const size_t initial_lock_count = engine.get_row_lock_count();
    std::string_view key = current.key;
    RowRelocation last_relocation;
    RowPointer newest;
    // An update that kKeyShare does not conflict with leaves the snapshot's row valid.
    bool keeps_snapshot_row = lock.mode == RowLockMode::kKeyShare;
    // Follows the row until it is still at a key whose lock has been acquired.
    for (bool is_locked = false;;) {
      // As in PostgreSQL, a row that has been written since the statement's start is skipped, unless that would lose a
      // change.
      if (const LaterWrite write = is_locked ? LaterWrite::kNone : engine.find_later_write(map, key);
          write != LaterWrite::kNone) {
        if (write == LaterWrite::kOtherStatement && reference.lock_mode == TableLockMode::kRowExclusive)
          co_return make_triggered_change_error();
        co_return Flow::kContinue;
      }
      SIDEDB_CO_ASSIGN(auto relocation, engine.find_relocation(map, key, last_relocation.commit_lsn));
      if (relocation && relocation->new_key) [[unlikely]] {
        // The row that has moved may have been inserted after a load deleted the one that is followed.
        SIDEDB_CO_TRY(co_await engine.record_deletions_by_loads(map, key, relocation->commit_lsn));
        SIDEDB_CO_ASSIGN(relocation, engine.find_relocation(map, key, last_relocation.commit_lsn));
      }
      if (relocation) {
        engine.release_row_locks_after(initial_lock_count);  // a lock on the old key would block its insertion
        if (!relocation->new_key) co_return Flow::kContinue;
        last_relocation = *std::move(relocation);
        key = *last_relocation.new_key;
        is_locked = keeps_snapshot_row = false;
        continue;
      }
      if (std::exchange(is_locked, true)) break;
      std::optional<LockTimeoutScope> timeout;
      if (lock.conflict_action == LockConflictAction::kWait) timeout.emplace(*context_.session);
      const LockWaitPolicy policy = timeout && !keeps_snapshot_row ? LockWaitPolicy::kWait : LockWaitPolicy::kFail;
      Result<RowPointer> locked_row = co_await engine.lock_row(map, key, policy, false, lock.mode);
      if (locked_row.has_error(ErrorCode::kLockNotAvailable)) {
        if (lock.conflict_action == LockConflictAction::kSkip) co_return Flow::kContinue;
        if (timeout && keeps_snapshot_row) {
          is_locked = keeps_snapshot_row = false;
          continue;
        }
      }
      SIDEDB_CO_ASSIGN(newest, std::move(locked_row));
    }
    if (reference.lock_mode == TableLockMode::kRowShare) engine.observe_latest_commit();
    if (!newest) {
      engine.release_row_locks_after(initial_lock_count);
      co_return Flow::kContinue;
    }
    if (lock.mode == RowLockMode::kKeyShare && has_transaction_snapshot(context_.session->transaction.isolation_level))
      SIDEDB_CO_TRY(co_await check_unique_keys_unchanged(reference, key, *newest));
    if (key == current.key && newest == current.row) {
      current.row = std::move(newest);
    } else {
      if (keeps_snapshot_row) {
        SIDEDB_CO_ASSIGN(keeps_snapshot_row, have_equal_unique_keys(reference, *current.row, *newest));
      }
      if (!keeps_snapshot_row) newer_versions_.push_back({&reference, {std::string(key), std::move(newest)}});
    }
    co_return co_await continue_after_lock(lock_index);
  }

  Task<Result<Flow>> continue_after_lock(size_t lock_index) {
    if (lock_index + 1 < locks_.size()) return lock_and_consume_row(lock_index + 1);
    if (!recheck_.restart_slots.empty()) return track_and_consume_row();
    return newer_versions_.empty() ? consume_row_() : recheck_and_consume_row();
  }

  // A join produces a combination of locked rows several times, and a reevaluation produces all of its results at once.
  Task<Result<Flow>> track_and_consume_row() {
    if (needs_restart_) co_return Flow::kContinue;
    std::vector<std::string> keys;
    size_t byte_count = 0;
    for (const RowLockRequest& lock : locks_)
      byte_count += kTrackedKeyBytes + keys.emplace_back(context_.frame.rows[lock.reference->row_index].key).size();
    const auto [tracked, is_first] = is_reevaluated_by_keys_.try_emplace(std::move(keys));
    if (is_first) SIDEDB_CO_TRY(tracked_bytes_.add_bytes(byte_count));
    if (tracked->second) co_return Flow::kContinue;
    if (newer_versions_.empty()) co_return co_await consume_row_();
    if (is_first && !context_.can_restart && recheck_.reevaluation_layout && is_statement_repeatable(context_)) {
      SIDEDB_CO_ASSIGN(tracked->second, needs_reevaluation());
      if (tracked->second) co_return co_await reevaluate_and_consume_rows();
    }
    co_return co_await recheck_and_consume_row();
  }

  static std::vector<Value> list_values(const RowFrame& frame, std::span<const size_t> slots) {
    std::vector<Value> values;
    for (const size_t slot : slots) values.push_back(frame.slots[slot]);
    return values;
  }

  Result<bool> needs_reevaluation() const {
    RowFrame frame = context_.frame;
    for (const NewerVersion& version : newer_versions_) SIDEDB_TRY(version.reference->load_row(frame, version.row));
    return !std::ranges::equal(list_values(frame, recheck_.reevaluation_slots),
                               list_values(context_.frame, recheck_.reevaluation_slots), &Value::is_identical_to);
  }

  // Runs input_ at the statement's snapshot, with each locked table reduced to the newest version of its current row.
  // It leaves context_ as it was, and does not count against the row budget.
  Task<Status> append_reevaluated_rows(RowBuffer& rows) {
    RowFrame frame = context_.frame;
    auto node_states = std::exchange(context_.node_states, {});
    const uint64_t examined_row_count = std::exchange(context_.examined_row_count, 0);
    const uint64_t memory_row_count = std::exchange(context_.memory_row_count, 0);
    const uint64_t other_bytes = context_.buffered_memory.get_size_bytes() - rows.get_byte_count();
    Status status = Ok{};
    for (const RowLockRequest& lock : locks_) {
      const auto newer = std::ranges::find(newer_versions_, lock.reference, &NewerVersion::reference);
      const KeyedRow& row = newer != newer_versions_.end() ? newer->row : frame.rows[lock.reference->row_index];
      if (status) status = set_only_candidate(context_, *lock.reference, row);
    }
    if (status) status = co_await rows.append_all_rows(input_, context_);
    {
      const DetachableSection section;
      context_.node_states = std::move(node_states);
    }
    MemoryCharge& memory = context_.buffered_memory;
    memory.remove_bytes(memory.get_size_bytes() -
                        std::min(memory.get_size_bytes(), other_bytes + rows.get_byte_count()));
    context_.frame = std::move(frame);
    context_.examined_row_count = examined_row_count;
    context_.memory_row_count = memory_row_count;
    co_return status;
  }

  Task<Result<Flow>> reevaluate_and_consume_rows() {
    RowBuffer rows(*recheck_.reevaluation_layout, context_);
    SIDEDB_CO_TRY(rows.append_current_row());
    SIDEDB_CO_TRY(co_await append_reevaluated_rows(rows));
    Flow flow = Flow::kContinue;
    for (size_t i = 1; i < rows.get_row_count() && flow == Flow::kContinue; ++i) {
      if (is_time_slice_expired()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
      rows.move_row_to_frame(i);
      SIDEDB_CO_ASSIGN(flow, co_await consume_row_());
    }
    rows.move_row_to_frame(0);
    co_return flow;
  }

  // For kKeyShare the engine returns the row of a transaction's snapshot, and it knows only the primary key.
  Task<Status> check_unique_keys_unchanged(const TableReference& reference, std::string_view key,
                                           std::string_view snapshot_row) {
    SIDEDB_CO_ASSIGN(const RowPointer latest, co_await context_.get_engine().read_latest_row(reference.table->id, key));
    SIDEDB_CO_ASSIGN(const bool keeps_keys, latest ? have_equal_unique_keys(reference, snapshot_row, *latest) : false);
    if (keeps_keys) co_return Ok{};
    co_return Error{ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update"};
  }

  Task<Result<Flow>> recheck_and_consume_row() {
    const std::vector<Value> old_values = list_values(context_.frame, recheck_.restart_slots);
    for (const NewerVersion& version : newer_versions_)
      SIDEDB_CO_TRY(version.reference->load_row(context_.frame, version.row));
    if (recheck_.predicate) {
      SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*recheck_.predicate, context_));
      if (!is_true(condition)) co_return Flow::kContinue;
    }
    if (std::ranges::equal(old_values, list_values(context_.frame, recheck_.restart_slots), &Value::is_identical_to))
      co_return co_await consume_row_();
    needs_restart_ = true;
    // The restart keeps the locks. With the remaining rows locked too, none of them can cause another one.
    co_return context_.can_restart&& needs_all_rows_ ? Flow::kContinue : Flow::kStop;
  }

  const PlanNode& input_;
  const std::span<const RowLockRequest> locks_;
  const Recheck& recheck_;
  ExecutionContext& context_;
  const bool needs_all_rows_;
  const RowConsumer consume_row_;
  std::vector<NewerVersion> newer_versions_;  // of the current row
  bool needs_restart_ = false;
  // By the keys that the locked rows have at the snapshot. Empty without restart_slots.
  std::map<std::vector<std::string>, bool> is_reevaluated_by_keys_;
  BufferedByteCount tracked_bytes_{context_};
};

class LockNode : public PlanNode {
 public:
  LockNode(PlanNodePointer input, std::vector<RowLockRequest> locks, Recheck recheck)
      : input_(std::move(input)), locks_(std::move(locks)), recheck_(std::move(recheck)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    RowLocker locker(*input_, locks_, recheck_, context, expected_row_count == kAllRows, consume_row);
    const auto lock_input_row = [&] { return locker.lock_current_row(); };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, expected_row_count, lock_input_row));
    if (locker.needs_restart()) co_return make_restart_error();
    co_return Ok{};
  }

 private:
  PlanNodePointer input_;
  std::vector<RowLockRequest> locks_;
  Recheck recheck_;
};

class WrittenRowFilter : public PlanNode {
 public:
  WrittenRowFilter(PlanNodePointer input, std::vector<RowLockRequest> locks)
      : input_(std::move(input)), locks_(std::move(locks)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto is_written = [&](const RowLockRequest& lock) {
      const std::string& key = context.frame.rows[lock.reference->row_index].key;
      return context.get_engine().find_later_write(lock.reference->table->id, key) != LaterWrite::kNone;
    };
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      if (std::ranges::any_of(locks_, is_written)) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row);
  }

 private:
  PlanNodePointer input_;
  std::vector<RowLockRequest> locks_;
};

}  // namespace

PlanNodePointer make_written_row_filter(PlanNodePointer input, std::vector<RowLockRequest> locks) {
  return std::make_unique<WrittenRowFilter>(std::move(input), std::move(locks));
}

PlanNodePointer make_lock_node(PlanNodePointer input, std::vector<RowLockRequest> locks, Recheck recheck) {
  return std::make_unique<LockNode>(std::move(input), std::move(locks), std::move(recheck));
}

}  // namespace sidedb
