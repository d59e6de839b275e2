#include "sql/executor/modification_nodes.h"

#include <absl/container/flat_hash_set.h>

#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

// The number of VALUES rows that are inserted without yielding to the loop.
constexpr size_t kRowsPerYield = 256;

// One execution of an INSERT.
class RowInserter {
 public:
  RowInserter(const TableReference& target, const ConflictClause& conflict_clause, ExecutionContext& context)
      : target_(target), conflict_clause_(conflict_clause), context_(context), writer_(target, context) {}

  // Returns the row that was inserted or updated; its row is null if there is none.
  Task<Result<KeyedRow>> insert_row(const ExpressionList& column_values) {
    KeyedRow proposed;
    SIDEDB_CO_ASSIGN(proposed.row, co_await writer_.build_row(column_values));
    SIDEDB_CO_ASSIGN(proposed.key, writer_.compute_primary_key(*proposed.row));
    if (conflict_clause_.action == ConflictAction::kDoNothing && !is_repeatable_read()) {
      // A visible row is skipped without being locked.
      SIDEDB_CO_ASSIGN(const RowPointer row, co_await context_.get_engine().read_row(target_.table->id, proposed.key));
      if (row) co_return KeyedRow{};
    }
    SIDEDB_CO_ASSIGN(RowPointer existing_row, co_await writer_.lock_key(proposed.key, true));
    if (existing_row) co_return co_await resolve_conflict(std::move(proposed), std::move(existing_row));
    SIDEDB_CO_TRY(writer_.insert_row(proposed));
    if (conflict_clause_.action == ConflictAction::kUpdate) written_keys_.insert(proposed.key);
    co_return proposed;
  }

 private:
  bool is_repeatable_read() const {
    return context_.session->transaction.isolation_level == IsolationLevel::kRepeatableRead;
  }

  Task<Result<KeyedRow>> resolve_conflict(KeyedRow proposed, RowPointer existing_row) {
    if (conflict_clause_.action == ConflictAction::kFail) co_return writer_.make_duplicate_key_error(*proposed.row);
    // A conflict with a version after the snapshot is a serialization failure.
    if (is_repeatable_read()) SIDEDB_CO_TRY(co_await writer_.lock_key(proposed.key, false));
    if (conflict_clause_.action == ConflictAction::kDoNothing) co_return KeyedRow{};
    if (written_keys_.contains(proposed.key)) {
      co_return Error{ErrorCode::kCardinalityViolation,
                      "ON CONFLICT DO UPDATE command cannot affect row a second time"};
    }
    SIDEDB_CO_TRY(target_.load_row(context_.frame, {proposed.key, std::move(existing_row)}));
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
    RowInserter inserter(target_, conflict_clause_, context);
    const auto insert_rows = [&]() -> Task<Result<Flow>> {
      for (size_t i = 0; i < rows_.size(); ++i) {
        if ((i + 1) % kRowsPerYield == 0) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        SIDEDB_CO_ASSIGN(KeyedRow row, co_await inserter.insert_row(rows_[i]));
        if (!row.row) continue;
        SIDEDB_CO_TRY(target_.load_written_row(context.frame, std::move(row)));
        SIDEDB_CO_TRY(co_await consume_row());
      }
      co_return Flow::kContinue;
    };
    co_return co_await input_->produce_rows(context, kAllRows, insert_rows);
  }

 private:
  PlanNodePointer input_;
  const TableReference& target_;
  std::vector<ExpressionList> rows_;
  ConflictClause conflict_clause_;
};

// Updates the input's rows, or deletes them if it has no assignments.
class ChangeNode : public PlanNode {
 public:
  ChangeNode(PlanNodePointer input, const TableReference& target, std::optional<RowAssignments> assignments)
      : input_(std::move(input)), target_(target), assignments_(std::move(assignments)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    TableWriter writer(target_, context);
    const auto change_row = [&]() -> Task<Result<Flow>> {
      const KeyedRow& old_row = context.frame.rows[target_.row_index];
      if (assignments_) {
        SIDEDB_CO_ASSIGN(KeyedRow new_row, co_await writer.update_row(old_row, *assignments_));
        SIDEDB_CO_TRY(target_.load_written_row(context.frame, std::move(new_row)));
      } else {
        SIDEDB_CO_TRY(writer.delete_row(old_row));
      }
      SIDEDB_CO_TRY(co_await consume_row());
      co_return Flow::kContinue;
    };
    co_return co_await input_->produce_rows(context, kAllRows, change_row);
  }

 private:
  PlanNodePointer input_;
  const TableReference& target_;
  std::optional<RowAssignments> assignments_;
};

}  // namespace

PlanNodePointer make_insert_node(PlanNodePointer input, const TableReference& target, std::vector<ExpressionList> rows,
                                 ConflictClause conflict_clause) {
  return std::make_unique<InsertNode>(std::move(input), target, std::move(rows), std::move(conflict_clause));
}

PlanNodePointer make_update_node(PlanNodePointer input, const TableReference& target, RowAssignments assignments) {
  return std::make_unique<ChangeNode>(std::move(input), target, std::move(assignments));
}

PlanNodePointer make_delete_node(PlanNodePointer input, const TableReference& target) {
  return std::make_unique<ChangeNode>(std::move(input), target, std::nullopt);
}

}  // namespace sidedb
