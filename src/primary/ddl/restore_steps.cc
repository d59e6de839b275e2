#include "primary/ddl/restore_steps.h"

#include <absl/numeric/int128.h>

#include "catalog/backup_changes.h"
#include "catalog/staging_tables.h"
#include "primary/session.h"

namespace sidedb {
namespace {

bool is_restore_table(const std::shared_ptr<const Table>& table) {
  return table && table->is_staging && table->name.starts_with(kRestoreTablePrefix);
}

Result<PutTable> take_over_restore_table(const Catalog& catalog, Table table) {
  const std::shared_ptr<const Table> staging = catalog.find_table(table.id);
  if (is_restore_table(staging) && staging->list_maps() == table.list_maps() && !table.is_staging)
    return PutTable{std::move(table)};
  return make_error(ErrorCode::kLoadAborted, "the rows of table \"{}\" were discarded by a failover or another restore",
                    table.name);
}

using RestoreChanges = Result<std::vector<CatalogChange>>;

RestoreChanges plan_changes(SharedState& shared, const Catalog& catalog, CreateRestoreTable step) {
  if (!step.layout.name.starts_with(kRestoreTablePrefix))
    return make_error(ErrorCode::kProtocolViolation, "{:?} is not the name of a restore's table", step.layout.name);
  for (const auto& [id, table] : catalog.tables) {
    if (table->is_staging && table->name == step.layout.name) return std::vector<CatalogChange>();
  }
  PutTable change{assign_staging_maps(catalog, std::move(step.layout))};
  shared.page_servers.assign_replicas(catalog, change);
  return std::vector<CatalogChange>{std::move(change)};
}

RestoreChanges plan_changes(SharedState& /*shared*/, const Catalog& catalog, const DropRestoreTables& step) {
  std::vector<CatalogChange> changes;
  for (const MapId table : step.tables) {
    if (is_restore_table(catalog.find_table(table))) changes.emplace_back(DropTable{table});
  }
  return changes;
}

RestoreChanges plan_changes(SharedState& /*shared*/, const Catalog& catalog, FinishFullRestore step) {
  SIDEDB_TRY(check_catalog_is_empty(catalog));
  std::vector<CatalogChange> changes;
  for (Table& table : step.tables) {
    SIDEDB_ASSIGN(changes.emplace_back(), take_over_restore_table(catalog, std::move(table)));
  }
  changes.emplace_back(std::move(step.catalog));
  return changes;
}

Status check_plan_is_current(const Catalog& catalog, const FinishTableRestore& step) {
  const auto is_unchanged = [&](const auto& entry) { return find_dependency(catalog, entry.first) == entry.second; };
  if (std::ranges::all_of(step.dependencies, is_unchanged) &&
      (!step.has_literal_of_own_id || catalog.last_object_id == step.last_object_id))
    return Ok{};
  return make_error(ErrorCode::kLoadAborted, "the schema has changed during the restore of table \"{}\"",
                    step.table.name);
}

RestoreChanges plan_changes(SharedState& /*shared*/, const Catalog& catalog, FinishTableRestore step) {
  Table& table = step.table;
  SIDEDB_TRY(check_plan_is_current(catalog, step));
  SIDEDB_TRY(check_table_can_be_added(catalog, table, step.sequences));
  const auto raise_new_id = [&](auto& id) {
    if (id.value > step.last_object_id) id.value += catalog.last_object_id - step.last_object_id;
  };
  std::vector<CatalogChange> changes;
  for (Sequence& sequence : step.sequences) {
    raise_new_id(sequence.id);
    sequence.owner_table = table.id;
    changes.emplace_back(PutSequence{std::move(sequence)});
  }
  raise_new_id(table.object_id);
  for (Column& column : table.columns) raise_new_id(column.default_value.sequence);
  for (Index& index : table.indexes) raise_new_id(index.object_id);
  for (CheckConstraint& check : table.checks) raise_new_id(check.id);
  SIDEDB_ASSIGN(changes.emplace_back(), take_over_restore_table(catalog, std::move(table)));
  return changes;
}

// A reservation only moves forward, so concurrent calls of nextval() cannot make it repeat a value.
Status advance_sequence(SequenceAllocator& allocator, SequenceId id, int64_t last_value) {
  SIDEDB_TRY(allocator.release_unused_values(id));
  SIDEDB_ASSIGN(const Sequence state, allocator.get_state(id));
  const absl::int128 distance = absl::int128(last_value) - state.start;
  if (distance != 0 && (distance > 0) != (state.increment > 0)) return Ok{};
  const absl::int128 count =
      std::min<absl::int128>(distance / state.increment + 1 - state.reserved_count, count_unreserved_values(state));
  if (count <= 0) return Ok{};
  SIDEDB_TRY(allocator.reserve_values({id, static_cast<uint64_t>(count)}));
  return allocator.release_unused_values(id);
}

// The allocator appends the records itself.
RestoreChanges plan_changes(SharedState& shared, const Catalog& /*catalog*/, const AdvanceSequences& step) {
  SIDEDB_TRY(shared.sequencer.check_log_space(0));
  for (const auto& [id, last_value] : step.last_values) SIDEDB_TRY(advance_sequence(shared.sequences, id, last_value));
  return std::vector<CatalogChange>();
}

}  // namespace

Task<Result<ProposalResult>> append_restore_step(SharedState& shared, LoopState& loop, ProposeRestoreStep request) {
  // Its destruction releases the lock, which keeps DDL from choosing the same names and ids.
  Session session(shared, loop);
  session.begin_transaction();
  if (std::holds_alternative<FinishFullRestore>(request.step) ||
      std::holds_alternative<FinishTableRestore>(request.step))
    SIDEDB_CO_TRY(co_await session.lock_schema(SchemaLockMode::kExclusive));
  if (const auto* step = std::get_if<AdvanceSequences>(&request.step)) {
    for (const auto& [id, last_value] : step->last_values)
      SIDEDB_CO_TRY(co_await session.lock_table(get_lock_id(id), TableLockMode::kRowExclusive, LockWaitPolicy::kWait));
  }
  const std::scoped_lock lock(shared.staging_mutex);
  const auto removal_guard = shared.sequencer.defer_server_removals();
  const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
  SIDEDB_CO_ASSIGN(
      const std::vector<CatalogChange> changes,
      std::visit([&](auto& step) { return plan_changes(shared, *catalog, std::move(step)); }, request.step));
  if (changes.empty()) co_return ProposalResult{shared.sequencer.get_catalog_lsn()};
  if (!std::holds_alternative<DropRestoreTables>(request.step)) SIDEDB_CO_TRY(shared.sequencer.check_log_space(0));
  SIDEDB_CO_ASSIGN(const Lsn lsn, shared.sequencer.append_changes(changes));
  co_return ProposalResult{lsn};
}

}  // namespace sidedb
