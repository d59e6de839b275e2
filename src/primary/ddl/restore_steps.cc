#include "primary/ddl/restore_steps.h"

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

RestoreChanges plan_changes(SharedState& /*shared*/, const Catalog& catalog, FinishTableRestore step) {
  Table& table = step.table;
  SIDEDB_TRY(check_table_can_be_added(catalog, table, step.sequences));
  uint32_t last_id = catalog.last_object_id;
  std::vector<CatalogChange> changes;
  for (Sequence& sequence : step.sequences) {
    sequence.id = SequenceId(++last_id);
    sequence.owner_table = table.id;
    for (Column& column : table.columns) {
      if (column.id == sequence.owner_column && column.default_value.kind == DefaultKind::kSequence)
        column.default_value.sequence = sequence.id;
    }
    changes.emplace_back(PutSequence{std::move(sequence)});
  }
  table.object_id = ObjectId(++last_id);
  for (Index& index : table.indexes) index.object_id = ObjectId(++last_id);
  for (CheckConstraint& check : table.checks) check.id = ObjectId(++last_id);
  SIDEDB_ASSIGN(changes.emplace_back(), take_over_restore_table(catalog, std::move(table)));
  return changes;
}

}  // namespace

Task<Result<ProposalResult>> append_restore_step(SharedState& shared, LoopState& loop, ProposeRestoreStep request) {
  // Its destruction releases the lock, which keeps DDL from choosing the same names and ids.
  Session session(shared, loop);
  session.begin_transaction();
  if (std::holds_alternative<FinishFullRestore>(request.step) ||
      std::holds_alternative<FinishTableRestore>(request.step))
    SIDEDB_CO_TRY(co_await session.lock_schema());
  const auto removal_guard = shared.sequencer.defer_server_removals();
  const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
  SIDEDB_CO_ASSIGN(
      const std::vector<CatalogChange> changes,
      std::visit([&](auto& step) { return plan_changes(shared, *catalog, std::move(step)); }, request.step));
  if (changes.empty()) co_return ProposalResult{catalog->lsn};
  if (!std::holds_alternative<DropRestoreTables>(request.step)) SIDEDB_CO_TRY(shared.sequencer.check_log_space(0));
  SIDEDB_CO_ASSIGN(const Lsn lsn, shared.sequencer.append_changes(changes));
  co_return ProposalResult{lsn};
}

}  // namespace sidedb
