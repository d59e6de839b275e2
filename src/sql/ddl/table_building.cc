#include "sql/ddl/table_building.h"

#include <deque>

#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"
#include "sql/ddl/staged_building.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/expression/evaluator.h"
#include "sql/rows/enum_columns.h"

namespace sidedb {
namespace {

// Writes the entries of an index whose map the transaction has created.
Task<Status> fill_index(DdlContext& context, const Table& table, const Index& index) {
  EngineSession& engine = context.get_session().engine;
  const TableCodec table_codec(table);
  const IndexCodec codec(table, index);
  CellList cells(table.columns.size());
  const auto write_entries = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (const KeyedRow& row : rows) {
      std::string key;
      SIDEDB_CO_TRY(table_codec.decode_row(*row.row, cells));
      SIDEDB_CO_ASSIGN(const IndexValueKind kind, codec.append_value(key, cells));
      if (kind == IndexValueKind::kNone) continue;
      if (kind == IndexValueKind::kUnique) {
        Lsn lsn;
        SIDEDB_CO_ASSIGN(const RowBatch entries,
                         co_await engine.read_latest_range(index.id, make_prefix_range(key), 1, lsn));
        if (!entries.rows.empty())
          co_return make_existing_duplicate_error(table, index.name, codec.format_value(cells));
      }
      SIDEDB_CO_TRY(engine.write_row(index.id, key + row.key, RowPointer("")));
    }
    co_return Flow::kContinue;
  };
  ExecutionContext execution{.session = &context.get_session()};
  co_return co_await visit_latest_rows(execution, table.id, {}, write_entries);
}

Task<Result<Value>> convert_row(ExecutionContext& execution, const ColumnConversion& conversion, const KeyedRow& row) {
  SIDEDB_CO_TRY(conversion.expressions->get_reference().load_row(execution.frame, row));
  co_return co_await evaluate_expression(*conversion.value, execution);
}

// The new value for each row of the map source, in key order.
Task<Result<std::deque<Value>>> convert_rows(ExecutionContext& execution, MapId source,
                                             const ColumnConversion& conversion) {
  std::deque<Value> values;
  const auto add_values = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (const KeyedRow& row : rows) {
      SIDEDB_CO_ASSIGN(values.emplace_back(), co_await convert_row(execution, conversion, row));
      SIDEDB_CO_TRY(execution.count_buffered_bytes(values.back().get_memory_bytes()));
    }
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await visit_latest_rows(execution, source, {}, add_values));
  co_return values;
}

// Writes the rows of the map source into table, whose map the transaction has created. converted_values is empty, or
// the result of convert_rows().
Task<Status> copy_rows(ExecutionContext& execution, MapId source, const Table& table,
                       const ColumnConversion& conversion, std::deque<Value> converted_values) {
  SessionState& session = *execution.session;
  const RowBuilder codec(table);
  const EnumColumns enum_columns(table);
  CellList cells(table.columns.size());
  CellArena arena;
  const auto write_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (const KeyedRow& row : rows) {
      SIDEDB_CO_TRY(codec.decode_row(*row.row, cells));
      Value value;
      arena.clear();
      if (!converted_values.empty()) {
        value = std::move(converted_values.front());
        converted_values.pop_front();
      } else if (conversion.value) {
        SIDEDB_CO_ASSIGN(value, co_await convert_row(execution, conversion, row));
      }
      if (conversion.value) {
        cells[table.get_column_index(conversion.column)] =
            convert_value_to_cell(table.get_column(conversion.column).type, value, arena);
      }
      SIDEDB_CO_TRY(enum_columns.resolve_cells(cells, arena));
      SIDEDB_CO_TRY(codec.compute_generated_cells(cells, arena));
      for (size_t i = 0; i < cells.size(); ++i) {
        if (table.columns[i].is_not_null && is_null_cell(cells[i]))
          co_return make_existing_null_error(table, table.columns[i]);
      }
      std::string key = table.primary_key.empty() ? session.engine.generate_hidden_key() : "";
      SIDEDB_CO_TRY(codec.append_primary_key(key, cells));
      SIDEDB_CO_ASSIGN(const RowPointer existing_row,
                       co_await session.engine.lock_row(table.id, key, LockWaitPolicy::kWait, true));
      if (existing_row)
        co_return make_existing_duplicate_error(table, table.primary_key_name,
                                                codec.get_primary_key_codec().format_key(cells));
      std::string new_row;
      codec.append_row(new_row, cells);
      SIDEDB_CO_TRY(session.engine.write_row(table.id, key, RowPointer(new_row)));
    }
    co_return Flow::kContinue;
  };
  co_return co_await visit_latest_rows(execution, source, {}, write_rows);
}

// Whether loaders do the work. If they cannot although the table is large, its rows must be within the row budget.
Task<Result<bool>> choose_staging(DdlContext& context, const Table& table, bool can_loaders_convert) {
  SIDEDB_CO_ASSIGN(const bool is_large, co_await is_large_table(context, table));
  if (!is_large || (can_loaders_convert && !context.get_session().engine.has_written(table.id))) co_return is_large;
  ExecutionContext execution{.session = &context.get_session()};
  const auto count_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    if (execution.count_examined_rows(rows.size())) co_return Flow::kContinue;
    Error error = make_error(
        ErrorCode::kProgramLimitExceeded, "table \"{}\" exceeds the primary's row budget, and loaders cannot {}",
        table.name,
        can_loaders_convert ? "read the uncommitted writes to it" : "compute a volatile default or a USING expression");
    error.hint = fmt::format(
        "{}, or raise sidedb.statement_row_budget.",
        can_loaders_convert ? "Commit them first" : "Add a column and fill it with \"sidedb load --mode update\"");
    co_return error;
  };
  SIDEDB_CO_TRY(co_await visit_latest_rows(execution, table.id, {}, count_rows));
  co_return false;
}

}  // namespace

Task<Status> build_index(DdlContext& context, ObjectId table, Index index) {
  const auto definition = std::make_shared<Table>();
  SIDEDB_CO_ASSIGN(*definition, context.copy_table(table));
  update_environment(*context.get_catalog(), *definition, index);
  SIDEDB_CO_ASSIGN(const bool is_staged, co_await choose_staging(context, *definition, true));
  const MapId replaced_map = index.id;
  const uint32_t new_id = context.allocate_ids();
  index.object_id = replaced_map ? index.get_object_id() : ObjectId(new_id);
  // The new map has entries for the newest rows only, so plans that read the transaction's snapshot must not use it.
  if (std::optional<uint32_t>& newest_usable_id = context.get_session().transaction.snapshot_object_id)
    newest_usable_id = std::min(*newest_usable_id, index.object_id.value - 1);
  index.id = MapId(new_id);
  if (is_staged) {
    SIDEDB_CO_ASSIGN(index.id, co_await stage_index(context, definition, index));
  }
  SIDEDB_CO_TRY(context.edit_table(table, [&](Table& edited) {
    const auto replaced = std::ranges::find(edited.indexes, replaced_map, &Index::id);
    (replaced == edited.indexes.end() ? edited.indexes.emplace_back() : *replaced) = index;
  }));
  if (is_staged) co_return Ok{};
  co_return co_await fill_index(context, *definition, index);
}

Task<Status> rewrite_table(DdlContext& context, Table definition, ColumnConversion conversion) {
  update_environment(*context.get_catalog(), definition);
  const MapId source = definition.id;
  const ObjectId id = definition.get_object_id();
  if (conversion.value) definition.columns[definition.get_column_index(conversion.column)].absent_value = {};
  const bool can_loaders_convert = !conversion.value || conversion.loader_cast;
  SIDEDB_CO_ASSIGN(const bool is_staged, co_await choose_staging(context, definition, can_loaders_convert));
  if (is_staged)
    co_return co_await stage_rewritten_table(context, std::move(definition),
                                             conversion.loader_cast == CastContext::kExplicit);
  SessionState& session = context.get_session();
  ExecutionContext execution =
      conversion.value ? conversion.expressions->make_context(session) : ExecutionContext{.session = &session};
  // A routine may read the table, which is incomplete once it has its new maps.
  std::deque<Value> converted_values;
  if (conversion.value && conversion.expressions->get_plan().calls_routines) {
    SIDEDB_CO_ASSIGN(converted_values, co_await convert_rows(execution, source, conversion));
  }
  SIDEDB_CO_TRY(replace_maps(context, std::move(definition)));
  SIDEDB_CO_ASSIGN(const auto table, context.get_table(id));
  SIDEDB_CO_TRY(co_await copy_rows(execution, source, *table, conversion, std::move(converted_values)));
  for (const Index& index : table->indexes) SIDEDB_CO_TRY(co_await fill_index(context, *table, index));
  co_return Ok{};
}

Status replace_maps(DdlContext& context, Table definition) {
  uint32_t next_id = context.allocate_ids(1 + definition.indexes.size());
  definition.object_id = definition.get_object_id();
  definition.id = MapId(next_id++);
  for (Index& index : definition.indexes) {
    index.object_id = index.get_object_id();
    index.id = MapId(next_id++);
  }
  return context.change_catalog(PutTable{std::move(definition)});
}

}  // namespace sidedb
