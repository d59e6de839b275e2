#include "sql/executor/table_writer.h"

#include "sql/access/access_checks.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/constraints/table_constraints.h"
#include "sql/constraints/violation_errors.h"
#include "sql/executor/row_rewriter.h"
#include "sql/executor/statement_view.h"
#include "sql/expression/evaluator.h"
#include "sql/routines/table_triggers.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumRetainedBufferBytes = size_t{16} << 10;

RowPointer take_row(std::string& buffer) {
  const DetachableSection section(buffer.size());
  RowPointer row(buffer);
  if (buffer.size() > kMaximumRetainedBufferBytes) std::string().swap(buffer);
  return row;
}

}  // namespace

TableWriter::TableWriter(const TableReference& reference, ExecutionContext& context,
                         std::shared_ptr<const TableConstraints> constraints)
    : reference_(reference),
      table_(*reference.table),
      context_(context),
      constraints_(std::move(constraints)),
      triggers_(constraints_ ? constraints_->get_triggers() : nullptr) {}

Task<Status> TableWriter::begin_operation(TriggerFlag operation) {
  return triggers_->fire_before_statement(*context_.session,
                                          get_foreign_key_queue(*context_.session).get_trigger_queue(),
                                          reference_.updated_columns, operation);
}

Task<Status> TableWriter::end_operation(TriggerFlag operation) {
  return triggers_->add_events(context_, get_foreign_key_queue(*context_.session).get_trigger_queue(),
                               reference_.updated_columns, operation, {}, {});
}

Task<Status> TableWriter::add_row_events(const RowPointer& old_row, const RowPointer& new_row) {
  return triggers_->add_events(context_, get_foreign_key_queue(*context_.session).get_trigger_queue(),
                               reference_.updated_columns, get_row_operation(old_row, new_row), old_row, new_row);
}

Status TableWriter::check_row_is_unchanged(const KeyedRow& old_row) const {
  if (context_.get_engine().find_later_write(table_.id, old_row.key) != LaterWrite::kOtherStatement) return Ok{};
  return make_triggered_change_error();
}

Task<Result<RowPointer>> TableWriter::build_row(const ExpressionList& column_values, const RowPointer* old_row) {
  std::string& buffer = context_.session->row_buffer;
  buffer.clear();
  RowRewriter writer(old_row != nullptr ? **old_row : "", buffer);
  const Column* violated_column = nullptr;
  Value computed_value;
  for (size_t i = 0; i < column_values.size(); ++i) {
    const Column& column = table_.columns[i];
    if (triggers_ != nullptr && column.is_generated()) {  // NULL until the triggers have run
      writer.add_new_cell(column.id, convert_value_to_cell(column.type, Value(), arena_));
      continue;
    }
    if (!column_values[i]) {
      const DetachableSection section(old_row->get_memory_bytes());
      writer.add_old_cell(column);
      continue;
    }
    const Value* value = find_leaf_value(*column_values[i], context_);
    if (value == nullptr) {
      SIDEDB_CO_ASSIGN(computed_value, co_await evaluate_expression(*column_values[i], context_));
      value = &computed_value;
    }
    if (value->is_null() && column.is_not_null && violated_column == nullptr) violated_column = &column;
    const DetachableSection section(value->get_memory_bytes() + buffer.size());
    arena_.clear();
    writer.add_new_cell(column.id, convert_value_to_cell(column.type, *value, arena_));
  }
  if (!writer.finish_row())
    co_return make_error(ErrorCode::kDataCorrupted, "malformed row in table \"{}\"", table_.name);
  if (triggers_ != nullptr) {
    const RowPointer replaced_row = old_row != nullptr ? *old_row : RowPointer();
    SIDEDB_CO_ASSIGN(const RowPointer fired_row,
                     co_await triggers_->fire_before_row(*context_.session, reference_.updated_columns, replaced_row,
                                                         take_row(buffer)));
    if (!fired_row) co_return fired_row;
    buffer = *fired_row;
  }
  if (reference_.codec.has_generated_columns() || triggers_ != nullptr) {
    SIDEDB_CO_TRY(complete_row(buffer));
  } else if (violated_column != nullptr) {
    co_return make_null_value_error(*violated_column, buffer);
  }
  RowPointer row = take_row(buffer);
  if (constraints_) {
    const Status status = co_await constraints_->check_row(context_, row);
    if (status.has_error(ErrorCode::kCheckViolation)) co_return hide_unreadable_columns(status.get_error(), *row);
    SIDEDB_CO_TRY(status);
  }
  co_return row;
}

Status TableWriter::complete_row(std::string& row) {
  const Computation computation(context_.session->control);
  const std::string assigned_row = std::exchange(row, {});
  arena_.clear();
  SIDEDB_TRY(reference_.decode_row(assigned_row, cells_));
  SIDEDB_TRY(reference_.codec.compute_generated_cells(cells_, arena_));
  reference_.codec.append_row(row, cells_);
  for (size_t i = 0; i < cells_.size(); ++i) {
    if (table_.columns[i].is_not_null && is_null_cell(cells_[i])) return make_null_value_error(table_.columns[i], row);
  }
  return Ok{};
}

Error TableWriter::make_null_value_error(const Column& column, std::string_view row) {
  const Status status = reference_.decode_row(row, cells_);
  return status ? hide_unreadable_columns(make_not_null_error(table_, column, cells_), row) : status.get_error();
}

Error TableWriter::hide_unreadable_columns(Error error, std::string_view row) {
  if (may_read_table(*context_.session, table_)) return error;
  if (const Status status = reference_.decode_row(row, cells_); !status) return status.get_error();
  error.detail = describe_failing_columns(table_, cells_, reference_.assigned_columns);
  return error;
}

Result<std::string> TableWriter::compute_primary_key(std::string_view row) {
  if (table_.primary_key.empty()) return context_.get_engine().generate_hidden_key();
  SIDEDB_TRY(reference_.decode_row(row, cells_));
  std::string key;
  SIDEDB_TRY(reference_.codec.append_primary_key(key, cells_));
  return key;
}

Task<Result<RowPointer>> TableWriter::lock_key(std::string_view key, bool ignore_snapshot) {
  return lock_row_with_timeout(*context_.session, table_.id, key, RowLockMode::kNoKeyUpdate, ignore_snapshot);
}

Task<Result<RowPointer>> TableWriter::lock_new_key(std::string_view key) {
  if (!has_transaction_snapshot(context_.session->transaction.isolation_level)) return lock_key(key, true);
  return [](TableWriter& writer, std::string_view new_key) -> Task<Result<RowPointer>> {
    Result<RowPointer> newest_row = co_await writer.lock_key(new_key, true);
    if (!newest_row) co_return newest_row;
    if (!*newest_row) {
      const Result<RowPointer> snapshot_row = co_await writer.lock_key(new_key, false);
      // PostgreSQL shows both rows.
      co_return snapshot_row.has_error(ErrorCode::kSerializationFailure)
          ? add_reason(snapshot_row.get_error(), kOwnRestriction)
          : snapshot_row;
    }
    if (writer.context_.get_engine().has_written_key(writer.table_.id, new_key)) co_return newest_row;
    // After a rollback to the savepoint, the transaction still knows of the duplicate. This read makes its commit
    // validate that.
    const auto& queue = writer.context_.session->transaction.foreign_key_queue;
    if (!queue || !queue->has_serializable_savepoint()) co_return newest_row;
    SIDEDB_CO_ASSIGN(const RowPointer visible_row,
                     co_await writer.context_.get_engine().read_row(writer.table_.id, new_key));
    if (visible_row) co_return newest_row;
    co_return Error{ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update"};
  }(*this, key);
}

Error TableWriter::make_duplicate_key_error(std::string_view row) {
  if (const Status status = reference_.decode_row(row, cells_); !status) return status.get_error();
  const KeyCodec& codec = reference_.codec.get_primary_key_codec();
  return make_unique_error(table_, table_.primary_key_name,
                           may_read_table(*context_.session, table_) ? codec.format_key(cells_) : "");
}

Task<Result<KeyedRow>> TableWriter::update_row(const KeyedRow& old_row, const RowAssignments& assignments) {
  KeyedRow new_row{old_row.key};
  SIDEDB_CO_ASSIGN(new_row.row, co_await build_row(assignments.column_values, &old_row.row));
  if (!new_row.row) co_return new_row;
  SIDEDB_CO_TRY(check_row_is_unchanged(old_row));
  if (!assignments.changes_keys && triggers_ == nullptr) {
    SIDEDB_CO_TRY(context_.get_engine().write_row(table_.id, new_row.key, new_row.row));
    co_return new_row;
  }
  if (!table_.primary_key.empty()) {
    SIDEDB_CO_ASSIGN(new_row.key, compute_primary_key(*new_row.row));
  }
  if (new_row.key != old_row.key) {
    SIDEDB_CO_TRY(
        co_await lock_row_with_timeout(*context_.session, table_.id, old_row.key, RowLockMode::kUpdate, true));
    SIDEDB_CO_ASSIGN(const RowPointer existing_row, co_await lock_new_key(new_row.key));
    if (existing_row) {
      rejected_row_ = new_row.row;
      co_return make_duplicate_key_error(*new_row.row);
    }
  }
  if (constraints_) {
    const Status status = co_await constraints_->prepare_write(context_, old_row, new_row);
    if (!status) rejected_row_ = new_row.row;
    SIDEDB_CO_TRY(status);
  }
  SIDEDB_CO_TRY(replace_row(old_row, new_row));
  if (triggers_ != nullptr) SIDEDB_CO_TRY(co_await add_row_events(old_row.row, new_row.row));
  co_return new_row;
}

Task<Result<bool>> TableWriter::delete_row(const KeyedRow& old_row) {
  const KeyedRow no_row;
  if (triggers_ != nullptr) {
    SIDEDB_CO_ASSIGN(
        const RowPointer fired_row,
        co_await triggers_->fire_before_row(*context_.session, reference_.updated_columns, old_row.row, no_row.row));
    if (!fired_row) co_return false;
  }
  SIDEDB_CO_TRY(check_row_is_unchanged(old_row));
  if (constraints_) SIDEDB_CO_TRY(co_await constraints_->prepare_write(context_, old_row, no_row));
  SIDEDB_CO_TRY(replace_row(old_row, no_row));
  if (triggers_ != nullptr) SIDEDB_CO_TRY(co_await add_row_events(old_row.row, no_row.row));
  co_return true;
}

Result<std::vector<std::string>> TableWriter::list_unique_values(const RowPointer& row) {
  SIDEDB_TRY(reference_.decode_row(*row, cells_));
  std::vector<std::string> values;
  if (!table_.primary_key.empty()) SIDEDB_TRY(reference_.codec.append_primary_key(values.emplace_back(), cells_));
  for (size_t i = 0; i < table_.indexes.size(); ++i) {
    if (table_.indexes[i].is_unique)
      SIDEDB_TRY(reference_.codec.append_index_key(values.emplace_back(), i, cells_, ""));
  }
  return values;
}

Task<Result<bool>> TableWriter::frees_rejected_value(const KeyedRow& old_row, const RowAssignments& assignments) {
  SIDEDB_CO_ASSIGN(const std::vector<std::string> rejected_values, list_unique_values(rejected_row_));
  SIDEDB_CO_ASSIGN(const std::vector<std::string> old_values, list_unique_values(old_row.row));
  for (size_t i = 0; i < old_values.size(); ++i) {
    if (old_values[i].empty() || old_values[i] != rejected_values[i]) continue;
    if (triggers_ != nullptr) co_return true;  // they must not fire
    const Result<RowPointer> new_row = co_await build_row(assignments.column_values, &old_row.row);
    if (!new_row) co_return false;  // the statement fails in every order
    SIDEDB_CO_ASSIGN(const std::vector<std::string> new_values, list_unique_values(*new_row));
    if (new_values[i] != old_values[i]) co_return true;
  }
  co_return false;
}

Status TableWriter::replace_row(const KeyedRow& old_row, const KeyedRow& new_row) {
  EngineSession& engine = context_.get_engine();
  if (old_row.row && old_row.key != new_row.key) {
    SIDEDB_TRY(engine.write_row(table_.id, old_row.key, nullptr));
    engine.record_relocation(table_.id, old_row.key,
                             new_row.row ? std::optional<std::string_view>(new_row.key) : std::nullopt);
  }
  if (new_row.row) SIDEDB_TRY(engine.write_row(table_.id, new_row.key, new_row.row));
  if (table_.indexes.empty()) return Ok{};
  CellList old_cells;
  if (old_row.row) SIDEDB_TRY(reference_.decode_row(*old_row.row, old_cells));
  if (new_row.row) SIDEDB_TRY(reference_.decode_row(*new_row.row, cells_));
  for (size_t i = 0; i < table_.indexes.size(); ++i) {
    SIDEDB_ASSIGN(const std::string old_key, compute_index_key(i, old_row, old_cells));
    SIDEDB_ASSIGN(const std::string new_key, compute_index_key(i, new_row, cells_));
    if (old_key == new_key) continue;
    if (!old_key.empty()) SIDEDB_TRY(engine.write_row(table_.indexes[i].id, old_key, nullptr));
    if (!new_key.empty()) SIDEDB_TRY(engine.write_row(table_.indexes[i].id, new_key, RowPointer("")));
  }
  return Ok{};
}

Result<std::string> TableWriter::compute_index_key(size_t index_position, const KeyedRow& row,
                                                   const CellList& cells) const {
  std::string key;
  if (row.row) SIDEDB_TRY(reference_.codec.append_index_key(key, index_position, cells, row.key));
  return key;
}

}  // namespace sidedb
