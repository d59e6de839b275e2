#include "sql/executor/merge_node.h"

#include <absl/container/flat_hash_set.h>

#include "sql/constraints/foreign_key_queue.h"
#include "sql/constraints/table_constraints.h"
#include "sql/executor/lock_node.h"
#include "sql/executor/source_nodes.h"
#include "sql/executor/statement_view.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

class MergeNode : public PlanNode {
 public:
  MergeNode(PlanNodePointer input, TableReference& target, const ExpressionPointer& join_condition,
            std::vector<MergeAction> actions)
      : input_(std::move(input)),
        target_(target),
        actions_(std::move(actions)),
        update_lock_(make_lock_node(make_single_row_node(), {{&target, RowLockMode::kNoKeyUpdate}}, {join_condition})),
        delete_lock_(make_lock_node(make_single_row_node(), {{&target, RowLockMode::kUpdate}}, {join_condition})) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    std::shared_ptr<const TableConstraints> constraints;
    if (has_constraints(*target_.table)) {
      SIDEDB_CO_ASSIGN(constraints, TableConstraints::get_instance(*context.session, target_.table));
    }
    Execution execution{context, TableWriter(target_, context, std::move(constraints)), consume_row};
    const std::vector<TriggerFlag> operations =
        execution.writer.has_triggers() ? list_operations() : std::vector<TriggerFlag>();
    for (const TriggerFlag operation : operations) SIDEDB_CO_TRY(co_await execution.writer.begin_operation(operation));
    const auto merge_row = [&]() -> Task<Result<Flow>> {
      bool is_matched = bool(context.frame.rows[target_.row_index].row);
      if (is_matched) {
        SIDEDB_CO_ASSIGN(is_matched, co_await merge_matched_row(execution));
      }
      if (!is_matched) SIDEDB_CO_TRY(co_await merge_unmatched_row(execution));
      co_return Flow::kContinue;
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, kAllRows, merge_row));
    for (size_t i = operations.size(); i > 0; --i)
      SIDEDB_CO_TRY(co_await execution.writer.end_operation(operations[i - 1]));
    co_return Ok{};
  }

 private:
  struct Execution {
    ExecutionContext& context;
    TableWriter writer;
    RowConsumer consume_row;
    absl::flat_hash_set<std::string> changed_keys;  // as the join has read them
  };

  // In the order of their BEFORE STATEMENT triggers.
  std::vector<TriggerFlag> list_operations() const {
    std::vector<TriggerFlag> operations;
    if (std::ranges::count(actions_, MergeCommand::kInsert, &MergeAction::command) > 0) operations.push_back(kOnInsert);
    if (std::ranges::count(actions_, MergeCommand::kUpdate, &MergeAction::command) > 0) operations.push_back(kOnUpdate);
    if (std::ranges::count(actions_, MergeCommand::kDelete, &MergeAction::command) > 0) operations.push_back(kOnDelete);
    return operations;
  }

  // Null if no action writes a row.
  Task<Result<const MergeAction*>> choose_action(ExecutionContext& context, bool is_matched) const {
    for (const MergeAction& action : actions_) {
      if (action.is_matched != is_matched) continue;
      if (action.condition) {
        SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_expression(*action.condition, context));
        if (!is_true(value)) continue;
      }
      co_return action.command == MergeCommand::kNothing ? nullptr : &action;
    }
    co_return nullptr;
  }

  // Returns false if another transaction has deleted the row, or its new version does not match.
  Task<Result<bool>> merge_matched_row(Execution& execution) const {
    ExecutionContext& context = execution.context;
    const KeyedRow joined_row = context.frame.rows[target_.row_index];
    SIDEDB_CO_ASSIGN(const MergeAction* action, co_await choose_action(context, /*is_matched=*/true));
    if (action == nullptr) co_return true;
    const LaterWrite later_write = context.get_engine().find_later_write(target_.table->id, joined_row.key);
    if (later_write == LaterWrite::kOtherStatement) co_return make_triggered_change_error();
    if (later_write == LaterWrite::kOwnStatement || execution.changed_keys.contains(joined_row.key)) {
      co_return Error{ErrorCode::kCardinalityViolation, "MERGE command cannot affect row a second time", "",
                      "Ensure that not more than one source row matches any one target row."};
    }
    bool is_matched = false;
    const auto change_locked_row = [&]() -> Task<Result<Flow>> {
      is_matched = true;
      if (*context.frame.rows[target_.row_index].row != *joined_row.row) {
        SIDEDB_CO_ASSIGN(action, co_await choose_action(context, /*is_matched=*/true));
        if (action == nullptr) co_return Flow::kContinue;
      }
      execution.changed_keys.insert(joined_row.key);
      SIDEDB_CO_TRY(co_await change_row(execution, *action));
      co_return Flow::kContinue;
    };
    const PlanNode& lock = action->command == MergeCommand::kDelete ? *delete_lock_ : *update_lock_;
    SIDEDB_CO_TRY(co_await lock.produce_rows(context, kAllRows, change_locked_row));
    co_return is_matched;
  }

  Task<Status> change_row(Execution& execution, const MergeAction& action) const {
    ExecutionContext& context = execution.context;
    const KeyedRow& old_row = context.frame.rows[target_.row_index];
    if (action.command == MergeCommand::kUpdate) {
      SIDEDB_CO_ASSIGN(const KeyedRow new_row, co_await execution.writer.update_row(old_row, action.assignments));
      if (!new_row.row) co_return Ok{};  // a trigger has skipped it
    } else {
      // The lock is weaker if an earlier version of the row chose an update.
      SIDEDB_CO_TRY(
          co_await lock_row_with_timeout(*context.session, target_.table->id, old_row.key, RowLockMode::kUpdate, true));
      SIDEDB_CO_ASSIGN(const bool is_deleted, co_await execution.writer.delete_row(old_row));
      if (!is_deleted) co_return Ok{};
    }
    SIDEDB_CO_TRY(co_await execution.consume_row());
    co_return Ok{};
  }

  Task<Status> merge_unmatched_row(Execution& execution) const {
    SIDEDB_CO_ASSIGN(const MergeAction* action, co_await choose_action(execution.context, /*is_matched=*/false));
    if (action == nullptr) co_return Ok{};
    TableWriter& writer = execution.writer;
    KeyedRow new_row;
    SIDEDB_CO_ASSIGN(new_row.row, co_await writer.build_row(action->assignments.column_values));
    if (!new_row.row) co_return Ok{};
    SIDEDB_CO_ASSIGN(new_row.key, writer.compute_primary_key(*new_row.row));
    SIDEDB_CO_ASSIGN(const RowPointer existing_row, co_await writer.lock_new_key(new_row.key));
    if (existing_row) co_return writer.make_duplicate_key_error(*new_row.row);
    SIDEDB_CO_TRY(co_await insert_row(execution, new_row));
    SIDEDB_CO_TRY(co_await execution.consume_row());
    co_return Ok{};
  }

  Task<Status> insert_row(Execution& execution, KeyedRow new_row) const {
    const KeyedRow old_row;
    ExecutionContext& context = execution.context;
    if (const TableConstraints* constraints = execution.writer.get_constraints())
      SIDEDB_CO_TRY(co_await constraints->prepare_write(context, old_row, new_row));
    SIDEDB_CO_TRY(execution.writer.replace_row(old_row, new_row));
    if (execution.writer.has_triggers())
      SIDEDB_CO_TRY(co_await execution.writer.add_row_events(old_row.row, new_row.row));
    co_return Ok{};
  }

  PlanNodePointer input_;
  const TableReference& target_;
  const std::vector<MergeAction> actions_;
  // They lock the current row of target_, and produce its newest version if that still matches.
  const PlanNodePointer update_lock_;
  const PlanNodePointer delete_lock_;
};

}  // namespace

PlanNodePointer make_merge_node(PlanNodePointer input, TableReference& target, const ExpressionPointer& join_condition,
                                std::vector<MergeAction> actions) {
  PlanNodePointer node = std::make_unique<MergeNode>(std::move(input), target, join_condition, std::move(actions));
  return has_foreign_key_events(*target.table) ? make_foreign_key_scope_node(std::move(node)) : std::move(node);
}

}  // namespace sidedb
