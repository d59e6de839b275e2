#include "sql/constraints/foreign_key_access.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/constraints/latest_rows.h"
#include "sql/executor/statement_view.h"

namespace sidedb {
namespace {

// The position in columns of a key part's column, or their count.
size_t find_part_position(const Table& table, std::span<const ColumnId> columns, const KeyCodec::Part& part) {
  return std::ranges::find(columns, table.columns[part.column_index].id) - columns.begin();
}

size_t count_leading_parts(const Table& table, std::span<const ColumnId> columns, const KeyCodec& codec) {
  const auto is_other = [&](const auto& part) { return find_part_position(table, columns, part) == columns.size(); };
  return std::ranges::find_if(codec.get_parts(), is_other) - codec.get_parts().begin();
}

Result<bool> has_values(const TableReference& reference, std::span<const ColumnId> columns, const RowPointer& row,
                        const KeyValues& values) {
  if (!row) return false;
  CellList cells;
  SIDEDB_TRY(reference.decode_row(*row, cells));
  const KeyValues row_values = extract_key_values(*reference.table, columns, cells);
  for (size_t i = 0; i < columns.size(); ++i) {
    if (compare_values(reference.table->get_column(columns[i]).type.id, row_values[i], values[i]) != 0) return false;
  }
  return true;
}

// Null if the table was dropped.
Task<Result<std::shared_ptr<const Table>>> lock_table(SessionState& session, ObjectId id, TableLockMode mode) {
  const LockTimeoutScope timeout(session);
  for (MapId locked_map;;) {
    std::shared_ptr<const Table> table = session.engine.get_catalog()->find_table(id);
    if (!table || table->id == locked_map) co_return table;
    locked_map = table->id;
    SIDEDB_CO_TRY(co_await session.engine.lock_table(locked_map, mode));
  }
}

}  // namespace

std::optional<std::string> encode_prefix(const Table& table, std::span<const ColumnId> columns, const KeyCodec& codec,
                                         const KeyValues& values) {
  std::string prefix;
  CellArena arena;
  for (const KeyCodec::Part& part : codec.get_parts().first(count_leading_parts(table, columns, codec))) {
    const SqlType type = part.format.type;
    const Value& value = values[find_part_position(table, columns, part)];
    const Result<Value> stored =
        is_scaled_numeric(type) ? apply_modifier(type, value, CastContext::kAssignment) : value;
    if (value.is_null() || !stored || compare_values(type.id, *stored, value) != 0) return std::nullopt;
    append_key_part(prefix, part.format, convert_value_to_cell(type, *stored, arena));
  }
  return prefix;
}

KeyValues extract_key_values(const Table& table, std::span<const ColumnId> columns, std::span<const Cell> cells) {
  KeyValues values;
  for (const ColumnId column : columns) {
    const size_t column_index = table.get_column_index(column);
    values.push_back(convert_cell_to_value(table.columns[column_index].type, cells[column_index]));
  }
  return values;
}

bool needs_parent(const ForeignKey& foreign_key, const KeyValues& values) {
  const size_t null_count = std::ranges::count_if(values, &Value::is_null);
  return foreign_key.is_match_full ? null_count < values.size() : null_count == 0;
}

Task<Result<std::optional<ForeignKeyAccess>>> ForeignKeyAccess::lock_tables(SessionState& session, ObjectId child_table,
                                                                            ObjectId constraint, bool writes_children) {
  const TableLockMode child_mode = writes_children ? TableLockMode::kRowExclusive : TableLockMode::kRowShare;
  SIDEDB_CO_ASSIGN(const auto child, co_await lock_table(session, child_table, child_mode));
  if (!child) co_return std::nullopt;
  const auto definition = std::ranges::find(child->foreign_keys, constraint, &ForeignKey::id);
  if (definition == child->foreign_keys.end()) co_return std::nullopt;
  SIDEDB_CO_ASSIGN(const auto parent,
                   co_await lock_table(session, definition->referenced_table, TableLockMode::kRowShare));
  if (!parent)
    co_return make_error(ErrorCode::kUndefinedTable, "the referenced table of foreign key \"{}\" does not exist",
                         definition->name);
  SIDEDB_CO_ASSIGN(auto child_constraints, TableConstraints::get_instance(session, child));
  SIDEDB_CO_ASSIGN(auto parent_constraints, TableConstraints::get_instance(session, parent));
  co_return ForeignKeyAccess(std::move(child_constraints), std::move(parent_constraints), *definition, writes_children);
}

ForeignKeyAccess::ForeignKeyAccess(std::shared_ptr<const TableConstraints> child,
                                   std::shared_ptr<const TableConstraints> parent, const ForeignKey& definition,
                                   bool can_write_children)
    : child_(std::move(child)),
      parent_(std::move(parent)),
      definition_(&definition),
      can_write_children_(can_write_children),
      parent_key_{get_parent().table->id, &get_parent().codec.get_primary_key_codec()},
      child_key_{get_child().table->id, &get_child().codec.get_primary_key_codec()} {
  const std::vector<Index>& parent_indexes = get_parent().table->indexes;
  for (size_t i = 0; i < parent_indexes.size(); ++i) {
    if (parent_indexes[i].get_object_id() == definition.referenced_index) {
      parent_key_ = {parent_indexes[i].id, &get_parent().codec.get_index_codec(i).get_key_codec()};
    }
  }
  const Table& table = *get_child().table;
  for (size_t i = 0; i < table.indexes.size(); ++i) {
    if (!table.indexes[i].is_plain()) continue;
    const KeyCodec& codec = get_child().codec.get_index_codec(i).get_key_codec();
    if (count_leading_parts(table, definition.columns, codec) >
        count_leading_parts(table, definition.columns, *child_key_.codec)) {
      child_key_ = {table.indexes[i].id, &codec};
    }
  }
}

Result<bool> ForeignKeyAccess::is_child_with_values(const RowPointer& row, const KeyValues& values) const {
  return has_values(get_child(), definition_->columns, row, values);
}

Result<bool> ForeignKeyAccess::is_parent_with_values(const RowPointer& row, const KeyValues& values) const {
  return has_values(get_parent(), definition_->referenced_columns, row, values);
}

void ForeignKeyAccess::prefetch_parent(ExecutionContext& context, const KeyValues& values) const {
  if (definition_->referenced_index) return;
  if (auto key = encode_prefix(*get_parent().table, definition_->referenced_columns, *parent_key_.codec, values)) {
    const RowKey row_key{parent_key_.map, *std::move(key)};
    context.get_engine().prefetch_rows({&row_key, 1});
  }
}

Task<Result<std::vector<std::string>>> ForeignKeyAccess::list_parent_keys(ExecutionContext& context, std::string prefix,
                                                                          bool reads_snapshot, Lsn lsn) const {
  std::vector<std::string> keys;
  if (!definition_->referenced_index) {
    keys.push_back(std::move(prefix));
    co_return keys;
  }
  EngineSession& engine = context.get_engine();
  constexpr size_t kRowLimit = 16;
  for (std::optional<KeyRange> range = make_prefix_range(prefix); range;) {
    auto read = reads_snapshot ? engine.read_range(parent_key_.map, *range, Direction::kForward, kRowLimit)
                               : engine.read_latest_range(parent_key_.map, *range, kRowLimit, lsn);
    SIDEDB_CO_ASSIGN(RowBatch batch, co_await std::move(read));
    for (const KeyedRow& entry : batch.rows) keys.push_back(entry.key.substr(prefix.size()));
    range = std::move(batch.remaining);
  }
  co_return keys;
}

Task<Result<bool>> ForeignKeyAccess::has_parent(ExecutionContext& context, const KeyValues& values, Lsn lsn) const {
  const auto prefix = encode_prefix(*get_parent().table, definition_->referenced_columns, *parent_key_.codec, values);
  if (!prefix) co_return false;
  SIDEDB_CO_ASSIGN(const std::vector<std::string> keys, co_await list_parent_keys(context, *prefix, false, lsn));
  EngineSession& engine = context.get_engine();
  const MapId table = get_parent().table->id;
  for (const std::string& key : keys) {
    auto read = lsn ? read_row_at(engine, table, key, lsn) : engine.read_latest_row(table, key);
    SIDEDB_CO_ASSIGN(const RowPointer row, co_await std::move(read));
    SIDEDB_CO_ASSIGN(const bool is_match, is_parent_with_values(row, values));
    if (is_match) co_return true;
  }
  co_return false;
}

Task<Result<bool>> ForeignKeyAccess::lock_parent(ExecutionContext& context, const KeyValues& values,
                                                 bool ignore_snapshot) const {
  const Table& table = *get_parent().table;
  const auto prefix = encode_prefix(table, definition_->referenced_columns, *parent_key_.codec, values);
  if (!prefix) co_return false;
  const bool reads_snapshot =
      !ignore_snapshot && has_transaction_snapshot(context.session->transaction.isolation_level);
  // The statement's view would hide the index entry of a parent that the statement has written.
  std::optional<LatestWritesScope> latest_writes;
  if (reads_snapshot && context.get_engine().is_in_statement_view()) latest_writes.emplace(context.get_engine());
  // A row that an index leads to may get another primary key before it is locked.
  for (std::vector<std::string> previous_keys;;) {
    SIDEDB_CO_ASSIGN(std::vector<std::string> keys, co_await list_parent_keys(context, *prefix, reads_snapshot));
    if (keys == previous_keys) co_return false;
    SIDEDB_CO_ASSIGN(const bool is_found, co_await lock_matching_parent(context, keys, values, reads_snapshot));
    if (is_found) co_return true;
    previous_keys = std::move(keys);
  }
}

Task<Result<bool>> ForeignKeyAccess::lock_matching_parent(ExecutionContext& context, std::span<const std::string> keys,
                                                          const KeyValues& values, bool reads_snapshot) const {
  const Table& table = *get_parent().table;
  for (const std::string& key : keys) {
    if (reads_snapshot) {
      SIDEDB_CO_ASSIGN(const RowPointer visible_row,
                       co_await lock_row_with_timeout(*context.session, table.id, key, RowLockMode::kKeyShare, false));
      SIDEDB_CO_ASSIGN(const bool is_visible, is_parent_with_values(visible_row, values));
      if (!is_visible) continue;
    }
    SIDEDB_CO_ASSIGN(const RowPointer row,
                     co_await lock_row_with_timeout(*context.session, table.id, key, RowLockMode::kKeyShare, true));
    SIDEDB_CO_ASSIGN(const bool is_current, is_parent_with_values(row, values));
    if (is_current) co_return true;
    if (reads_snapshot) {
      co_return Error{ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update"};
    }
  }
  co_return false;
}

Task<Status> ForeignKeyAccess::prefetch_children(ExecutionContext& context,
                                                 std::span<const KeyValues* const> parents) const {
  // A parent with more children reads them in batches of its own.
  constexpr size_t kChildLimit = 16;
  const Table& table = *get_child().table;
  std::vector<KeyRange> ranges;
  for (const KeyValues* values : parents) {
    const auto prefix = encode_prefix(table, definition_->columns, *child_key_.codec, *values);
    if (prefix && !prefix->empty()) ranges.push_back(make_prefix_range(*prefix));
  }
  if (ranges.size() < 2) co_return Ok{};
  SIDEDB_CO_ASSIGN(std::vector<RowBatch> batches,
                   co_await context.get_engine().read_latest_ranges(child_key_.map, ranges, kChildLimit));
  RowKeyList keys;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (batches[i].remaining) continue;
    for (const KeyedRow& entry : batches[i].rows) {
      std::string_view key = entry.key;
      if (child_key_.map != table.id) {
        SIDEDB_CO_ASSIGN(key, child_key_.codec->get_key_suffix(entry.key));
      }
      keys.push_back({table.id, std::string(key)});
    }
    prefetched_children_[ranges[i].begin] = std::move(batches[i].rows);
  }
  context.get_engine().prefetch_rows(keys);
  co_return Ok{};
}

Task<Result<std::vector<KeyedRow>>> ForeignKeyAccess::lock_children(ExecutionContext& context, const KeyValues& values,
                                                                    RowLockMode mode, size_t row_limit) const {
  const Table& table = *get_child().table;
  std::vector<KeyedRow> children;
  const auto prefix = encode_prefix(table, definition_->columns, *child_key_.codec, values);
  if (!prefix) co_return children;
  absl::flat_hash_set<std::string> locked_keys;  // stale entries may lead to one row several times
  Lsn lsn;                                       // of the search; zero for prefetched children
  // A child can move to another key without a lock on its parent. So the search is repeated if a row has left its key.
  bool is_complete = true;
  const auto lock_batch = [&](std::span<KeyedRow> batch) -> Task<Result<Flow>> {
    uint64_t examined_count = batch.size();
    if (child_key_.map != table.id) {
      SIDEDB_CO_TRY(co_await read_latest_indexed_rows(context.get_engine(), table.id, *child_key_.codec, batch));
      for (const KeyedRow& child : batch) {
        SIDEDB_CO_ASSIGN(const bool is_match, is_child_with_values(child.row, values));
        examined_count -= !is_match;  // a stale entry
      }
    }
    if (const Status status = context.count_examined_rows(examined_count); !status) {
      Error error = status.get_error();
      if (prefix->empty()) {
        error.hint = fmt::format(R"(Create an index on the columns of foreign key "{}" of table "{}".)",
                                 definition_->name, table.name);
      }
      co_return error;
    }
    if (batch.size() > 1 && row_limit > 1) {
      RowKeyList keys;
      for (const KeyedRow& child : batch) {
        SIDEDB_CO_ASSIGN(const bool is_match, is_child_with_values(child.row, values));
        if (is_match) keys.push_back({table.id, child.key});
      }
      context.get_engine().prefetch_rows(keys);
    }
    for (KeyedRow& child : batch) {
      SIDEDB_CO_ASSIGN(bool is_match, is_child_with_values(child.row, values));
      if (locked_keys.contains(child.key) || (!is_match && child_key_.map == table.id)) continue;
      if (is_match) {
        SIDEDB_CO_ASSIGN(child.row, co_await lock_row_with_timeout(*context.session, table.id, child.key, mode,
                                                                   mode == RowLockMode::kKeyShare));
        SIDEDB_CO_ASSIGN(is_match, is_child_with_values(child.row, values));
        is_complete &= is_match;
      } else if (lsn) {
        SIDEDB_CO_ASSIGN(const RowPointer indexed_row,
                         co_await read_row_at(context.get_engine(), table.id, child.key, lsn));
        SIDEDB_CO_ASSIGN(const bool was_match, is_child_with_values(indexed_row, values));
        is_complete &= !was_match;
      } else {
        is_complete = false;
      }
      if (!is_match) continue;
      locked_keys.insert(child.key);
      children.push_back(std::move(child));
      if (children.size() == row_limit) co_return Flow::kStop;
    }
    co_return Flow::kContinue;
  };
  if (auto prefetched = prefetched_children_.extract(*prefix)) {
    SIDEDB_CO_TRY(co_await lock_batch(prefetched.mapped()));
  } else {
    is_complete = false;
  }
  while (!std::exchange(is_complete, true) && children.size() < row_limit) {
    SIDEDB_CO_TRY(co_await visit_latest_rows(context, child_key_.map, make_prefix_range(*prefix), lock_batch, &lsn));
  }
  co_return children;
}

}  // namespace sidedb
