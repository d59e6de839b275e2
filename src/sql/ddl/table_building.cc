#include "sql/ddl/table_building.h"

#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

// Writes the entries of an index whose map the transaction has created.
Task<Status> fill_index(DdlContext& context, const Table& table, const Index& index) {
  EngineSession& engine = context.get_session().engine;
  const TableCodec table_codec(table);
  const KeyCodec codec(table, index.name, index.columns);
  CellList cells(table.columns.size());
  const auto write_entries = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (const KeyedRow& row : rows) {
      std::string key;
      SIDEDB_CO_TRY(table_codec.decode_row(*row.row, cells));
      SIDEDB_CO_TRY(codec.append_key(key, cells));
      if (index.is_unique && !(index.are_nulls_distinct && codec.has_null(cells))) {
        Lsn lsn;
        SIDEDB_CO_ASSIGN(const RowBatch entries,
                         co_await engine.read_latest_range(index.id, make_prefix_range(key), 1, lsn));
        if (!entries.rows.empty()) co_return make_existing_duplicate_error(table, index.name, codec.format_key(cells));
      }
      SIDEDB_CO_TRY(engine.write_row(index.id, key + row.key, RowPointer("")));
    }
    co_return Flow::kContinue;
  };
  ExecutionContext execution{.session = &context.get_session()};
  co_return co_await visit_latest_rows(execution, table.id, {}, write_entries);
}

// Writes the rows of the map source into table, whose map the transaction has created.
Task<Status> copy_rows(DdlContext& context, MapId source, const Table& table, const ColumnConversion& conversion) {
  SessionState& session = context.get_session();
  ExecutionContext execution =
      conversion.value ? conversion.expressions->make_context(session) : ExecutionContext{.session = &session};
  const TableCodec codec(table);
  CellList cells(table.columns.size());
  CellArena arena;
  const auto write_rows = [&](std::span<KeyedRow> rows) -> Task<Result<Flow>> {
    for (const KeyedRow& row : rows) {
      SIDEDB_CO_TRY(codec.decode_row(*row.row, cells));
      Value value;
      if (conversion.value) {
        SIDEDB_CO_TRY(conversion.expressions->get_reference().load_row(execution.frame, row));
        SIDEDB_CO_ASSIGN(value, co_await evaluate_expression(*conversion.value, execution));
        arena.clear();
        cells[table.get_column_index(conversion.column)] =
            convert_value_to_cell(table.get_column(conversion.column).type, value, arena);
      }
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

}  // namespace

Task<Status> build_index(DdlContext& context, ObjectId table, Index index) {
  index.object_id = index.get_object_id();
  const MapId replaced_map = std::exchange(index.id, MapId(context.get_next_id()));
  SIDEDB_CO_TRY(context.edit_table(table, [&](Table& definition) {
    const auto replaced = std::ranges::find(definition.indexes, replaced_map, &Index::id);
    (replaced == definition.indexes.end() ? definition.indexes.emplace_back() : *replaced) = index;
  }));
  const std::shared_ptr<const Table> definition = context.get_table(table);
  co_return co_await fill_index(context, *definition, index);
}

Task<Status> rewrite_table(DdlContext& context, Table definition, ColumnConversion conversion) {
  const MapId source = definition.id;
  const ObjectId id = definition.get_object_id();
  if (conversion.value) definition.columns[definition.get_column_index(conversion.column)].absent_value = {};
  SIDEDB_CO_TRY(replace_maps(context, std::move(definition)));
  const std::shared_ptr<const Table> table = context.get_table(id);
  SIDEDB_CO_TRY(co_await copy_rows(context, source, *table, conversion));
  for (const Index& index : table->indexes) SIDEDB_CO_TRY(co_await fill_index(context, *table, index));
  co_return Ok{};
}

Status replace_maps(DdlContext& context, Table definition) {
  uint32_t next_id = context.get_next_id();
  definition.object_id = definition.get_object_id();
  definition.id = MapId(next_id++);
  for (Index& index : definition.indexes) {
    index.object_id = index.get_object_id();
    index.id = MapId(next_id++);
  }
  return context.change_catalog(PutTable{std::move(definition)});
}

}  // namespace sidedb
