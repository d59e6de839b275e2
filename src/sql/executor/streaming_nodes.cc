// The plan nodes that handle one row at a time.
#include "sql/executor/original_rows.h"
#include "sql/executor/plan_node.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

class SingleRowNode : public PlanNode {
 public:
  Task<Status> produce_rows(ExecutionContext& /*context*/, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_TRY(co_await consume_row());
    co_return Ok{};
  }
};

class FilterNode : public PlanNode {
 public:
  FilterNode(PlanNodePointer input, ExpressionPointer predicate)
      : input_(std::move(input)), predicate_(std::move(predicate)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*predicate_, context));
      if (!is_true(condition)) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row);
  }

 private:
  PlanNodePointer input_;
  ExpressionPointer predicate_;
};

class ProjectionNode : public PlanNode {
 public:
  ProjectionNode(PlanNodePointer input, std::vector<Projection> projections)
      : input_(std::move(input)), projections_(std::move(projections)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto project_row = [&]() -> Task<Result<Flow>> {
      for (const Projection& projection : projections_) {
        SIDEDB_CO_ASSIGN(context.frame.slots[projection.slot],
                         co_await evaluate_expression(*projection.expression, context));
      }
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, project_row);
  }

 private:
  PlanNodePointer input_;
  std::vector<Projection> projections_;
};

class LimitNode : public PlanNode {
 public:
  LimitNode(PlanNodePointer input, ExpressionPointer limit, ExpressionPointer offset)
      : input_(std::move(input)), limit_(std::move(limit)), offset_(std::move(offset)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_ASSIGN(int64_t offset, co_await evaluate_count(offset_, 0, context));
    if (offset < 0) co_return Error{ErrorCode::kInvalidRowCountInOffset, "OFFSET must not be negative"};
    SIDEDB_CO_ASSIGN(int64_t limit, co_await evaluate_count(limit_, std::numeric_limits<int64_t>::max(), context));
    if (limit < 0) co_return Error{ErrorCode::kInvalidRowCountInLimit, "LIMIT must not be negative"};
    if (limit == 0) co_return Ok{};
    const auto limit_row = [&]() -> Task<Result<Flow>> {
      if (offset-- > 0) co_return Flow::kContinue;
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      co_return --limit == 0 ? Flow::kStop : flow;
    };
    co_return co_await input_->produce_rows(context, std::min<uint64_t>(limit, expected_row_count) + offset, limit_row);
  }

 private:
  static Task<Result<int64_t>> evaluate_count(const ExpressionPointer& count, int64_t default_count,
                                              ExecutionContext& context) {
    if (!count) co_return default_count;
    SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_expression(*count, context));
    co_return value.is_null() ? default_count : value.get_integer();
  }

  PlanNodePointer input_;
  ExpressionPointer limit_;
  ExpressionPointer offset_;
};

Result<bool> have_equal_unique_keys(const TableReference& reference, std::string_view row, std::string_view other_row) {
  CellList cells;
  CellList other_cells;
  SIDEDB_TRY(reference.decode_row(row, cells));
  SIDEDB_TRY(reference.decode_row(other_row, other_cells));
  for (size_t i = 0; i < reference.table->indexes.size(); ++i) {
    if (!reference.table->indexes[i].is_unique) continue;
    std::string key;
    std::string other_key;
    SIDEDB_TRY(reference.codec.get_index_codec(i).append_key(key, cells));
    SIDEDB_TRY(reference.codec.get_index_codec(i).append_key(other_key, other_cells));
    if (key != other_key) return false;
  }
  return true;
}

class LockNode : public PlanNode {
 public:
  LockNode(PlanNodePointer input, const TableReference& reference, ExpressionPointer predicate, RowLockMode mode,
           LockConflictAction conflict_action)
      : input_(std::move(input)),
        reference_(reference),
        predicate_(std::move(predicate)),
        mode_(mode),
        conflict_action_(conflict_action) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto lock_input_row = [&] { return lock_and_consume_row(context, consume_row); };
    co_return co_await input_->produce_rows(context, expected_row_count, lock_input_row);
  }

 private:
  Task<Result<Flow>> lock_and_consume_row(ExecutionContext& context, RowConsumer consume_row) const {
    const KeyedRow& current = context.frame.rows[reference_.row_index];
    const MapId map = reference_.table->id;
    EngineSession& engine = context.get_engine();
    // As in PostgreSQL, a row that the statement itself has written is skipped.
    if (context.original_rows != nullptr && context.original_rows->find_row(map, current.key) != nullptr)
      co_return Flow::kContinue;
    const size_t initial_lock_count = engine.get_row_lock_count();
    std::string_view key = current.key;
    RowRelocation last_relocation;
    RowPointer newest;
    // An update that kKeyShare does not conflict with leaves the snapshot's row valid.
    bool keeps_snapshot_row = mode_ == RowLockMode::kKeyShare;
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
      if (conflict_action_ == LockConflictAction::kWait) timeout.emplace(*context.session);
      const LockWaitPolicy policy = timeout && !keeps_snapshot_row ? LockWaitPolicy::kWait : LockWaitPolicy::kFail;
      Result<RowPointer> locked_row = co_await engine.lock_row(map, key, policy, false, mode_);
      if (timeout && keeps_snapshot_row && locked_row.has_error(ErrorCode::kLockNotAvailable)) {
        is_locked = keeps_snapshot_row = false;
        continue;
      }
      if (conflict_action_ == LockConflictAction::kSkip && locked_row.has_error(ErrorCode::kLockNotAvailable)) {
        co_return Flow::kContinue;
      }
      SIDEDB_CO_ASSIGN(newest, std::move(locked_row));
    }
    if (reference_.lock_mode == TableLockMode::kRowShare) engine.observe_latest_commit();
    if (!newest) {
      engine.release_row_locks_after(initial_lock_count);
      co_return Flow::kContinue;
    }
    if (mode_ == RowLockMode::kKeyShare && has_transaction_snapshot(context.session->transaction.isolation_level)) {
      // The engine has returned the snapshot's row, and knows only the primary key.
      SIDEDB_CO_ASSIGN(const RowPointer latest, co_await engine.read_latest_row(map, key));
      SIDEDB_CO_ASSIGN(const bool keeps_keys, latest ? have_equal_unique_keys(reference_, *newest, *latest) : false);
      if (!keeps_keys)
        co_return Error{ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update"};
    }
    if (keeps_snapshot_row && newest != current.row) {
      SIDEDB_CO_ASSIGN(keeps_snapshot_row, have_equal_unique_keys(reference_, *current.row, *newest));
    }
    if (!keeps_snapshot_row && (newest != current.row || key != current.key)) {
      SIDEDB_CO_TRY(reference_.load_row(context.frame, {std::string(key), std::move(newest)}));
      if (predicate_) {
        SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*predicate_, context));
        if (!is_true(condition)) co_return Flow::kContinue;
      }
    }
    co_return co_await consume_row();
  }

  PlanNodePointer input_;
  const TableReference& reference_;
  ExpressionPointer predicate_;
  RowLockMode mode_;
  LockConflictAction conflict_action_;
};

}  // namespace

Task<Status> compute_projections(std::span<const Projection> projections, ExecutionContext& context) {
  for (const auto& [expression, slot] : projections) {
    SIDEDB_CO_ASSIGN(context.frame.slots[slot], co_await evaluate_expression(*expression, context));
  }
  co_return Ok{};
}

PlanNodePointer make_single_row_node() { return std::make_unique<SingleRowNode>(); }

PlanNodePointer make_filter_node(PlanNodePointer input, ExpressionPointer predicate) {
  if (!predicate) return input;
  return std::make_unique<FilterNode>(std::move(input), std::move(predicate));
}

PlanNodePointer make_projection_node(PlanNodePointer input, std::vector<Projection> projections) {
  if (projections.empty()) return input;
  return std::make_unique<ProjectionNode>(std::move(input), std::move(projections));
}

PlanNodePointer make_limit_node(PlanNodePointer input, ExpressionPointer limit, ExpressionPointer offset) {
  if (!limit && !offset) return input;
  return std::make_unique<LimitNode>(std::move(input), std::move(limit), std::move(offset));
}

PlanNodePointer make_lock_node(PlanNodePointer input, const TableReference& reference, ExpressionPointer predicate,
                               RowLockMode mode, LockConflictAction conflict_action) {
  return std::make_unique<LockNode>(std::move(input), reference, std::move(predicate), mode, conflict_action);
}

}  // namespace sidedb
