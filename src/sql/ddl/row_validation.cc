#include "sql/ddl/row_validation.h"

#include <algorithm>

#include "sql/constraints/foreign_key_access.h"
#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"

namespace sidedb {

Task<Status> validate_not_null(DdlContext& context, ObjectId table, ColumnId column) {
  const std::shared_ptr<const Table> definition = context.get_table(table);
  const TableCodec codec(*definition);
  const size_t column_index = definition->get_column_index(column);
  CellList cells(definition->columns.size());
  const auto check_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (const KeyedRow& row : rows) {
      SIDEDB_CO_TRY(codec.decode_row(*row.row, cells));
      if (is_null_cell(cells[column_index]))
        co_return make_existing_null_error(*definition, definition->columns[column_index]);
    }
    co_return Flow::kContinue;
  };
  ExecutionContext execution{.session = &context.get_session()};
  co_return co_await visit_latest_rows(execution, definition->id, {}, check_rows);
}

Task<Status> validate_check(DdlContext& context, ObjectId table, const CheckConstraint& check) {
  const std::shared_ptr<const Table> definition = context.get_table(table);
  RowExpressions expressions(definition);
  SIDEDB_CO_ASSIGN(const ExpressionPointer condition, expressions.bind_check(*context.get_catalog(), check));
  ExecutionContext execution = expressions.make_context(context.get_session());
  const auto check_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (KeyedRow& row : rows) {
      SIDEDB_CO_TRY(expressions.get_reference().load_row(execution.frame, std::move(row)));
      SIDEDB_CO_ASSIGN(const bool is_satisfied, co_await is_check_satisfied(*condition, execution));
      if (!is_satisfied) co_return make_existing_check_error(*definition, check);
    }
    co_return Flow::kContinue;
  };
  co_return co_await visit_latest_rows(execution, definition->id, {}, check_rows);
}

Task<Status> validate_foreign_key(DdlContext& context, ObjectId table, ObjectId constraint) {
  SIDEDB_CO_ASSIGN(const auto access, co_await ForeignKeyAccess::lock_tables(context.get_session(), table, constraint));
  const Table& child = *access->get_child().table;
  const ForeignKey& foreign_key = access->get_definition();
  ExecutionContext execution{.session = &context.get_session()};
  const auto check_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    std::vector<std::pair<const KeyedRow*, KeyValues>> references;
    CellList cells;
    for (const KeyedRow& row : rows) {
      SIDEDB_CO_TRY(access->get_child().decode_row(*row.row, cells));
      KeyValues values = extract_key_values(child, foreign_key.columns, cells);
      if (!needs_parent(foreign_key, values)) continue;
      access->prefetch_parent(execution, references.emplace_back(&row, std::move(values)).second);
    }
    for (const auto& [row, values] : references) {
      SIDEDB_CO_ASSIGN(const bool has_parent, co_await access->has_parent(execution, values));
      if (has_parent) continue;
      // During VALIDATE CONSTRAINT, a transaction may have removed the child and then its parent.
      SIDEDB_CO_ASSIGN(const auto newest_row, co_await execution.get_engine().read_latest_row(child.id, row->key));
      SIDEDB_CO_ASSIGN(const bool is_current, access->is_child_with_values(newest_row, values));
      if (is_current) co_return make_missing_parent_error(child, foreign_key, *access->get_parent().table, values);
    }
    co_return Flow::kContinue;
  };
  co_return co_await visit_latest_rows(execution, child.id, {}, check_rows);
}

}  // namespace sidedb
