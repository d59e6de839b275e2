#include "sql/constraints/table_constraints.h"

#include <absl/base/no_destructor.h>

#include <algorithm>

#include "common/weak_cache.h"
#include "sql/access/access_checks.h"
#include "sql/binder/stored_definitions.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumCachedTables = 64;

bool is_abandoned(ExecutionContext& context, const auto& index) {
  return index.is_pending && context.get_engine().is_index_abandoned(index.definition->id);
}

}  // namespace

bool has_constraints(const Table& table) {
  return !table.checks.empty() || has_foreign_key_events(table) || !table.pending_indexes.empty() ||
         std::ranges::any_of(table.indexes, &Index::is_unique);
}

Result<std::shared_ptr<const TableConstraints>> TableConstraints::get_instance(
    SessionState& session, const std::shared_ptr<const Table>& table) {
  auto& cache = session.table_constraints;
  const auto is_current = [&](const TableConstraints& constraints) {
    return &constraints.get_table() == table.get() &&
           constraints.expressions_.get_plan().has_current_user_objects(*session.engine.get_catalog());
  };
  if (const auto found = cache.find(table->id); found != cache.end() && is_current(*found->second))
    return found->second;
  static absl::NoDestructor<WeakCache<std::pair<const Executor*, const Table*>, const TableConstraints>> instances;
  const std::pair key(Executor::current, table.get());
  std::shared_ptr<const TableConstraints> constraints = instances->find_value(key);
  if (!constraints || !is_current(*constraints)) {
    SIDEDB_ASSIGN(constraints, create_instance(*session.engine.get_catalog(), table));
    instances->replace_value(key, constraints);
  }
  if (cache.size() >= kMaximumCachedTables) cache.erase(cache.begin());
  return cache[table->id] = std::move(constraints);
}

Result<std::shared_ptr<const TableConstraints>> TableConstraints::create_instance(
    const Catalog& catalog, const std::shared_ptr<const Table>& table) {
  auto constraints = std::make_shared<TableConstraints>(table);
  for (const CheckConstraint& check : table->checks) {
    Result<ExpressionPointer> condition = constraints->expressions_.bind_check(catalog, check);
    if (!condition) {
      return make_stored_definition_error(
          condition.get_error(), "constraint", check.name,
          fmt::format("Drop it from table \"{}\", and add a corrected one.", table->name));
    }
    constraints->checks_.push_back(*std::move(condition));
  }
  return constraints;
}

TableConstraints::TableConstraints(const std::shared_ptr<const Table>& table) : expressions_(table) {
  if (has_enabled_triggers(*table)) triggers_ = std::make_shared<TableTriggers>(table);
  for (const Index& index : table->indexes) indexes_.push_back({&index, IndexCodec(*table, index)});
  for (const Index& index : table->pending_indexes) {
    indexes_.push_back({&index, IndexCodec(*table, index), true});
  }
}

Task<Status> TableConstraints::check_row(ExecutionContext& context, const RowPointer& row) const {
  if (checks_.empty()) co_return Ok{};
  if (const auto& requirements = expressions_.get_plan().privilege_requirements; !requirements.empty())
    SIDEDB_CO_TRY(get_authorization(*context.session).check_requirements(requirements));
  ExecutionContext row_context = expressions_.make_context(*context.session);
  SIDEDB_CO_TRY(get_reference().load_row(row_context.frame, {"", row}));
  for (size_t i = 0; i < checks_.size(); ++i) {
    SIDEDB_CO_ASSIGN(const bool is_satisfied, co_await is_check_satisfied(*checks_[i], row_context));
    if (is_satisfied) continue;
    CellList cells;
    SIDEDB_CO_TRY(get_reference().decode_row(*row, cells));
    co_return make_check_error(get_table(), get_table().checks[i], cells);
  }
  co_return Ok{};
}

Task<Status> TableConstraints::prepare_write(ExecutionContext& context, const KeyedRow& old_row,
                                             const KeyedRow& new_row, std::span<const size_t> verified_indexes) const {
  for (size_t i = 0; i < indexes_.size(); ++i) {
    const MaintainedIndex& index = indexes_[i];
    if (is_abandoned(context, index)) continue;
    if (index.is_pending || (index.definition->is_unique && std::ranges::count(verified_indexes, i) == 0)) {
      SIDEDB_CO_TRY(co_await prepare_index_write(context, i, old_row, new_row));
    }
    // A rollback to a savepoint releases the value's lock, but the transaction still knows that the value was free.
    const auto& queue = context.session->transaction.foreign_key_queue;
    if (!queue || !queue->has_serializable_savepoint() || index.is_pending) continue;
    SIDEDB_CO_ASSIGN(const IndexValue value, compute_index_value(index, new_row.row));
    if (!value.must_be_unique) continue;
    SIDEDB_CO_TRY(co_await record_range_read(context, get_table().id, index.definition->id, index.codec.get_key_codec(),
                                             make_prefix_range(value.prefix)));
  }
  if (!has_foreign_key_events(get_table())) co_return Ok{};
  co_return get_foreign_key_queue(*context.session).add_events(context, get_reference(), old_row, new_row);
}

Task<Result<KeyedRow>> TableConstraints::find_conflicting_row(ExecutionContext& context, size_t index_position,
                                                              const RowPointer& row, bool locks_row) const {
  const MaintainedIndex& index = indexes_[index_position];
  SIDEDB_CO_ASSIGN(const IndexValue value, compute_index_value(index, row));
  if (!value.must_be_unique || is_abandoned(context, index)) co_return KeyedRow{};
  while (true) {
    SIDEDB_CO_ASSIGN(KeyedRow existing, co_await find_row_with_value(context, index, value.prefix));
    if (!existing.row || !locks_row) co_return existing;
    SIDEDB_CO_ASSIGN(existing.row, co_await lock_row_with_timeout(*context.session, get_table().id, existing.key,
                                                                  RowLockMode::kNoKeyUpdate, true));
    SIDEDB_CO_ASSIGN(const IndexValue locked_value, compute_index_value(index, existing.row));
    if (locked_value.prefix == value.prefix) co_return existing;
  }
}

Result<TableConstraints::IndexValue> TableConstraints::compute_index_value(const MaintainedIndex& index,
                                                                           const RowPointer& row) const {
  IndexValue value;
  if (!row) return value;
  CellList cells;
  SIDEDB_TRY(get_reference().decode_row(*row, cells));
  SIDEDB_ASSIGN(const IndexValueKind kind, index.codec.append_value(value.prefix, cells));
  value.must_be_unique = kind == IndexValueKind::kUnique;
  return value;
}

Task<Result<KeyedRow>> TableConstraints::find_row_with_value(ExecutionContext& context, const MaintainedIndex& index,
                                                             const std::string& prefix,
                                                             std::string_view ignored_key) const {
  KeyedRow result;
  const auto find_row = [&](std::span<KeyedRow> entries) -> Task<Result<Flow>> {
    SIDEDB_CO_TRY(
        co_await read_latest_indexed_rows(context.get_engine(), get_table().id, index.codec.get_key_codec(), entries));
    for (KeyedRow& entry : entries) {
      SIDEDB_CO_ASSIGN(const IndexValue row_value, compute_index_value(index, entry.row));
      if (row_value.prefix != prefix || entry.key == ignored_key) continue;
      result = std::move(entry);
      co_return Flow::kStop;
    }
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await visit_latest_rows(context, index.definition->id, make_prefix_range(prefix), find_row));
  co_return result;
}

Task<Result<std::optional<std::string>>> TableConstraints::lock_unique_value(ExecutionContext& context,
                                                                             size_t index_position,
                                                                             const RowPointer& row) const {
  const MaintainedIndex& index = indexes_[index_position];
  SIDEDB_CO_ASSIGN(IndexValue value, compute_index_value(index, row));
  if (!value.must_be_unique || is_abandoned(context, index)) co_return std::nullopt;
  SIDEDB_CO_TRY(
      co_await lock_row_with_timeout(*context.session, index.definition->id, value.prefix, RowLockMode::kUpdate, true));
  co_return std::optional(std::move(value.prefix));
}

Task<Status> TableConstraints::check_value_is_unique(ExecutionContext& context, size_t index_position,
                                                     const std::string& prefix, const KeyedRow& row) const {
  SIDEDB_CO_ASSIGN(const KeyedRow existing,
                   co_await find_row_with_value(context, indexes_[index_position], prefix, row.key));
  if (!existing.row) co_return Ok{};
  // A serializable transaction, which may have found the value free, must not be told that it is a duplicate.
  if (context.session->transaction.isolation_level == IsolationLevel::kSerializable &&
      !context.get_engine().has_written_key(get_table().id, existing.key)) {
    SIDEDB_CO_ASSIGN(const RowPointer visible_row,
                     co_await context.get_engine().read_row(get_table().id, existing.key));
    SIDEDB_CO_ASSIGN(const IndexValue visible_value, compute_index_value(indexes_[index_position], visible_row));
    if (visible_value.prefix != prefix)
      co_return Error{ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update"};
  }
  co_return make_duplicate_error(*context.session, index_position, row.row);
}

Error TableConstraints::make_duplicate_error(const SessionState& session, size_t index_position,
                                             const RowPointer& row) const {
  const MaintainedIndex& index = indexes_[index_position];
  CellList cells;
  const Status status = get_reference().decode_row(*row, cells);
  return status ? make_unique_error(get_table(), index.definition->name,
                                    may_read_table(session, get_table()) ? index.codec.format_value(cells) : "")
                : status.get_error();
}

Task<Status> TableConstraints::prepare_index_write(ExecutionContext& context, size_t index_position,
                                                   const KeyedRow& old_row, const KeyedRow& new_row) const {
  SessionState& session = *context.session;
  const MaintainedIndex& index = indexes_[index_position];
  const MapId map = index.definition->id;
  SIDEDB_CO_ASSIGN(const IndexValue old_value, compute_index_value(index, old_row.row));
  SIDEDB_CO_ASSIGN(const IndexValue new_value, compute_index_value(index, new_row.row));
  const bool keeps_value = old_value.prefix == new_value.prefix;
  if (keeps_value && old_row.key == new_row.key) co_return Ok{};
  // Also if the value only moves to another key: between a reader's two reads, it would seem to have no row.
  if (old_value.must_be_unique) {
    if (index.definition->is_plain())  // a foreign key can reference no other
      SIDEDB_CO_TRY(co_await lock_row_with_timeout(session, get_table().id, old_row.key, RowLockMode::kUpdate, true));
    SIDEDB_CO_TRY(co_await lock_row_with_timeout(session, map, old_value.prefix, RowLockMode::kUpdate, true));
  }
  if (new_value.must_be_unique && !keeps_value) {
    SIDEDB_CO_TRY(co_await lock_row_with_timeout(session, map, new_value.prefix, RowLockMode::kUpdate, true));
    SIDEDB_CO_TRY(co_await check_value_is_unique(context, index_position, new_value.prefix, new_row));
  }
  if (!index.is_pending) co_return Ok{};
  if (!old_value.prefix.empty()) SIDEDB_CO_TRY(session.engine.write_row(map, old_value.prefix + old_row.key, nullptr));
  if (!new_value.prefix.empty())
    SIDEDB_CO_TRY(session.engine.write_row(map, new_value.prefix + new_row.key, RowPointer("")));
  co_return Ok{};
}

Task<Result<RowPointer>> lock_row_with_timeout(SessionState& session, MapId map, std::string_view key, RowLockMode mode,
                                               bool ignore_snapshot) {
  const LockTimeoutScope timeout(session);
  co_return co_await session.engine.lock_row(map, key, LockWaitPolicy::kWait, ignore_snapshot, mode);
}

}  // namespace sidedb
