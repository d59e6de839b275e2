#include "sql/ddl/row_validation.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/bulk_ddl.h"
#include "sql/constraints/foreign_key_access.h"
#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"
#include "sql/ddl/staged_building.h"
#include "sql/parser/quoting.h"

namespace sidedb {
namespace {

struct ScanOutcome {
  bool has_run = false;
  std::optional<TextRow> first_row;
};

// Runs query, which calls the tables t0, t1 and so on, on a scan worker if the first is large. If no worker can run it,
// or it fails, the caller reads the rows itself.
Task<Result<ScanOutcome>> try_scan(DdlContext& context, std::vector<Table> tables, std::string query) {
  SessionState& session = context.get_session();
  SIDEDB_CO_ASSIGN(const bool is_large, co_await is_large_table(context, tables.front()));
  for (size_t i = 0; i < tables.size(); ++i) {
    if (!is_large || session.engine.has_written(tables[i].id)) co_return ScanOutcome{};
    tables[i] = {.id = tables[i].id,
                 .name = fmt::format("t{}", i),
                 .columns = std::move(tables[i].columns),
                 .environment = std::move(tables[i].environment)};
  }
  FindFirstRow request{.tables = std::move(tables),
                       .query = std::move(query),
                       .time_zone_name = context.get_time_zone_name(),
                       .extra_float_digits = session.connection.get_settings().get_text_options().extra_float_digits,
                       .has_iso_intervals = session.connection.get_settings().get_text_options().has_iso_intervals};
  auto row = co_await session.engine.get_bulk_ddl_service()->find_first_row(std::move(request));
  if (row) co_return ScanOutcome{true, *std::move(row)};
  if (session.interruption) co_return *session.interruption;
  context.send_notice(
      fmt::format("validating on the primary, because a scan worker cannot: {}", row.get_error().message));
  co_return ScanOutcome{};
}

// Whether a scan worker has run the check, and found a row for which condition is false.
Task<Result<ScanOutcome>> try_scan_check(DdlContext& context, const Table& table, std::string_view condition) {
  return try_scan(context, {table}, fmt::format("SELECT 1 FROM t0 WHERE NOT ({}) LIMIT 1", condition));
}

// The row has the referencing values of a child without a parent.
Task<Result<ScanOutcome>> try_scan_foreign_key(DdlContext& context, const Table& child, const ForeignKey& foreign_key,
                                               const Table& parent) {
  std::vector<std::string> columns;
  std::vector<std::string> equalities;
  for (size_t i = 0; i < foreign_key.columns.size(); ++i) {
    columns.push_back("c." + quote_identifier(child.get_column(foreign_key.columns[i]).name));
    equalities.push_back(columns.back() + " = p." +
                         quote_identifier(parent.get_column(foreign_key.referenced_columns[i]).name));
  }
  std::vector tables{child};
  if (parent.id != child.id) tables.push_back(parent);
  std::string query =
      fmt::format("SELECT {} FROM t0 c WHERE ({} IS NOT NULL) AND NOT EXISTS (SELECT 1 FROM t{} p WHERE {}) LIMIT 1",
                  fmt::join(columns, ", "),
                  fmt::join(columns, foreign_key.is_match_full ? " IS NOT NULL OR " : " IS NOT NULL AND "),
                  tables.size() - 1, fmt::join(equalities, " AND "));
  return try_scan(context, std::move(tables), std::move(query));
}

Result<KeyValues> parse_key_values(const Table& table, std::span<const ColumnId> columns, const TextRow& row) {
  KeyValues values(columns.size());
  for (size_t i = 0; i < std::min(columns.size(), row.size()); ++i) {
    if (!row[i]) continue;
    // The values are only printed, so an enum needs no sort key.
    SIDEDB_ASSIGN(values[i], parse_text_value(table.get_column(columns[i]).type.id, *row[i]));
  }
  return values;
}

}  // namespace

Task<Status> validate_not_null(DdlContext& context, ObjectId table, ColumnId column) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  const TableCodec codec(*definition);
  const size_t column_index = definition->get_column_index(column);
  const std::string condition = quote_identifier(definition->columns[column_index].name) + " IS NOT NULL";
  SIDEDB_CO_ASSIGN(const ScanOutcome scan, co_await try_scan_check(context, *definition, condition));
  if (scan.first_row) co_return make_existing_null_error(*definition, definition->columns[column_index]);
  if (scan.has_run) co_return Ok{};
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
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  RowExpressions expressions(definition);
  SIDEDB_CO_ASSIGN(const ExpressionPointer condition, expressions.bind_check(*context.get_catalog(), check));
  // The literals of a stored check are in UTC, but a scan worker would read them in the session's time zone.
  SIDEDB_CO_ASSIGN(const ExpressionPointer scan_condition,
                   expressions.bind_check(*context.get_catalog(), check, context.get_bind_options().time_zone));
  if (are_expressions_equal(*condition, *scan_condition)) {
    SIDEDB_CO_ASSIGN(const ScanOutcome scan, co_await try_scan_check(context, *definition, check.expression));
    if (scan.first_row) co_return make_existing_check_error(*definition, check);
    if (scan.has_run) co_return Ok{};
  }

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
  const Table& parent = *access->get_parent().table;
  SIDEDB_CO_ASSIGN(const ScanOutcome scan, co_await try_scan_foreign_key(context, child, foreign_key, parent));
  if (scan.first_row) {
    SIDEDB_CO_ASSIGN(const KeyValues values, parse_key_values(child, foreign_key.columns, *scan.first_row));
    co_return make_missing_parent_error(child, foreign_key, parent, values);
  }
  if (scan.has_run) co_return Ok{};
  ExecutionContext execution{.session = &context.get_session()};
  Lsn lsn;
  const auto check_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    std::vector<KeyValues> references;
    CellList cells;
    for (const KeyedRow& row : rows) {
      SIDEDB_CO_TRY(access->get_child().decode_row(*row.row, cells));
      KeyValues values = extract_key_values(child, foreign_key.columns, cells);
      if (!needs_parent(foreign_key, values)) continue;
      access->prefetch_parent(execution, references.emplace_back(std::move(values)));
    }
    for (const KeyValues& values : references) {
      SIDEDB_CO_ASSIGN(const bool has_parent, co_await access->has_parent(execution, values));
      if (has_parent) continue;
      // During VALIDATE CONSTRAINT, a transaction may have removed the child and then its parent.
      SIDEDB_CO_ASSIGN(const bool had_parent, co_await access->has_parent(execution, values, lsn));
      if (!had_parent) co_return make_missing_parent_error(child, foreign_key, parent, values);
    }
    co_return Flow::kContinue;
  };
  co_return co_await visit_latest_rows(execution, child.id, {}, check_rows, &lsn);
}

}  // namespace sidedb
