#include "sql/executor/lock_node.h"

#include "sql/executor/original_rows.h"
#include "sql/executor/restart_node.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

Result<bool> have_equal_unique_keys(const TableReference& reference, std::string_view row, std::string_view other_row) {
  CellList cells;
  CellList other_cells;
  SIDEDB_TRY(reference.decode_row(row, cells));
  SIDEDB_TRY(reference.decode_row(other_row, other_cells));
  for (size_t i = 0; i < reference.table->indexes.size(); ++i) {
    if (!reference.table->indexes[i].is_unique) continue;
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
  RowLocker(std::span<const RowLockRequest> locks, const Recheck& recheck, ExecutionContext& context,
            bool needs_all_rows, RowConsumer consume_row)
      : locks_(locks),
        recheck_(recheck),
        context_(context),
        needs_all_rows_(needs_all_rows),
        consume_row_(consume_row) {}

  Task<Result<Flow>> lock_current_row() {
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
    // As in PostgreSQL, a row that the statement itself has written is skipped.
    if (context_.original_rows != nullptr && context_.original_rows->find_row(map, current.key) != nullptr)
      co_return Flow::kContinue;
    const size_t initial_lock_count = engine.get_row_lock_count();
    std::string_view key = current.key;
    RowRelocation last_relocation;
    RowPointer newest;
    // An update that kKeyShare does not conflict with leaves the snapshot's row valid.
    bool keeps_snapshot_row = lock.mode == RowLockMode::kKeyShare;
    // Follows the row until it is still at a key whose lock has been acquired.
    for (bool is_locked = false;;) {
      SIDEDB_CO_ASSIGN(auto relocation, engine.find_relocation(map, key, last_relocation.commit_lsn));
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
    return newer_versions_.empty() && !needs_restart_ ? consume_row_() : recheck_and_consume_row();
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
    if (needs_restart_) co_return Flow::kContinue;
    const auto get_slot = [&](size_t slot) -> const Value& { return context_.frame.slots[slot]; };
    std::vector<Value> old_values;
    std::ranges::transform(recheck_.restart_slots, std::back_inserter(old_values), get_slot);
    for (const NewerVersion& version : newer_versions_)
      SIDEDB_CO_TRY(version.reference->load_row(context_.frame, version.row));
    if (recheck_.predicate) {
      SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*recheck_.predicate, context_));
      if (!is_true(condition)) co_return Flow::kContinue;
    }
    if (std::ranges::equal(old_values, recheck_.restart_slots, &Value::is_identical_to, {}, get_slot))
      co_return co_await consume_row_();
    needs_restart_ = true;
    // The restart keeps the locks. With the remaining rows locked too, none of them can cause another one.
    co_return context_.can_restart&& needs_all_rows_ ? Flow::kContinue : Flow::kStop;
  }

  const std::span<const RowLockRequest> locks_;
  const Recheck& recheck_;
  ExecutionContext& context_;
  const bool needs_all_rows_;
  const RowConsumer consume_row_;
  std::vector<NewerVersion> newer_versions_;  // of the current row
  bool needs_restart_ = false;
};

class LockNode : public PlanNode {
 public:
  LockNode(PlanNodePointer input, std::vector<RowLockRequest> locks, Recheck recheck)
      : input_(std::move(input)), locks_(std::move(locks)), recheck_(std::move(recheck)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    RowLocker locker(locks_, recheck_, context, expected_row_count == kAllRows, consume_row);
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

}  // namespace

PlanNodePointer make_lock_node(PlanNodePointer input, std::vector<RowLockRequest> locks, Recheck recheck) {
  return std::make_unique<LockNode>(std::move(input), std::move(locks), std::move(recheck));
}

}  // namespace sidedb
