#include "sql/executor/modification_nodes.h"

#include <absl/container/flat_hash_set.h>

#include "sql/constraints/foreign_key_queue.h"
#include "sql/constraints/unique_check_batch.h"
#include "sql/executor/statement_view.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

// The number of VALUES rows that are inserted without yielding to the loop.
constexpr size_t kRowsPerYield = 256;
// The first rows of an INSERT are checked at once, so that a short one evaluates no row after a duplicate.
constexpr size_t kUnbatchedRowCount = 16;

const KeyedRow kNoRow;

using ConstraintsPointer = std::shared_ptr<const TableConstraints>;

// One execution of an INSERT.
class RowInserter {
 public:
  RowInserter(const TableReference& target, const ConflictClause& conflict_clause, ExecutionContext& context,
              ConstraintsPointer constraints)
      : target_(target),
        conflict_clause_(conflict_clause),
        context_(context),
        writer_(target, context, std::move(constraints)) {}

  // Returns the row that was inserted or updated; its row is null if there is none.
  Task<Result<KeyedRow>> insert_row(const ExpressionList& column_values) {
    KeyedRow proposed;
    SIDEDB_CO_ASSIGN(proposed.row, co_await writer_.build_row(column_values));
    if (!proposed.row) co_return proposed;
    SIDEDB_CO_ASSIGN(proposed.key, writer_.compute_primary_key(*proposed.row));
    if (conflict_clause_.action == ConflictAction::kFail) {
      SIDEDB_CO_ASSIGN(const RowPointer existing_row, co_await writer_.lock_new_key(proposed.key));
      if (existing_row) co_return writer_.make_duplicate_key_error(*proposed.row);
    } else {
      initial_lock_count_ = context_.get_engine().get_row_lock_count();
      SIDEDB_CO_ASSIGN(KeyedRow existing, co_await find_conflict_or_lock_keys(proposed));
      if (existing.row) co_return co_await resolve_conflict(std::move(proposed), std::move(existing));
    }
    if (writer_.get_constraints() != nullptr) SIDEDB_CO_TRY(co_await check_constraints(proposed));
    SIDEDB_CO_TRY(writer_.replace_row(kNoRow, proposed));
    if (writer_.has_triggers()) SIDEDB_CO_TRY(co_await writer_.add_row_events(kNoRow.row, proposed.row));
    if (conflict_clause_.action == ConflictAction::kUpdate) written_keys_.insert(proposed.key);
    co_return proposed;
  }

  TableWriter& get_writer() { return writer_; }
  bool has_batched_checks() const { return unique_checks_ != nullptr; }
  Task<Status> run_batched_checks() { return unique_checks_->check_rows(); }

 private:
  Task<Status> check_constraints(const KeyedRow& row) {
    const TableConstraints& constraints = *writer_.get_constraints();
    if (conflict_clause_.action == ConflictAction::kFail && !context_.calls_volatile_routines &&
        checked_row_count_++ == kUnbatchedRowCount && !may_call_routines_on_write(*target_.table)) {
      unique_checks_ = std::make_unique<UniqueCheckBatch>(constraints, context_);
    }
    if (!unique_checks_)
      co_return co_await constraints.prepare_write(context_, kNoRow, row, conflict_clause_.arbiter_indexes);
    SIDEDB_CO_TRY(co_await unique_checks_->add_row(row, checked_row_count_));
    co_return co_await constraints.prepare_write(context_, kNoRow, row, unique_checks_->get_index_positions());
  }

  bool keeps_snapshot() const { return has_transaction_snapshot(context_.session->transaction.isolation_level); }

  void release_new_locks() { context_.get_engine().release_row_locks_after(initial_lock_count_); }

  // The row that conflicts with proposed in an arbiter. If there is none, the result's row is null, and the primary key
  // and the arbiters' values are locked. Like every writer, it locks a row before any unique value, and the values in
  // the order of the indexes. So it gives them up before it turns to a row that has appeared meanwhile.
  Task<Result<KeyedRow>> find_conflict_or_lock_keys(const KeyedRow& proposed) {
    const std::vector<size_t>& arbiters = conflict_clause_.arbiter_indexes;
    for (;; release_new_locks()) {
      SIDEDB_CO_ASSIGN(KeyedRow existing, co_await find_committed_conflict(proposed));
      if (existing.row) co_return existing;
      SIDEDB_CO_ASSIGN(RowPointer row_at_key, co_await writer_.lock_new_key(proposed.key));
      if (row_at_key && conflict_clause_.is_primary_key_arbiter) co_return KeyedRow{proposed.key, row_at_key};
      for (size_t i = 0; !arbiters.empty() && i <= arbiters.back() && !existing.row; ++i) {
        SIDEDB_CO_TRY(co_await writer_.get_constraints()->lock_unique_value(context_, i, proposed.row));
        if (std::ranges::count(arbiters, i) == 0) continue;
        SIDEDB_CO_ASSIGN(existing, co_await find_index_conflict(i, proposed, false));
      }
      if (existing.row) continue;
      if (row_at_key) co_return writer_.make_duplicate_key_error(*proposed.row);
      co_return KeyedRow{};
    }
  }

  // DO UPDATE locks the conflicting row. DO NOTHING waits only for a transaction that is removing the row or its value.
  // Without a conflict, no new lock is held afterwards.
  Task<Result<KeyedRow>> find_committed_conflict(const KeyedRow& proposed) {
    const bool is_update = conflict_clause_.action == ConflictAction::kUpdate;
    for (const size_t index_position : conflict_clause_.arbiter_indexes) {
      SIDEDB_CO_ASSIGN(KeyedRow existing, co_await find_index_conflict(index_position, proposed, is_update));
      if (existing.row && !is_update) {
        SIDEDB_CO_TRY(co_await writer_.get_constraints()->lock_unique_value(context_, index_position, proposed.row));
        SIDEDB_CO_ASSIGN(existing, co_await find_index_conflict(index_position, proposed, false));
      }
      if (!existing.row || !is_update) release_new_locks();
      if (existing.row) co_return existing;
    }
    EngineSession& engine = context_.get_engine();
    if (is_update || !conflict_clause_.is_primary_key_arbiter || keeps_snapshot() ||
        engine.is_row_being_removed(target_.table->id, proposed.key))
      co_return KeyedRow{};
    SIDEDB_CO_ASSIGN(RowPointer row, co_await engine.read_latest_row(target_.table->id, proposed.key));
    co_return KeyedRow{proposed.key, std::move(row)};
  }

  Task<Result<KeyedRow>> find_index_conflict(size_t index_position, const KeyedRow& proposed, bool locks_row) {
    return writer_.get_constraints()->find_conflicting_row(context_, index_position, proposed.row, locks_row);
  }

  Task<Result<KeyedRow>> resolve_conflict(KeyedRow proposed, KeyedRow existing) {
    // A conflict with a version after the snapshot is a serialization failure.
    if (keeps_snapshot()) SIDEDB_CO_TRY(co_await writer_.lock_key(existing.key, false));
    if (conflict_clause_.action == ConflictAction::kDoNothing) {
      release_new_locks();
      co_return KeyedRow{};
    }
    const LaterWrite later_write = context_.get_engine().find_later_write(target_.table->id, existing.key);
    const bool is_written_here = written_keys_.contains(existing.key);
    if (is_written_here || later_write != LaterWrite::kNone) {
      if (!is_written_here && later_write == LaterWrite::kOwnStatement && conflict_clause_.has_subquery) {
        // PostgreSQL may not have run the other write yet, if only this clause reads its WITH query.
        co_return Error{
            ErrorCode::kFeatureNotSupported,
            "ON CONFLICT DO UPDATE with a subquery is not supported for a row that a WITH query also writes"};
      }
      co_return Error{ErrorCode::kCardinalityViolation,
                      "ON CONFLICT DO UPDATE command cannot affect row a second time"};
    }
    SIDEDB_CO_TRY(target_.load_row(context_.frame, std::move(existing)));
    SIDEDB_CO_TRY(conflict_clause_.excluded->load_row(context_.frame, std::move(proposed)));
    if (conflict_clause_.predicate) {
      SIDEDB_CO_ASSIGN(const Value condition, co_await evaluate_expression(*conflict_clause_.predicate, context_));
      if (!is_true(condition)) co_return KeyedRow{};
    }
    SIDEDB_CO_ASSIGN(KeyedRow updated,
                     co_await writer_.update_row(context_.frame.rows[target_.row_index], conflict_clause_.assignments));
    written_keys_.insert(updated.key);
    co_return updated;
  }

  const TableReference& target_;
  const ConflictClause& conflict_clause_;
  ExecutionContext& context_;
  TableWriter writer_;
  absl::flat_hash_set<std::string> written_keys_;
  size_t initial_lock_count_ = 0;  // of the transaction, before the current row
  size_t checked_row_count_ = 0;
  std::unique_ptr<UniqueCheckBatch> unique_checks_;
};

class InsertNode : public PlanNode {
 public:
  InsertNode(PlanNodePointer input, const TableReference& target, std::vector<ExpressionList> rows,
             ConflictClause conflict_clause)
      : input_(std::move(input)),
        target_(target),
        rows_(std::move(rows)),
        conflict_clause_(std::move(conflict_clause)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    ConstraintsPointer constraints;
    if (has_constraints_) {
      SIDEDB_CO_ASSIGN(constraints, TableConstraints::get_instance(*context.session, target_.table));
    }
    RowInserter inserter(target_, conflict_clause_, context, std::move(constraints));
    TableWriter& writer = inserter.get_writer();
    const bool has_update_triggers = writer.has_triggers() && conflict_clause_.action == ConflictAction::kUpdate;
    if (writer.has_triggers()) SIDEDB_CO_TRY(co_await writer.begin_operation(kOnInsert));
    if (has_update_triggers) SIDEDB_CO_TRY(co_await writer.begin_operation(kOnUpdate));
    const auto insert_rows = [&]() -> Task<Result<Flow>> {
      for (size_t i = 0; i < rows_.size(); ++i) {
        if ((i + 1) % kRowsPerYield == 0 || (i > 0 && is_time_slice_expired()))
          SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        SIDEDB_CO_ASSIGN(KeyedRow row, co_await inserter.insert_row(rows_[i]));
        if (!row.row) continue;
        SIDEDB_CO_TRY(target_.load_written_row(context.frame, std::move(row)));
        SIDEDB_CO_TRY(co_await consume_row());
      }
      co_return Flow::kContinue;
    };
    Status status = co_await input_->produce_rows(context, kAllRows, insert_rows);
    if (inserter.has_batched_checks()) SIDEDB_CO_TRY(co_await inserter.run_batched_checks());
    if (status && has_update_triggers) SIDEDB_CO_TRY(co_await writer.end_operation(kOnUpdate));
    if (status && writer.has_triggers()) SIDEDB_CO_TRY(co_await writer.end_operation(kOnInsert));
    co_return status;
  }

 private:
  PlanNodePointer input_;
  const TableReference& target_;
  const bool has_constraints_ = has_constraints(*target_.table);
  std::vector<ExpressionList> rows_;
  ConflictClause conflict_clause_;
};

Error make_row_order_error(const Error& violation) {
  return {ErrorCode::kFeatureNotSupported,
          "an UPDATE that gives a row the unique key of another row that it also updates is not supported",
          violation.detail, "Move the keys to unused values first, or update the rows one by one in a suitable order."};
}

// Updates the input's rows, or deletes them if it has no assignments.
class ChangeNode : public PlanNode {
 public:
  ChangeNode(PlanNodePointer input, const TableReference& target, std::optional<RowAssignments> assignments)
      : input_(std::move(input)), target_(target), assignments_(std::move(assignments)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    ConstraintsPointer constraints;
    if (has_constraints_) {
      SIDEDB_CO_ASSIGN(constraints, TableConstraints::get_instance(*context.session, target_.table));
    }
    TableWriter writer(target_, context, std::move(constraints));
    const TriggerFlag operation = assignments_ ? kOnUpdate : kOnDelete;
    if (writer.has_triggers()) SIDEDB_CO_TRY(co_await writer.begin_operation(operation));
    // A duplicate is certain only if no remaining row gives the value up. Otherwise the outcome depends on the order of
    // the rows, which in PostgreSQL is their physical order.
    Status violation = Ok{};
    const auto change_row = [&]() -> Task<Result<Flow>> {
      const KeyedRow& old_row = context.frame.rows[target_.row_index];
      if (!violation) {
        SIDEDB_CO_ASSIGN(const bool is_order_dependent, co_await writer.frees_rejected_value(old_row, *assignments_));
        if (is_order_dependent) co_return make_row_order_error(violation.get_error());
        co_return Flow::kContinue;
      }
      if (assignments_) {
        Result<KeyedRow> new_row = co_await writer.update_row(old_row, *assignments_);
        if (new_row.has_error(ErrorCode::kUniqueViolation)) {
          violation = new_row.get_error();
          co_return Flow::kContinue;
        }
        SIDEDB_CO_TRY(new_row);
        if (!new_row->row) co_return Flow::kContinue;
        SIDEDB_CO_TRY(target_.load_written_row(context.frame, *std::move(new_row)));
      } else {
        SIDEDB_CO_ASSIGN(const bool is_deleted, co_await writer.delete_row(old_row));
        if (!is_deleted) co_return Flow::kContinue;
      }
      SIDEDB_CO_TRY(co_await consume_row());
      co_return Flow::kContinue;
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, kAllRows, change_row));
    if (violation && writer.has_triggers()) SIDEDB_CO_TRY(co_await writer.end_operation(operation));
    co_return violation;
  }

 private:
  PlanNodePointer input_;
  const TableReference& target_;
  const bool has_constraints_ = has_constraints(*target_.table);
  std::optional<RowAssignments> assignments_;
};

PlanNodePointer add_foreign_key_scope(const TableReference& target, PlanNodePointer node) {
  return has_foreign_key_events(*target.table) ? make_foreign_key_scope_node(std::move(node)) : std::move(node);
}

}  // namespace

PlanNodePointer make_insert_node(PlanNodePointer input, const TableReference& target, std::vector<ExpressionList> rows,
                                 ConflictClause conflict_clause) {
  return add_foreign_key_scope(
      target, std::make_unique<InsertNode>(std::move(input), target, std::move(rows), std::move(conflict_clause)));
}

PlanNodePointer make_update_node(PlanNodePointer input, const TableReference& target, RowAssignments assignments) {
  return add_foreign_key_scope(target, std::make_unique<ChangeNode>(std::move(input), target, std::move(assignments)));
}

PlanNodePointer make_delete_node(PlanNodePointer input, const TableReference& target) {
  return add_foreign_key_scope(target, std::make_unique<ChangeNode>(std::move(input), target, std::nullopt));
}

}  // namespace sidedb
