#include "primary/offload/row_recheck.h"

#include "bulk_load/driver/conflict_check.h"
#include "bulk_load/input/sessionless_expression.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

// A new value of such a column needs locks and reads of other rows.
bool has_constraint_across_rows(const Table& table, const TableReference& target, bool is_deletion) {
  if (is_deletion) return !table.referencing_tables.empty();
  const auto is_assigned = [&](ColumnId id) { return target.assigned_columns.contains(table.get_column_index(id)); };
  const auto is_changed = [&](ColumnId id) {
    return is_assigned(id) || std::ranges::any_of(table.get_column(id).generation_columns, is_assigned);
  };
  const auto is_index_changed = [&](const Index& index) {
    return index.is_unique && std::ranges::any_of(index.list_read_columns(), is_changed);
  };
  const auto is_key_changed = [&](const ForeignKey& key) { return std::ranges::any_of(key.columns, is_changed); };
  return std::ranges::any_of(table.indexes, is_index_changed) ||
         std::ranges::any_of(table.foreign_keys, is_key_changed);
}

ExpressionPointer bind_statement_parameters(Expression expression, const ExecutionContext& context) {
  if (expression.kind == ExpressionKind::kParameter)
    return make_constant(expression.type, context.parameters[expression.index]);
  for (ExpressionPointer& argument : expression.arguments) argument = bind_statement_parameters(*argument, context);
  return make_expression(std::move(expression));
}

SessionlessSettings describe_statement_settings(const ExecutionContext& context) {
  const TransactionProperties& transaction = context.session->transaction;
  return {transaction.start_timestamp, transaction.statement_timestamp, get_current_timestamp(),
          context.get_text_options()};
}

}  // namespace

RowRecheck::RowRecheck(const Plan& plan, const TableReference& target)
    : table_(target.table),
      builder_(*table_),
      column_slots_(target.column_slots),
      write_(plan.target_write),
      cells_(table_->columns.size()),
      other_cells_(cells_.size()),
      values_(cells_.size()) {
  context_.frame.slots.resize(plan.slot_count);
}

Result<std::unique_ptr<RowRecheck>> RowRecheck::create(const Plan& plan, const TableReference& target,
                                                       const ExecutionContext& context) {
  const Table& table = *target.table;
  const bool is_deletion = plan.target_write.column_values.empty();
  if (has_constraint_across_rows(table, target, is_deletion)) return std::unique_ptr<RowRecheck>();
  std::unique_ptr<RowRecheck> recheck(new RowRecheck(plan, target));
  recheck->context_.sessionless_text_options = context.get_text_options();
  recheck->can_evaluate_ = recheck->prepare_expressions(context);
  if (is_deletion || table.checks.empty()) return recheck;
  auto checks = CheckEvaluator::create(target.table, table.checks, describe_statement_settings(context));
  if (checks.has_error(ErrorCode::kFeatureNotSupported)) return std::unique_ptr<RowRecheck>();
  SIDEDB_ASSIGN(recheck->checks_, std::move(checks));
  return recheck;
}

bool RowRecheck::prepare_expressions(const ExecutionContext& context) {
  const auto prepare_expression = [&](ExpressionPointer& expression) {
    if (!expression) return true;
    if (expression->is_asynchronous || expression->volatility == Volatility::kVolatile) return false;
    const Result<ExpressionPointer> prepared = make_sessionless_expression(
        *bind_statement_parameters(*expression, context), describe_statement_settings(context));
    if (prepared) expression = *prepared;
    return bool(prepared);
  };
  return !write_.has_join && prepare_expression(write_.predicate) &&
         std::ranges::all_of(write_.column_values, prepare_expression);
}

Result<RowRecheck::Outcome> RowRecheck::recheck_row(const Versions& versions) {
  arena_.clear();
  SIDEDB_TRY(builder_.decode_row(versions.current, cells_));
  if (can_evaluate_) {
    SIDEDB_ASSIGN(const bool is_selected, evaluate_statement());
    if (!is_selected) return Outcome{};
  } else {
    SIDEDB_TRY(copy_loaded_values(versions));
  }
  if (write_.column_values.empty()) return Outcome{.is_selected = true};
  SIDEDB_TRY(builder_.compute_generated_cells(cells_, arena_));
  SIDEDB_TRY(check_constraints());
  std::string row;
  builder_.append_row(row, cells_);
  return Outcome{true, RowPointer(row)};
}

Result<bool> RowRecheck::evaluate_statement() {
  for (const ColumnSlot& column : column_slots_) {
    context_.frame.slots[column.slot] =
        convert_cell_to_value(table_->columns[column.column_index].type, cells_[column.column_index]);
  }
  if (write_.predicate) {
    SIDEDB_ASSIGN(const Value value, evaluate_synchronously(*write_.predicate, context_));
    if (value.is_null() || !value.get_boolean()) return false;
  }
  for (size_t i = 0; i < write_.column_values.size(); ++i) {
    if (!write_.column_values[i]) continue;
    SIDEDB_ASSIGN(values_[i], evaluate_synchronously(*write_.column_values[i], context_));
    cells_[i] = convert_value_to_cell(table_->columns[i].type, values_[i], arena_);
  }
  return true;
}

Status RowRecheck::copy_loaded_values(const Versions& versions) {
  SIDEDB_TRY(builder_.decode_row(versions.at_snapshot, other_cells_));
  for (const ColumnSlot& column : column_slots_) {
    const Cell& cell = cells_[column.column_index];
    const Cell& snapshot_cell = other_cells_[column.column_index];
    if (cell != snapshot_cell && !(is_null_cell(cell) && is_null_cell(snapshot_cell)))
      return make_concurrent_write_error(*table_);
  }
  if (write_.column_values.empty()) return Ok{};
  SIDEDB_TRY(builder_.decode_row(versions.loaded, other_cells_));
  for (size_t i = 0; i < cells_.size(); ++i) {
    if (write_.column_values[i]) cells_[i] = other_cells_[i];
  }
  return Ok{};
}

Status RowRecheck::check_constraints() {
  for (size_t i = 0; i < cells_.size(); ++i) {
    if (!table_->columns[i].is_not_null || !is_null_cell(cells_[i])) continue;
    return make_error(ErrorCode::kNotNullViolation,
                      R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                      table_->columns[i].name, table_->name);
  }
  if (!checks_) return Ok{};
  return checks_->check_row(cells_);
}

Status RowRecheck::list_added_entries(std::string_view key, std::string_view old_row, std::string_view new_row,
                                      absl::FunctionRef<void(MapId, std::string_view)> add_entry) {
  SIDEDB_TRY(builder_.decode_row(old_row, other_cells_));
  SIDEDB_TRY(builder_.decode_row(new_row, cells_));
  for (size_t i = 0; i < table_->indexes.size(); ++i) {
    std::string old_entry;
    std::string new_entry;
    SIDEDB_TRY(builder_.append_index_key(old_entry, i, other_cells_, key));
    SIDEDB_TRY(builder_.append_index_key(new_entry, i, cells_, key));
    if (!new_entry.empty() && new_entry != old_entry) add_entry(table_->indexes[i].id, new_entry);
  }
  return Ok{};
}

}  // namespace sidedb
